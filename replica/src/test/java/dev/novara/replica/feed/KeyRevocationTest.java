package dev.novara.replica.feed;

import static dev.novara.protocol.feed.FeedFilter.ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.feed.FeedException;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyRevocationTest extends FeedFixture {
  private static final Principal FIRM = Principal.ofFirm(1);
  private static final Principal LANE = Principal.ofLane(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revocationEndsOnlyItsOwnKeyAndTheReplacementWorks(boolean isLane) throws IOException {
    Principal holder = isLane ? LANE : FIRM;
    RecordingSubscriber revoked = subscribe(holder, 1, ALL);
    RecordingSubscriber other = subscribe(isLane ? FIRM : LANE, 1, ALL);
    log.addRestingOrders(1, 3);
    applyLog();
    runUntilComplete(revoked);

    long keyStep =
        isLane
            ? log.addControlStep(ControlKind.REVOKE_LANE_KEY, 0, 1)
            : log.addControlStep(ControlKind.REVOKE_FIRM_KEY, 1, 0);
    log.addRestingOrders(1, 3);

    assertThatThrownBy(this::applyLog)
        .isInstanceOf(FeedException.class)
        .hasMessageContaining("revoked");
    assertThat(revoked.rows).hasSize(3);
    runUntilComplete(other);
    assertKeyIsRefused(holder);
    useReplacementKey(holder, keyStep);
    runUntilComplete(subscribe(holder, 1, ALL));
    assertThat(openQueries(holder).getOpenOrders(1, 0, 0).orders()).hasSize(6);
  }

  @Test
  void revocationSurvivesARestartFromASnapshot() throws IOException {
    long firstKeyStep = log.addControlStep(ControlKind.REVOKE_FIRM_KEY, 1, 0);
    long secondKeyStep = log.addControlStep(ControlKind.REVOKE_FIRM_KEY, 1, 0);
    log.addRandomBlocks(100);
    applyLog();
    for (ScriptedReplica replica : replicas) {
      runUntil(() -> replica.getCounter(Applier.SNAPSHOT_STEP_COUNTER) > secondKeyStep);
      replica.stop();
      replica.start();
    }
    applyLog();

    assertKeyIsRefused(FIRM);
    useReplacementKey(FIRM, firstKeyStep);
    assertKeyIsRefused(FIRM);
    useReplacementKey(FIRM, secondKeyStep);
    assertThat(openQueries(FIRM).getOpenOrders(1, 0, 0).step()).isEqualTo(log.getLastStep());
  }

  @Test
  void replacementWaitsForReplicasThatLackTheRevocation() throws IOException {
    log.addRestingOrders(1, 3);
    applyLog();
    useReplacementKey(FIRM, log.addControlStep(ControlKind.REVOKE_FIRM_KEY, 1, 0));
    RecordingSubscriber subscriber = subscribe(FIRM, 1, ALL);
    runUntil(() -> subscriber.client.getFailureCount() > replicas.size());
    assertThat(subscriber.rows).isEmpty();

    applyLog();
    runUntilComplete(subscriber);
  }

  @Test
  void keyFromALostHistoryWorksAfterARestoreAndRevokesItsPredecessor() throws IOException {
    replicas.forEach(replica -> replica.promisedEpoch = Incarnations.getInitialPromise(1) + 1);
    log.addRestingOrders(1, 3);
    applyLog();
    RecordingSubscriber revoked = subscribe(FIRM, 1, ALL);
    runUntilComplete(revoked);

    useReplacementKey(FIRM, 1000);
    RecordingSubscriber replacement = subscribe(FIRM, 1, ALL);

    assertThatThrownBy(() -> runCycles(1000)).hasMessageContaining("revoked");
    assertThat(revoked.client.isSubscribed()).isFalse();
    runUntilComplete(replacement);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void laterRecordOfARevocationTakesEffectAndAnOlderCopyDoesNotUndoIt(int generation)
      throws IOException {
    replicas.forEach(
        replica -> replica.promisedEpoch = Incarnations.getInitialPromise(generation) + 9);
    log.addRestingOrders(1, 3);
    applyLog();
    openQueries(FIRM).getOpenOrders(1, 0, 0);

    for (Map<Principal, Long> keySteps : List.of(Map.of(FIRM, 1000L), Map.<Principal, Long>of())) {
      replicas.forEach(replica -> replica.recordedKeySteps = keySteps);
      clock.advance(1_000_000_000);
      runCycles(1);
      assertThatThrownBy(() -> openQueries(FIRM).getOpenOrders(1, 0, 0))
          .hasMessageContaining("revoked");
    }

    assertThat(openQueries(Principal.OPERATOR).getKeySteps(FIRM, 3)).containsOnly(1000L);
    useReplacementKey(FIRM, 1000);
    assertThat(openQueries(FIRM).getOpenOrders(1, 0, 0).orders()).hasSize(3);
    assertThatThrownBy(() -> openQueries(FIRM).getKeyStep(LANE))
        .hasMessageContaining("does not permit");
  }

  @Test
  void replayThatIsAheadOfTheApplierSendsNothingAfterARevocation() throws Exception {
    // One scan of the replay's ring then passes all that the live ring holds.
    ScriptedReplica replica = replicas.getFirst();
    replica.stop();
    replica.settings =
        new FeedSettings(2000, 60_000_000_000L, 100_000, 256, 3, 4096, 1, 20_000_000, 2_000_000);
    replica.start();
    log.addRestingOrders(1, 3);
    log.addRestingOrders(2, 1000);
    applyLog();
    replica.isApplierBlocked = true;
    long keyStep = log.addControlStep(ControlKind.REVOKE_FIRM_KEY, 1, 0);
    log.addRestingOrders(1, 3);
    finalizeLog();
    replica.isReplayBlocked = true;
    RecordingSubscriber subscriber = subscribe(FIRM, 1, FeedFilter.OWN_LANE);
    runUntil(() -> replica.getCounter(FeedAgents.REPLAYS_COUNTER) > 0);
    replica.runReplayer(100);
    runCycles(100);
    assertThat(subscriber.rows).isNotEmpty().allMatch(row -> row.step() < keyStep);
  }

  @Test
  @ExpectedToFail(
      value = "a replica needs a record of the revocation",
      failure = "Expecting code to raise a throwable")
  void keyIsRefusedByAReplicaThatHasNoRecordOfItsRevocation() {
    log.addRestingOrders(1, 3);
    applyLog();

    // No replica gets this step: each is cut off, or a restore has lost the step and its records.
    log.addControlStep(ControlKind.REVOKE_FIRM_KEY, 1, 0);

    assertThatThrownBy(() -> openQueries(FIRM).getOpenOrders(1, 0, 0))
        .hasMessageContaining("revoked");
  }

  @Test
  void statusOfAReplicaShowsThatItsKeysAreUnconfirmed() {
    replicas.forEach(replica -> replica.promisedEpoch = Incarnations.getInitialPromise(1) + 1);
    replicas.getFirst().areKeysConfirmed = false;
    log.addRestingOrders(1, 3);
    applyLog();

    assertThat(openQueries(Principal.OPERATOR).getStatuses())
        .filteredOn(result -> result.status().areKeysUnconfirmed())
        .extracting(result -> result.replicaIndex())
        .containsExactly(0);
  }

  private void assertKeyIsRefused(Principal holder) {
    assertThatThrownBy(() -> openQueries(holder).getOpenOrders(1, 0, 0))
        .hasMessageContaining("revoked");
    assertThatThrownBy(() -> openQueries(holder).getCertificate(1, keys))
        .hasMessageContaining("revoked");
    assertThatThrownBy(() -> runUntilComplete(subscribe(holder, 1, ALL)))
        .hasMessageContaining("revoked");
  }
}
