package dev.novara.gateway.link;

import dev.novara.protocol.ingress.IngressShards;

/**
 * Finds the shard on which the active sequencer serves a firm. That depends on its set of network
 * lanes, which differs from this gateway's during a rolling restart. Any thread may use it.
 */
public final class ShardRouter {
  private final IngressShards ownShards;
  private volatile IngressShards leaderShards;

  public ShardRouter(IngressShards ownShards) {
    this.ownShards = ownShards;
    leaderShards = ownShards;
  }

  /** {@code laneMask} has the network lanes of the active sequencer, or is 0 if it names none. */
  public void setLeaderLaneMask(long laneMask) {
    if (laneMask != leaderShards.laneMask()) {
      leaderShards = new IngressShards(ownShards.laneCount(), laneMask, ownShards.shardCount());
    }
  }

  /** Returns this gateway's own shard for a lane that the active sequencer does not name. */
  public int findShard(int firm) {
    int shard = leaderShards.findShard(firm);
    return shard == IngressShards.NO_SHARD ? ownShards.findShard(firm) : shard;
  }
}
