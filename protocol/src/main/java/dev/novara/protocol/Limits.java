package dev.novara.protocol;

/** Fixed limits of a cluster. */
public final class Limits {
  /** The sequencer keeps sets of lanes in one 64-bit mask. */
  public static final int MAX_LANES = 64;

  public static final int MAX_FIRMS = 4096;
  public static final int MAX_BOOK_CAPACITY = 16_000_000;
  public static final int REPLICA_COUNT = 5;
  public static final int QUORUM_SIZE = 3;

  /** The smallest write unit that a replica assumes, because a device need not report its own. */
  public static final int MIN_WRITE_UNIT_BYTES = 16 << 10;

  /** A flush group stores its count of gap pages in one byte. */
  public static final int MAX_WRITE_UNIT_BYTES = 1 << 20;

  /** Sequencer processes on one lane directory. The decision word names one in two bits. */
  public static final int MAX_SEATS = 3;

  /** Guard processes on one lane directory. */
  public static final int MAX_GUARDS = 4;

  public static final int MAX_SEQUENCERS = 16;

  private Limits() {}
}
