package dev.novara.gateway.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressShards;
import dev.novara.protocol.ingress.ScriptedLinks;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardRouterTest {
  private final ScriptedLinks links = new ScriptedLinks();
  private final ShardRouter router = new ShardRouter(new IngressShards(4, 0b1110, 2));

  /** The gateway has restarted with the further lane 1 before the sequencers. */
  @Test
  void existingLanesHaveTheShardsOfEachLeader() {
    startEpoch(1, 0b1100);
    assertThat(listShards()).containsExactly(0, 0, 1);

    startEpoch(2, 0b1110);
    assertThat(listShards()).containsExactly(0, 1, 0);
  }

  @Test
  void leaderThatNamesNoLanesHasThoseOfTheGateway() {
    startEpoch(1, 0b1100);
    links.new Sequencer().sendMessage(IngressMessages.STATUS, 2, 0);
    router.setLeaderLaneMask(links.endpoint.getLeaderLaneMask());

    assertThat(listShards()).containsExactly(0, 1, 0);
  }

  private void startEpoch(int epoch, long laneMask) {
    ScriptedLinks.Sequencer sequencer = links.new Sequencer();
    sequencer.sendMessage(IngressMessages.NETWORK_LANES, laneMask);
    sequencer.sendMessage(IngressMessages.STATUS, epoch, 0);
    router.setLeaderLaneMask(links.endpoint.getLeaderLaneMask());
  }

  private List<Integer> listShards() {
    return Stream.of(1, 2, 3).map(router::findShard).toList();
  }
}
