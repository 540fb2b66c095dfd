package dev.novara.protocol.feed;

import static dev.novara.protocol.feed.ReplicaState.RESTARTED;
import static dev.novara.protocol.feed.ReplicaState.SYNCED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.net.MemberState;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaQuorumTest {
  private static final List<Long> FIRST_IDS = MemberState.INITIAL.replicaIds();
  private static final List<Long> LATER_IDS = List.of(0L, 0L, 9L, 0L, 0L);

  @Test
  void callersOwnListExcludesAReplacedServerAndAnUnsyncedOneWithoutThatList() {
    var quorum = new ReplicaQuorum(LATER_IDS);
    quorum.putReply(0, createReply(FIRST_IDS, SYNCED));
    quorum.putReply(1, createReply(FIRST_IDS, RESTARTED));
    quorum.putReply(2, createReply(FIRST_IDS, SYNCED));
    quorum.putReply(3, createReply(LATER_IDS, RESTARTED));

    assertThat(quorum.getCountedStatuses()).containsOnlyKeys(0, 3);
    assertThat(quorum.findStatus(1)).isNotNull();
    assertThat(quorum.findStatus(2)).isNull();
  }

  @Test
  void replyDecodesWithIdsAndAsTheStatusOfAnEarlierRelease() {
    StatusReply reply = createReply(LATER_IDS, SYNCED);
    StatusReply plainReply = createReply(List.of(), SYNCED);

    assertThat(StatusReply.decode(reply.encode())).isEqualTo(reply);
    assertThat(plainReply.encode()).hasSize(64).isEqualTo(reply.status().encode());
    assertThat(StatusReply.decode(plainReply.encode())).isEqualTo(plainReply);
  }

  private static StatusReply createReply(List<Long> ids, ReplicaState state) {
    return new StatusReply(ids, new ReplicaStatus(state, true, false, 1, 7, 7, 7, 1, 7, 0, 0));
  }
}
