package dev.novara.protocol.lane;

/** Why the sequencer's last round left requests unapplied, as {@link ControlBlock} stores it. */
public final class SheddingCause {
  /** The round applied every request that it saw in time. */
  public static final int NONE = 0;

  /** The round had no time for all requests. */
  public static final int OVERLOAD = 1;

  /** Replication could not have made all requests final in time. */
  public static final int FINALITY = 2;

  private SheddingCause() {}
}
