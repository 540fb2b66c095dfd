package dev.novara.consensus.catchup;

import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.net.Network.Connection;
import org.jspecify.annotations.Nullable;

/** A run of blocks that {@link PeerCatchUp} extends. */
public interface CatchUpTarget {
  /** What a replica asks of its peers. */
  enum Goal {
    /** The blocks after the log, or else the oldest snapshot that a peer's log continues. */
    NEXT_BLOCKS,
    /**
     * The newest snapshot, for an empty log. A quorum of peers must have every block through it.
     */
    NEWEST_SNAPSHOT,
    /** The blocks that a snapshot has skipped, as far as the peers have not pruned them. */
    SKIPPED_BLOCKS
  }

  Goal getGoal();

  /** Returns the rate at which to fetch, or 0 while nothing should be fetched. */
  int getBytesPerSecond();

  /** Returns the connection of a sequencer that relays fetch requests, or null. */
  default @Nullable Connection getRelay() {
    return null;
  }

  long getLastBlockIndex();

  /** Returns whether another response can be stored now. */
  boolean hasCapacity();

  /** Returns true if the target has the block afterwards. */
  boolean appendBlock(BlockHeader block);

  /**
   * Returns false if the snapshot is unusable. With {@code needsBackfill}, the blocks that it
   * replaces are not known to be pruned.
   */
  boolean installSnapshot(BookSnapshot snapshot, boolean needsBackfill);
}
