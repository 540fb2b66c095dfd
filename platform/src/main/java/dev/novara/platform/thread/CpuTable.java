package dev.novara.platform.thread;

import org.agrona.concurrent.AtomicBuffer;

/**
 * The memory that the processes of a {@link CpuExchange} share. Each thread has a <i>slot</i>, and
 * brings one CPU, which has the same index. One word assigns the CPUs to the threads, so no crash
 * can leave two threads with one CPU. Zeroed memory assigns each thread its own.
 */
final class CpuTable {
  static final int SLOT_COUNT = 16;
  static final long OWN_CPUS = 0;

  /** Differs from every assignment, because it gives two slots one CPU. */
  static final long NO_ASSIGNMENT = 1;

  private static final int INDEX_BITS = 4;
  private static final int FRACTION_BITS = 8;
  private static final int LINE_BYTES = 64;
  private static final int ASSIGNMENT_OFFSET = 0;
  private static final int LOADED_TIME_OFFSET = 2 * LINE_BYTES;
  private static final int LEAST_DURATION_OFFSET = LOADED_TIME_OFFSET + Long.BYTES;
  private static final int SLOTS_OFFSET = 4 * LINE_BYTES;

  private static final int CPU_NUMBER_OFFSET = 0;
  private static final int DURATION_SUM_OFFSET = 8;
  private static final int OFFER_TIME_OFFSET = 16;
  private static final int REFUSED_CPUS_OFFSET = 24;

  private final AtomicBuffer buffer;

  CpuTable(AtomicBuffer buffer) {
    buffer.checkLimit(SLOTS_OFFSET + SLOT_COUNT * LINE_BYTES);
    this.buffer = buffer;
  }

  static int getCpuIndex(long assignment, int slot) {
    return ((int) (assignment >>> (slot * INDEX_BITS)) ^ slot) & (SLOT_COUNT - 1);
  }

  long getAssignment() {
    return buffer.getLongVolatile(ASSIGNMENT_OFFSET);
  }

  void assignOwnCpus() {
    buffer.putLongVolatile(ASSIGNMENT_OFFSET, OWN_CPUS);
  }

  /** Exchanges the CPUs of two slots, unless the assignment is no longer {@code assignment}. */
  void exchangeCpus(long assignment, int slot, int otherSlot) {
    long difference = getCpuIndex(assignment, slot) ^ getCpuIndex(assignment, otherSlot);
    long change = difference << (slot * INDEX_BITS) | difference << (otherSlot * INDEX_BITS);
    buffer.compareAndSetLong(ASSIGNMENT_OFFSET, assignment, assignment ^ change);
  }

  /** Forgets what an earlier process left in {@code slot}. */
  void initializeSlot(int slot, int cpuNumber) {
    setWord(slot, OFFER_TIME_OFFSET, 0);
    setWord(slot, REFUSED_CPUS_OFFSET, 0);
    setWord(slot, DURATION_SUM_OFFSET, 0);
    setWord(slot, CPU_NUMBER_OFFSET, cpuNumber);
  }

  /** Returns the kernel's number of the CPU with {@code cpuIndex}. */
  int getCpuNumber(int cpuIndex) {
    return (int) getWord(cpuIndex, CPU_NUMBER_OFFSET);
  }

  /** Returns when any process was last loaded. */
  long getLoadedNanos() {
    return buffer.getLongVolatile(LOADED_TIME_OFFSET);
  }

  void setLoadedNanos(long nowNanos) {
    buffer.putLongRelease(LOADED_TIME_OFFSET, nowNanos);
  }

  /**
   * Returns the least recent duration of the probe on any CPU. It rises by 1 ns for every 256
   * samples, so that it follows a lower clock frequency. A race loses only one sample.
   */
  long updateLeastDuration(long durationNanos) {
    long previous = buffer.getLongVolatile(LEAST_DURATION_OFFSET);
    long sample = durationNanos << FRACTION_BITS;
    long least = previous == 0 ? sample : Math.min(previous + 1, sample);
    buffer.putLongRelease(LEAST_DURATION_OFFSET, least);
    return least >> FRACTION_BITS;
  }

  /** Returns a multiple of the probe's average duration on a CPU, or 0 without a sample. */
  long getDurationSum(int cpuIndex) {
    return getWord(cpuIndex, DURATION_SUM_OFFSET);
  }

  void setDurationSum(int cpuIndex, long sumNanos) {
    setWord(cpuIndex, DURATION_SUM_OFFSET, sumNanos);
  }

  /** Returns when the thread of {@code slot} was last willing to give up its CPU. */
  long getOfferNanos(int slot) {
    return getWord(slot, OFFER_TIME_OFFSET);
  }

  void setOfferNanos(int slot, long nowNanos) {
    setWord(slot, OFFER_TIME_OFFSET, nowNanos);
  }

  /** Returns whether the kernel has refused to move the thread of {@code slot} to that CPU. */
  boolean isRefused(int slot, int cpuIndex) {
    return (getWord(slot, REFUSED_CPUS_OFFSET) >>> cpuIndex & 1) != 0;
  }

  void recordRefusal(int slot, int cpuIndex) {
    setWord(slot, REFUSED_CPUS_OFFSET, getWord(slot, REFUSED_CPUS_OFFSET) | 1L << cpuIndex);
  }

  private long getWord(int slot, int offset) {
    return buffer.getLongVolatile(SLOTS_OFFSET + slot * LINE_BYTES + offset);
  }

  private void setWord(int slot, int offset, long value) {
    buffer.putLongRelease(SLOTS_OFFSET + slot * LINE_BYTES + offset, value);
  }
}
