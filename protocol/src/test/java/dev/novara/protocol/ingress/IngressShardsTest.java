package dev.novara.protocol.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ExpectedToFail;
import org.junit.jupiter.api.Test;

class IngressShardsTest {
  /** During a rolling restart, a gateway and a sequencer have different sets of network lanes. */
  @Test
  @ExpectedToFail(
      value = "a lane's shard follows from its rank among the network lanes",
      failure = "shard of firm 2")
  void addedNetworkLaneKeepsTheShardsOfExistingLanes() {
    var oldShards = new IngressShards(4, 0b1100, 2);
    var newShards = new IngressShards(4, 0b1110, 2);

    assertThat(newShards.findShard(2)).as("shard of firm 2").isEqualTo(oldShards.findShard(2));
  }
}
