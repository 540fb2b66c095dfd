package dev.novara.platform.thread;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.agrona.concurrent.AtomicBuffer;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;

/**
 * Keeps the first of a process's three spinning threads, the <i>primary</i>, on a fast CPU while it
 * is loaded. Each thread measures its own CPU. The primary of the active process gets the fastest
 * CPU of all processes that share a {@link CpuTable}, and any other primary that of its own
 * process. The two secondary threads move each other and the primary to their assigned CPUs, so an
 * active primary makes no system call. See journal/cpu-exchange.md.
 */
public final class CpuExchange {
  public static final int THREAD_COUNT = 3;

  /** Reading the clock in every duty cycle would slow the primary. */
  private static final int CYCLES_PER_CLOCK_READ = 64;

  private static final long SAMPLE_INTERVAL_NANOS = 2_000_000;

  /** A thread that has not repeated its offer for this long may be paused, and unable to move. */
  private static final long OFFER_TIMEOUT_NANOS = 3 * SAMPLE_INTERVAL_NANOS;

  /** A sample's weight in its CPU's moving average is the reciprocal of this. */
  private static final int AVERAGE_LENGTH = 8;

  /**
   * A sample counts as at most this share of the least. A round is as slow beside a hardware thread
   * that only spins, which hardly prolongs the probe, as beside a busy one.
   */
  private static final int MAX_SAMPLE_PERCENT = 130;

  /** The primary is loaded if it completes a step in this time. Otherwise any core is enough. */
  private static final int LOADED_NANOS_PER_STEP = 500;

  /**
   * It is also loaded if it sheds a request in this time. With costly steps, a slow core never
   * reaches the rate of steps above.
   */
  private static final int LOADED_NANOS_PER_BUSY = 4000;

  /** The count of shed requests is up to 13 ms old. */
  private static final long BUSY_INTERVAL_NANOS = 25_000_000;

  /** An exchange stalls both threads for about 250 us, so a small gain does not pay. */
  private static final int MAX_DURATION_PERCENT = 94;

  private static final long MIN_EXCHANGE_INTERVAL_NANOS = 10_000_000;

  private static final long CPU_TIME_INTERVAL_NANOS = 25_000_000;

  /** This long after the load, all threads return to their own CPUs, chosen for fewer stalls. */
  private static final long RETURN_DELAY_NANOS = 100_000_000;

  /** A thread that ran for less of an interval shares its CPU, which the probe cannot see. */
  private static final int MIN_CPU_TIME_PERCENT = 95;

  private static final int WARM_UP_COUNT = 20_000;

  /** Pins a thread to the CPU with {@code cpuNumber}, and returns false if that fails. */
  interface ThreadMover {
    boolean tryMoveThread(int threadId, int cpuNumber);
  }

  /** What the exchange needs of the operating system. Each thread calls a factory once. */
  record Host(
      NanoClock clock,
      Supplier<NanoClock> cpuClockFactory,
      LongSupplier probe,
      Supplier<ThreadMover> moverFactory) {}

  private final CpuTable table;
  private final int firstSlot;
  private final LongSupplier stepCount;
  private final LongSupplier busyCount;
  private final BooleanSupplier isActive;
  private final Host host;
  private final Participant[] participants = new Participant[THREAD_COUNT];

  private volatile long nextExchangeNanos = Long.MIN_VALUE;
  private volatile boolean isStarted;
  private volatile boolean isLoaded;

  /**
   * Sends all threads of {@code sharedMemory} to their own CPUs, so call it before this process
   * pins its threads.
   *
   * @param processIndex differs for each running process that shares the memory
   * @param cpus those to which the threads are pinned, the primary's first
   * @param stepCount returns the primary's count of steps, on the primary
   * @param busyCount returns its count of shed requests, on the primary
   */
  public CpuExchange(
      AtomicBuffer sharedMemory,
      int processIndex,
      List<Integer> cpus,
      LongSupplier stepCount,
      LongSupplier busyCount,
      BooleanSupplier isActive) {
    this(
        sharedMemory,
        processIndex,
        cpus,
        stepCount,
        busyCount,
        isActive,
        new Host(
            SystemNanoClock.INSTANCE,
            ThreadCpuClock::new,
            CoreProbe::measureNanos,
            CpuExchange::createMover));
  }

  CpuExchange(
      AtomicBuffer sharedMemory,
      int processIndex,
      List<Integer> cpus,
      LongSupplier stepCount,
      LongSupplier busyCount,
      BooleanSupplier isActive,
      Host host) {
    table = new CpuTable(sharedMemory);
    firstSlot = processIndex * THREAD_COUNT;
    this.stepCount = stepCount;
    this.busyCount = busyCount;
    this.isActive = isActive;
    this.host = host;
    for (int index = 0; index < THREAD_COUNT; index++) {
      table.initializeSlot(firstSlot + index, cpus.get(index));
    }
    table.assignOwnCpus();
  }

  /**
   * Returns what the thread with {@code index} must use in place of its idle {@code strategy}. Call
   * it for each thread before {@link #start}.
   */
  public IdleStrategy addThread(int index, IdleStrategy strategy) {
    participants[index] = new Participant(index, strategy);
    return participants[index];
  }

  /** Has the measuring code compiled, which would otherwise stall the threads, and enables it. */
  public void start() {
    NanoClock cpuClock = host.cpuClockFactory().get();
    for (int index = 0; index < WARM_UP_COUNT; index++) {
      long unused = host.probe().getAsLong() + cpuClock.nanoTime();
    }
    isStarted = true;
  }

  private static ThreadMover createMover() {
    MemorySegment mask = CpuAffinity.allocateMask(List.of());
    return (threadId, cpuNumber) -> CpuAffinity.tryPinThread(threadId, cpuNumber, mask);
  }

  private void recordSample(int cpuIndex, long durationNanos) {
    long limitNanos = table.updateLeastDuration(durationNanos) * MAX_SAMPLE_PERCENT / 100;
    long limitedNanos = Math.min(durationNanos, limitNanos);
    long sum = table.getDurationSum(cpuIndex);
    table.setDurationSum(
        cpuIndex,
        sum == 0 ? AVERAGE_LENGTH * limitedNanos : sum - sum / AVERAGE_LENGTH + limitedNanos);
  }

  private void assignFastestCpu(long nowNanos) {
    long assignment = table.getAssignment();
    int primaryCpuIndex = CpuTable.getCpuIndex(assignment, firstSlot);
    long bestSum = table.getDurationSum(primaryCpuIndex) * MAX_DURATION_PERCENT / 100;
    int bestSlot = firstSlot;
    boolean takesAnyCpu = isActive.getAsBoolean();
    for (int slot = 0; slot < CpuTable.SLOT_COUNT; slot++) {
      int cpuIndex = CpuTable.getCpuIndex(assignment, slot);
      long sum = table.getDurationSum(cpuIndex);
      if ((takesAnyCpu || slot / THREAD_COUNT == firstSlot / THREAD_COUNT)
          && sum > 0
          && sum < bestSum
          && nowNanos - table.getOfferNanos(slot) < OFFER_TIMEOUT_NANOS
          && !table.isRefused(firstSlot, cpuIndex)
          && !table.isRefused(slot, primaryCpuIndex)) {
        bestSum = sum;
        bestSlot = slot;
      }
    }
    if (bestSlot != firstSlot) {
      nextExchangeNanos = nowNanos + MIN_EXCHANGE_INTERVAL_NANOS;
      table.exchangeCpus(assignment, firstSlot, bestSlot);
    }
  }

  private final class Participant implements IdleStrategy {
    private final int index;
    private final int slot;
    private final IdleStrategy strategy;
    private final NanoClock cpuClock = host.cpuClockFactory().get();
    private final ThreadMover mover = host.moverFactory().get();

    /** Is set while one of the other threads moves this one. */
    private final AtomicBoolean isMoving = new AtomicBoolean();

    private volatile int threadId;
    private volatile int cpuIndex;
    private long followedAssignment = CpuTable.OWN_CPUS;
    private boolean hasExclusiveCpu;
    private int cycleCount;
    private long sampleNanos;
    private long sampleStepCount;
    private long busyStartNanos;
    private long busyStartCount;
    private boolean isShedding;
    private long intervalStartNanos;
    private long intervalStartCpuNanos;

    Participant(int index, IdleStrategy strategy) {
      this.strategy = strategy;
      this.index = index;
      slot = firstSlot + index;
      cpuIndex = slot;
    }

    @Override
    public void idle(int workCount) {
      if (cycleCount++ % CYCLES_PER_CLOCK_READ == 0) {
        update(host.clock().nanoTime());
      }
      if (index != 0 && table.getAssignment() != followedAssignment && isStarted) {
        moveOtherThreads();
      }
      strategy.idle(workCount);
    }

    @Override
    public void idle() {
      strategy.idle();
    }

    @Override
    public void reset() {
      strategy.reset();
    }

    private void update(long nowNanos) {
      if (threadId == 0) {
        threadId = CpuAffinity.getCurrentThreadId();
        sampleNanos = nowNanos;
      }
      long elapsedNanos = nowNanos - sampleNanos;
      if (elapsedNanos < SAMPLE_INTERVAL_NANOS) {
        return;
      }
      sampleNanos = nowNanos;
      if (index == 0) {
        updateLoad(nowNanos, elapsedNanos);
      }
      // A standby sheds nothing, and its CPUs are for the active process too.
      boolean isAnyLoaded =
          isLoaded || (isStarted && nowNanos - table.getLoadedNanos() < OFFER_TIMEOUT_NANOS);
      if (isAnyLoaded) {
        recordSample(cpuIndex, host.probe().getAsLong());
      }
      if (!isStarted || (index == 0 && isActive.getAsBoolean())) {
        return;
      }
      checkCpuTime(nowNanos);
      if (isAnyLoaded && hasExclusiveCpu) {
        table.setOfferNanos(slot, nowNanos);
      }
      if (index != 0) {
        updateAssignment(nowNanos);
      }
    }

    private void updateLoad(long nowNanos, long elapsedNanos) {
      if (nowNanos - busyStartNanos >= BUSY_INTERVAL_NANOS) {
        long count = busyCount.getAsLong();
        isShedding = (count - busyStartCount) * LOADED_NANOS_PER_BUSY >= nowNanos - busyStartNanos;
        busyStartCount = count;
        busyStartNanos = nowNanos;
      }
      long count = stepCount.getAsLong();
      boolean isStepRateHigh = (count - sampleStepCount) * LOADED_NANOS_PER_STEP >= elapsedNanos;
      sampleStepCount = count;
      isLoaded = isStarted && (isStepRateHigh || isShedding);
    }

    private void updateAssignment(long nowNanos) {
      if (isLoaded) {
        table.setLoadedNanos(nowNanos);
        if (nowNanos >= nextExchangeNanos) {
          assignFastestCpu(nowNanos);
        }
      } else if (table.getAssignment() != CpuTable.OWN_CPUS
          && nowNanos - table.getLoadedNanos() >= RETURN_DELAY_NANOS) {
        table.assignOwnCpus();
      }
    }

    private void checkCpuTime(long nowNanos) {
      long elapsedNanos = nowNanos - intervalStartNanos;
      if (elapsedNanos >= CPU_TIME_INTERVAL_NANOS) {
        long cpuNanos = cpuClock.nanoTime();
        hasExclusiveCpu =
            cpuNanos - intervalStartCpuNanos >= elapsedNanos / 100 * MIN_CPU_TIME_PERCENT;
        intervalStartNanos = nowNanos;
        intervalStartCpuNanos = cpuNanos;
      }
    }

    /**
     * A thread that must move itself leaves the primary to the other secondary if it can. It would
     * otherwise wait behind the primary, in the middle of its work.
     */
    private void moveOtherThreads() {
      long assignment = table.getAssignment();
      Participant secondary = participants[THREAD_COUNT - index];
      if (!hasAssignedCpu(assignment) && secondary.hasAssignedCpu(assignment)) {
        return;
      }
      moveThread(secondary, assignment);
      moveThread(participants[0], assignment);
      boolean isComplete =
          secondary.hasAssignedCpu(assignment) && participants[0].hasAssignedCpu(assignment);
      followedAssignment = isComplete ? assignment : CpuTable.NO_ASSIGNMENT;
    }

    private boolean hasAssignedCpu(long assignment) {
      return cpuIndex == CpuTable.getCpuIndex(assignment, slot);
    }

    private void moveThread(Participant other, long assignment) {
      if (other.hasAssignedCpu(assignment) || !other.isMoving.compareAndSet(false, true)) {
        return;
      }
      int newCpuIndex = CpuTable.getCpuIndex(table.getAssignment(), other.slot);
      if (mover.tryMoveThread(other.threadId, table.getCpuNumber(newCpuIndex))
          || newCpuIndex == other.slot) {
        other.cpuIndex = newCpuIndex;
      } else {
        table.recordRefusal(other.slot, newCpuIndex);
        table.assignOwnCpus();
      }
      other.isMoving.set(false);
    }
  }
}
