package dev.novara.cli.members;

import static dev.novara.protocol.feed.ReplicaState.EMPTY;
import static dev.novara.protocol.feed.ReplicaState.RESTARTED;
import static dev.novara.protocol.feed.ReplicaState.SYNCED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.feed.ReplicaQuorum;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.feed.StatusReply;
import dev.novara.protocol.net.MemberState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The target is replica 0. */
class AbsenceCheckTest {
  private static final long PROBE_STEP = 8;

  private final ReplicaQuorum quorum = new ReplicaQuorum(MemberState.INITIAL.replicaIds());
  private final AbsenceCheck check = new AbsenceCheck(0, () -> PROBE_STEP);

  @Test
  void syncedReplicaCountsOnlyOnceItHasFlushedANewStep() {
    for (int index = 0; index < 3; index++) {
      putStatus(index, SYNCED, true, PROBE_STEP);
    }
    putStatus(3, SYNCED, true, PROBE_STEP - 1);
    assertThat(check.findDeficit(quorum).orElseThrow())
        .contains("only 2 replicas besides replica0 flush new steps");

    putStatus(3, SYNCED, true, PROBE_STEP);
    assertThat(check.findDeficit(quorum)).isEmpty();
  }

  @Test
  void threeSyncedReplicasSufficeWhileNoSequencerRuns() {
    for (int index = 1; index < 4; index++) {
      putStatus(index, SYNCED, false, PROBE_STEP - 1);
    }
    assertThat(check.findDeficit(quorum)).isEmpty();
  }

  @Test
  void unreachableTargetIsReplacedBesideFourReplicasOnlyIfNoneIsEmpty() {
    putStatus(1, EMPTY, false, 0);
    putStatus(2, EMPTY, false, 0);
    putStatus(3, SYNCED, false, 1);
    putStatus(4, SYNCED, false, 1);
    assertThat(check.findDeficit(quorum).orElseThrow()).contains("only 2 replicas besides");

    putStatus(1, RESTARTED, false, 1);
    assertThat(check.findDeficit(quorum)).isPresent();

    putStatus(2, RESTARTED, false, 1);
    assertThat(check.findDeficit(quorum)).isEmpty();

    putStatus(0, RESTARTED, false, 1);
    assertThat(check.findDeficit(quorum)).isPresent();
  }

  private void putStatus(int index, ReplicaState state, boolean hasSequencer, long step) {
    var status = new ReplicaStatus(state, hasSequencer, false, 1, step, step, step, 1, step, 0, 0);
    quorum.putReply(index, new StatusReply(List.of(), status));
  }
}
