package dev.novara.protocol.ingress;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.block.GatewayRecords;

/**
 * Divides the network lanes into shards, in turn. A shard has one thread in each sequencer and one
 * in each gateway.
 *
 * @param laneCount the count of all lanes of the venue
 * @param laneMask one bit for each network lane
 */
public record IngressShards(int laneCount, long laneMask, int shardCount) {
  public static final int NO_SHARD = -1;

  /** Each shard's share of a block must hold the longest gateway record. */
  public static final int MAX_SHARDS =
      GatewayRecords.MAX_SECTION_BYTES
          / (GatewayRecords.HEADER_BYTES + GatewayRecords.MAX_RECORD_BYTES);

  public static IngressShards from(ClusterConfig config) {
    long laneMask = config.getNetworkLaneMask();
    return new IngressShards(
        config.venue().laneCount(),
        laneMask,
        laneMask == 0 ? 0 : config.gateways().getFirst().ingressPorts().size());
  }

  /** Returns the shard of {@code firm}, or {@link #NO_SHARD} unless its lane is a network lane. */
  public int findShard(int firm) {
    return firm < 0 || firm >= Limits.MAX_FIRMS ? NO_SHARD : findLaneShard(firm % laneCount);
  }

  /** Returns one bit for each lane of {@code shard}. */
  public long getLaneMask(int shard) {
    long mask = 0;
    for (int lane = 0; lane < laneCount; lane++) {
      mask |= findLaneShard(lane) == shard ? 1L << lane : 0;
    }
    return mask;
  }

  private int findLaneShard(int lane) {
    long laneBit = 1L << lane;
    return (laneMask & laneBit) == 0
        ? NO_SHARD
        : Long.bitCount(laneMask & (laneBit - 1)) % shardCount;
  }
}
