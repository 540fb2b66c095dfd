package dev.novara.protocol;

/** Fixed limits of a cluster. */
public final class Limits {
  /** The sequencer keeps sets of lanes in one 64-bit mask. */
  public static final int MAX_LANES = 64;

  public static final int MAX_FIRMS = 4096;
  public static final int MAX_BOOK_CAPACITY = 16_000_000;
  public static final int REPLICA_COUNT = 5;
  public static final int QUORUM_SIZE = 3;

  /** Sequencer processes on one lane directory. The decision word names one in two bits. */
  public static final int MAX_SEATS = 3;

  /** Guard processes on one lane directory. */
  public static final int MAX_GUARDS = 4;

  private Limits() {}
}
