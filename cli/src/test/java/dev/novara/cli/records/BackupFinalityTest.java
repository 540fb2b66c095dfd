package dev.novara.cli.records;

import static dev.novara.protocol.feed.ReplicaState.EMPTY;
import static dev.novara.protocol.feed.ReplicaState.RESTARTED;
import static dev.novara.protocol.feed.ReplicaState.SYNCED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.Incarnations;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.archive.ReplicaBackup;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

final class BackupFinalityTest {
  private final BackupFinality evaluator =
      new BackupFinality(
          new ReplicaBackup.Origin(new ReplicaIdentity(1, 0, new VenueSettings(1, 1, 10)), 3));
  private final Map<Integer, ReplicaStatus> statuses = new HashMap<>();

  @Test
  void waitsForAStepThatOnlyTheSequencerKnowsToBeFinal() {
    setStatus(0, SYNCED, 10, 10);
    setStatus(1, SYNCED, 10, 10);
    setStatus(2, SYNCED, 12, 10);
    assertThat(evaluator.evaluateRunning(statuses)).isNull();
    assertThat(evaluator.getFailure()).contains("step 12 may be final");

    setStatus(0, SYNCED, 20, 12);
    setStatus(2, SYNCED, 30, 12);
    assertThat(evaluator.evaluateRunning(statuses).finalBlockIndex()).isEqualTo(12);
  }

  @Test
  void needsNoStepThatOnlyTwoOfFiveHaveFlushed() {
    for (int index = 0; index < 5; index++) {
      setStatus(index, SYNCED, index < 3 ? 10 : 12, 10);
    }
    assertThat(evaluator.evaluateRunning(statuses).minFinalStep()).isEqualTo(10);
  }

  @Test
  void refusesAReplicaThatIsCutOffOrNotSynced() {
    setStatus(0, SYNCED, 10, 10);
    setStatus(1, SYNCED, 10, 10);
    setStatus(2, EMPTY, 0, 0);
    assertThat(evaluator.evaluateRunning(statuses)).isNull();
    assertThat(evaluator.getFailure()).contains("fewer than 3");

    setStatus(2, SYNCED, 10, 10);
    setStatus(0, RESTARTED, 10, 10);
    assertThat(evaluator.evaluateRunning(statuses)).isNull();
    assertThat(evaluator.getFailure()).contains("has not caught up");

    statuses.remove(0);
    assertThat(evaluator.evaluateRunning(statuses)).isNull();
  }

  @Test
  void stoppedReplicaMustHoldWhatTheOthersReport() {
    assertThat(evaluator.evaluateStopped(statuses)).isEqualTo(ReplicaBackup.Finality.UNKNOWN);
    setStatus(1, RESTARTED, 12, 7);
    assertThat(evaluator.evaluateStopped(statuses))
        .isEqualTo(new ReplicaBackup.Finality(0, 7, OptionalLong.empty()));
    setStatus(2, SYNCED, 9, 9);
    setStatus(3, SYNCED, 9, 9);
    assertThat(evaluator.evaluateStopped(statuses))
        .isEqualTo(new ReplicaBackup.Finality(0, 9, OptionalLong.empty()));
    setStatus(4, SYNCED, 12, 9);
    assertThat(evaluator.evaluateStopped(statuses))
        .isEqualTo(new ReplicaBackup.Finality(0, 12, OptionalLong.of(12)));
  }

  /** Replicas 2 to 4 made step 12 final, and crashed before they stored that. */
  @Test
  void stoppedClusterNeedsAStepThatRolledBackReplicasLack() {
    for (int rollbackCount = 1; rollbackCount <= 2; rollbackCount++) {
      for (int index = 0; index < 5; index++) {
        setStatus(index, RESTARTED, index < 2 + rollbackCount ? 10 : 12, 10);
      }
      assertThat(evaluator.evaluateStopped(statuses))
          .isEqualTo(new ReplicaBackup.Finality(0, 12, OptionalLong.of(12)));
    }
  }

  @Test
  void stoppedClusterNeedsAllReplicasOfWhichOneMayBeEmpty() {
    for (int index = 0; index < 4; index++) {
      setStatus(index, RESTARTED, 10, 10);
    }
    assertThat(evaluator.evaluateStopped(statuses).maxFinalStep()).isEmpty();
    setStatus(4, EMPTY, 0, 0);
    assertThat(evaluator.evaluateStopped(statuses).maxFinalStep()).hasValue(10);
    setStatus(3, EMPTY, 0, 0);
    assertThat(evaluator.evaluateStopped(statuses).maxFinalStep()).isEmpty();
  }

  @Test
  void runningReplicaWaitsForAStepThatARolledBackReplicaLacks() {
    setStatus(0, SYNCED, 10, 10);
    setStatus(1, SYNCED, 10, 10);
    setStatus(2, RESTARTED, 10, 10);
    assertThat(evaluator.evaluateRunning(statuses)).isNull();

    setStatus(3, SYNCED, 12, 12);
    setStatus(4, SYNCED, 12, 12);
    assertThat(evaluator.evaluateRunning(statuses)).isNull();
    assertThat(evaluator.getFailure()).contains("step 12 may be final");
  }

  @Test
  void needsNoStepThatThreeSyncedReplicasLack() {
    for (int index = 0; index < 5; index++) {
      setStatus(index, index < 3 ? SYNCED : RESTARTED, index < 3 ? 10 : 12, 10);
    }
    assertThat(evaluator.evaluateRunning(statuses).minFinalStep()).isEqualTo(10);
  }

  @Test
  void refusesADirectoryFromBeforeARestore() {
    statuses.put(1, createStatus(SYNCED, Incarnations.getInitialPromise(1) + 1, 5, 5));
    assertThatThrownBy(() -> evaluator.evaluateStopped(statuses)).hasMessageContaining("a restore");
    assertThatThrownBy(() -> evaluator.evaluateRunning(statuses)).hasMessageContaining("a restore");
  }

  private void setStatus(int index, ReplicaState state, long flushedStep, long finalStep) {
    statuses.put(index, createStatus(state, 3, flushedStep, finalStep));
  }

  /** Each block has one step. */
  private static ReplicaStatus createStatus(
      ReplicaState state, int epoch, long flushedStep, long finalStep) {
    return new ReplicaStatus(
        state, true, false, epoch, flushedStep, finalStep, finalStep, 1, finalStep, 0, 0);
  }
}
