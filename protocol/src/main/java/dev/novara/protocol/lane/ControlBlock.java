package dev.novara.protocol.lane;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import org.agrona.concurrent.AtomicBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The control file of a lane directory. Responders map it writable, and clients read-only.
 *
 * <pre>
 *    0  magic and format version; generation; boot id; then the LaneSettings, a word each
 *   80  offset of the creator's monotonic clock in its time namespace
 *  512  closed interval of the freeze forecast
 *  768  base time: a cutoff that once won, in full
 * 1024  per seat, 256 bytes apart: epoch, base step
 * 4096  notification: a copy of a recent decision word, then the hints of the last round
 * 8192  decision word
 * 9216  the sequencers' DueCancels
 * 10240  the sequencers' table of CPUs
 * </pre>
 *
 * <p>Readers poll the notification, so that the decision word stays in the sequencer's cache.
 */
public final class ControlBlock {
  public static final int SIZE_BYTES = 3 * 4096;
  public static final int FORMAT_VERSION = 3;

  private static final long MAGIC = 0x4C54434EL;
  private static final int GENERATION_OFFSET = 8;
  private static final int BOOT_ID_OFFSET = 16;
  private static final int SETTINGS_OFFSET = 24;
  private static final int CLOCK_OFFSET_OFFSET = 80;
  private static final int CLOSED_INTERVAL_OFFSET = 512;
  private static final int BASE_TIME_OFFSET = 768;
  private static final int SEATS_OFFSET = 1024;
  private static final int SEAT_STRIDE = 256;
  private static final int NOTIFICATION_OFFSET = 4096;
  private static final int HINTS_OFFSET = NOTIFICATION_OFFSET + Long.BYTES;
  private static final int DECISION_OFFSET = 8192;
  private static final int DUE_CANCELS_OFFSET = 9216;
  private static final int CPU_TABLE_OFFSET = 10240;

  /** The hints are the start of the round's sweep, with a {@link SheddingCause} in the low bits. */
  private static final int CAUSE_MASK = 3;

  /** Far below the 39 hours after which a cutoff wraps. */
  private static final long BASE_TIME_INTERVAL_NANOS = 1L << 40;

  private final SharedMemory memory;
  private final long address;
  private final LaneSettings settings;

  /** Wraps an initialized block, or refuses another format. */
  public ControlBlock(SharedMemory memory, long address) {
    this.memory = memory;
    this.address = address;
    long signature = memory.getLongAcquire(address);
    if ((int) signature != MAGIC) {
      throw new NovaraException(
          "the control file of the lane directory has an unknown magic number");
    }
    long version = signature >>> 32;
    if (version != FORMAT_VERSION) {
      throw new NovaraException(
          "the lane directory has format version %d, but this program supports version %d: %s"
              .formatted(
                  version,
                  FORMAT_VERSION,
                  version < FORMAT_VERSION
                      ? "upgrade the sequencers and guards of this host first"
                      : "link it with the library of the sequencers' release"));
    }
    var venue = new VenueSettings(readSetting(0), readSetting(1), readSetting(2));
    settings =
        new LaneSettings(venue, readSetting(3), readSetting(4), readSetting(5), readSetting(6));
  }

  /** Returns whether the block at {@code address} has the format of an earlier release. */
  static boolean hasEarlierFormat(SharedMemory memory, long address) {
    long signature = memory.getLongAcquire(address);
    return (int) signature == MAGIC && signature >>> 32 < FORMAT_VERSION;
  }

  /** Initializes zeroed memory with no active sequencer and a cutoff of {@code nowNanos}. */
  public static ControlBlock initialize(
      SharedMemory memory,
      long address,
      LaneSettings settings,
      long generation,
      long bootId,
      long nowNanos) {
    VenueSettings venue = settings.venue();
    int[] values = {
      venue.laneCount(),
      venue.firmCount(),
      venue.bookCapacity(),
      settings.seatCount(),
      settings.boundNanos(),
      settings.finalityBoundNanos(),
      settings.ringCapacity()
    };
    for (int index = 0; index < values.length; index++) {
      memory.putLong(address + SETTINGS_OFFSET + (long) index * Long.BYTES, values[index]);
    }
    memory.putLong(address + GENERATION_OFFSET, generation);
    memory.putLong(address + BOOT_ID_OFFSET, bootId);
    long word = DecisionWord.pack(nowNanos, 0, DecisionWord.NO_SEAT);
    memory.putLong(address + BASE_TIME_OFFSET, nowNanos);
    memory.putLong(address + DECISION_OFFSET, word);
    memory.putLong(address + NOTIFICATION_OFFSET, word);
    memory.putLongRelease(address, (long) FORMAT_VERSION << 32 | MAGIC);
    return new ControlBlock(memory, address);
  }

  public SharedMemory getMemory() {
    return memory;
  }

  /** Returns the memory in which the sequencers assign their CPUs to their threads. */
  public AtomicBuffer wrapCpuTable() {
    return new UnsafeBuffer(address + CPU_TABLE_OFFSET, SIZE_BYTES - CPU_TABLE_OFFSET);
  }

  public DueCancels wrapDueCancels() {
    return new DueCancels(memory, address + DUE_CANCELS_OFFSET);
  }

  public LaneSettings getSettings() {
    return settings;
  }

  /** Returns a random number that differs for each creation of a lane directory. */
  public long getGeneration() {
    return memory.getLong(address + GENERATION_OFFSET);
  }

  /** Identifies the boot of the host whose monotonic clock the timestamps refer to. */
  public long getBootId() {
    return memory.getLong(address + BOOT_ID_OFFSET);
  }

  long getClockOffsetNanos() {
    return memory.getLong(address + CLOCK_OFFSET_OFFSET);
  }

  void setClockOffsetNanos(long offsetNanos) {
    memory.putLong(address + CLOCK_OFFSET_OFFSET, offsetNanos);
  }

  public long readDecision() {
    return memory.getLongAcquire(address + DECISION_OFFSET);
  }

  /** Returns the word that was found, which equals {@code expected} if {@code word} won. */
  public long exchangeDecision(long expected, long word) {
    return memory.compareAndExchange(address + DECISION_OFFSET, expected, word);
  }

  /** Returns a word that once won. A responder that was paused can make it older. */
  public long readNotification() {
    return memory.getLongAcquire(address + NOTIFICATION_OFFSET);
  }

  public void writeNotification(long word) {
    memory.putLongRelease(address + NOTIFICATION_OFFSET, word);
  }

  /** Returns a time that is not after the cutoff of a decision word that is read later. */
  public long readBaseNanos() {
    return memory.getLongAcquire(address + BASE_TIME_OFFSET);
  }

  /** Keeps the base time recent. {@code cutoffNanos} is that of a word that has won. */
  public void updateBaseNanos(long cutoffNanos) {
    if (cutoffNanos - readBaseNanos() > BASE_TIME_INTERVAL_NANOS) {
      memory.putLongRelease(address + BASE_TIME_OFFSET, cutoffNanos);
    }
  }

  /** Returns when the last round with requests read the tails. No result depends on it. */
  public long readSweepNanos() {
    return memory.getLong(address + HINTS_OFFSET) | CAUSE_MASK;
  }

  /** Returns the {@link SheddingCause} of the last round with requests. */
  public int readSheddingCause() {
    return (int) memory.getLong(address + HINTS_OFFSET) & CAUSE_MASK;
  }

  public void writeHints(long sweepNanos, int sheddingCause) {
    memory.putLong(address + HINTS_OFFSET, (sweepNanos & ~CAUSE_MASK) | sheddingCause);
  }

  public int readSeatEpoch(int seat) {
    return (int) memory.getLongAcquire(getSeatAddress(seat));
  }

  /** Only the seat's process writes it, and only while the decision word does not name the seat. */
  public void writeSeatEpoch(int seat, int epoch) {
    memory.putLongRelease(getSeatAddress(seat), epoch);
  }

  /** Returns a committed step that is less than {@link DecisionWord#STEP_RANGE} below the last. */
  public long readSeatBaseStep(int seat) {
    return memory.getLongAcquire(getSeatAddress(seat) + Long.BYTES);
  }

  public void writeSeatBaseStep(int seat, long step) {
    memory.putLongRelease(getSeatAddress(seat) + Long.BYTES, step);
  }

  /** Returns whether the freeze forecast refuses requests at {@code nowNanos}. */
  public boolean isClosed(long nowNanos) {
    long interval = memory.getLong(address + CLOSED_INTERVAL_OFFSET);
    return ((nowNanos - (interval >>> 20)) & (-1L >>> 20)) < (interval & 0xFFFFF);
  }

  /** Returns the start of the closed interval that is nearest to {@code nowNanos}, or 0 if none. */
  public long readClosedStartNanos(long nowNanos) {
    long interval = memory.getLong(address + CLOSED_INTERVAL_OFFSET);
    return (interval & 0xFFFFF) == 0 ? 0 : nowNanos + (((interval >>> 20) - nowNanos) << 20 >> 20);
  }

  /** Publishes the next closed interval. {@code lengthNanos} is less than 2^20. */
  public void writeClosedInterval(long startNanos, int lengthNanos) {
    memory.putLongRelease(address + CLOSED_INTERVAL_OFFSET, startNanos << 20 | lengthNanos);
  }

  private long getSeatAddress(int seat) {
    return address + SEATS_OFFSET + (long) seat * SEAT_STRIDE;
  }

  private int readSetting(int index) {
    return (int) memory.getLong(address + SETTINGS_OFFSET + (long) index * Long.BYTES);
  }
}
