package dev.novara.replica.feed;

import static dev.novara.protocol.feed.FeedFilter.ALL;
import static dev.novara.protocol.feed.FeedFilter.OWN_LANE;
import static dev.novara.protocol.feed.FeedFilter.OWN_LANE_AND_REJECTIONS;
import static dev.novara.protocol.net.Principal.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.net.Principal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Programs whose listeners throw, or that poll rarely. */
final class FeedReaderTest extends FeedFixture {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repeatsTheRecordWhoseCallbackThrew(boolean isOwnOnly) {
    log.addRandomBlocks(10);
    applyLog();
    RecordingSubscriber subscriber = subscribe(Principal.ofLane(1), 1, isOwnOnly ? OWN_LANE : ALL);
    subscriber.onRow =
        () -> {
          if (subscriber.rows.size() == 5) {
            subscriber.onRow = () -> {};
            subscriber.rows.removeLast();
            throw new IllegalStateException("row 5 fails");
          }
        };
    assertThatThrownBy(() -> runUntilComplete(subscriber)).hasMessage("row 5 fails");
    runUntilComplete(subscriber);
    assertThat(subscriber.rows).isEqualTo(log.getLaneRows(1, 1, isOwnOnly));
  }

  @Test
  void repeatsProgressAndFinalityWhoseCallbacksThrew() {
    log.addRandomBlocks(1);
    applyLog();
    List<String> calls = new ArrayList<>();
    FeedClient client =
        openClient(
            OPERATOR,
            new FeedListener() {
              @Override
              public void onProgress(long step) {
                failOnce("progress", step);
              }

              @Override
              public void onFinality(long step, EpochHistory history) {
                failOnce("finality", step);
              }

              private void failOnce(String name, long step) {
                if (step == log.getLastStep()) {
                  calls.add(name);
                  if (calls.indexOf(name) == calls.size() - 1) {
                    throw new UnsupportedOperationException(name);
                  }
                }
              }
            });
    client.subscribe(1, ALL);
    runUntil(
        () -> {
          try {
            client.poll(0);
          } catch (UnsupportedOperationException _) {
            assertThat(client.getCompleteStep()).isLessThan(log.getLastStep());
          }
          return calls.size() == 4;
        });
    assertThat(calls).containsExactlyInAnyOrder("progress", "progress", "finality", "finality");
  }

  @ParameterizedTest
  @ValueSource(ints = {TIMEOUT_CYCLES / 4, TIMEOUT_CYCLES * 9 / 10, TIMEOUT_CYCLES * 2})
  void connectsAndLeavesSilentAndPartitionedReplicasAtAnyPollInterval(int intervalCycles) {
    log.addRandomBlocks(1);
    applyLog();
    var subscriber = new RecordingSubscriber();
    FeedClient client = openWaitingClient(OPERATOR, subscriber);
    client.subscribe(1, ALL);
    pollUntilComplete(client, intervalCycles);
    assertThat(client.isCurrent()).isEqualTo(intervalCycles < TIMEOUT_CYCLES);
    assertThat(client.getLastFailure()).isEmpty();

    replicas.get(0).hasSequencer = false;
    replicas.get(1).isPaused = true;
    log.addRandomBlocks(1);
    replicas.get(2).finalizeBlocks(log);
    pollUntilComplete(client, intervalCycles);
    assertThat(subscriber.rows).isEqualTo(log.rows);
  }

  @Test
  void heartbeatsThatWaitedForAPollConfirmNothing() {
    log.addRandomBlocks(1);
    applyLog();
    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    runUntil(subscriber.client::isCurrent);
    subscriber.isPaused = true;
    runCycles(TIMEOUT_CYCLES / 2);
    replicas.getFirst().isPaused = true;
    runCycles(2 * TIMEOUT_CYCLES);

    while (subscriber.client.poll(0) > 0) {}
    assertThat(subscriber.client.isCurrent()).isFalse();

    replicas.getFirst().isPaused = false;
    subscriber.isPaused = false;
    runUntil(subscriber.client::isCurrent);
  }

  @Test
  void heartbeatsThatWaitedForACallbackConfirmNothing() {
    log.addRandomBlocks(1);
    applyLog();
    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    runUntil(subscriber.client::isCurrent);
    subscriber.isPaused = true;
    log.addRandomBlocks(1);
    applyLog();
    subscriber.onRow =
        () -> {
          subscriber.onRow = () -> {};
          runCycles(TIMEOUT_CYCLES / 2);
          replicas.getFirst().isPaused = true;
          runCycles(2 * TIMEOUT_CYCLES);
        };

    while (subscriber.client.poll(0) > 0) {}

    assertThat(subscriber.progressStep).isEqualTo(log.getLastStep());
    assertThat(subscriber.client.isCurrent()).isFalse();
  }

  @Test
  void isCurrentIfEachPollDeliversAllOfALargeBatch() {
    FeedClient client = openWaitingClient(OPERATOR, new RecordingSubscriber());
    log.addRandomBlocks(1);
    applyLog();
    client.subscribe(1, ALL);
    pollUntilComplete(client, 1);

    for (int count = 0; count < 10; count++) {
      for (long lastStep = log.getLastStep() + 400; log.getLastStep() < lastStep; ) {
        log.addRandomBlocks(1);
      }
      applyLog();
      runCycles(TIMEOUT_CYCLES / 4);
      client.poll(0);
    }

    if (client.getCompleteStep() < log.getLastStep()) {
      throw new IllegalStateException("one poll did not deliver a whole batch");
    }
    assertThat(client.isCurrent()).isTrue();
  }

  @Test
  void isCurrentAgainAfterAPauseAlthoughNoPollIsEmpty() {
    log.addRandomBlocks(1);
    applyLog();
    FeedClient client = openWaitingClient(OPERATOR, new RecordingSubscriber());
    client.subscribe(1, ALL);
    pollUntilComplete(client, 1);
    runCycles(2 * TIMEOUT_CYCLES);

    for (int count = 0; count < 5; count++) {
      assertThat(client.poll(Long.MAX_VALUE)).isPositive();
    }

    assertThat(client.isCurrent()).isTrue();
  }

  @Test
  void isNotCurrentOnAReplicaWhoseVoterHasNotRunSinceItsLastHeartbeat() {
    log.addRandomBlocks(1);
    applyLog();
    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    runUntil(subscriber.client::isCurrent);

    replicas.forEach(replica -> replica.isHeartbeatExpired = true);
    runCycles(TIMEOUT_CYCLES / 2);

    assertThat(subscriber.client.isCurrent()).isFalse();
  }

  @Test
  void countsFailuresWhileOnlyAPartitionedReplicaIsReachable() {
    log.addRandomBlocks(1);
    applyLog();
    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    runUntilComplete(subscriber);
    replicas.stream().skip(1).forEach(ScriptedReplica::stop);
    replicas.getFirst().hasSequencer = false;
    runUntil(() -> subscriber.client.getFailureCount() > 2 * replicas.size());
    assertThat(subscriber.client.isCurrent()).isFalse();
  }

  @Test
  void deliversAStepThatExceedsTheRingToSubscribersOfDifferentPaces() {
    log.addRandomBlocks(1);
    applyLog();
    List<RecordingSubscriber> subscribers = new ArrayList<>();
    for (int lane = 0; lane < 3; lane++) {
      subscribers.add(subscribe(Principal.ofLane(lane), 1, ALL));
      runUntilComplete(subscribers.getLast());
    }
    log.addSweep(5000);
    long sweepStep = log.getLastStep();
    log.addSweep(5000);
    finalizeLog();
    for (int index = 0; index < 9; index++) {
      subscribers.add(subscribe(Principal.ofLane(index % 3), sweepStep, ALL));
      subscribers.get(index).isPaused = true;
      runCycles(10 + 7 * index);
      subscribers.get(index).isPaused = false;
    }

    for (int index = 0; index < subscribers.size(); index++) {
      runUntilComplete(subscribers.get(index));
      assertThat(subscribers.get(index).rows)
          .isEqualTo(log.getLaneRows(index % 3, index < 3 ? 1 : sweepStep, false));
      assertThat(subscribers.get(index).client.getLastFailure()).isEmpty();
    }
  }

  @Test
  void leavesAReplicaThatDeliversSlowly() {
    log.addRandomBlocks(600);
    applyLog();
    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    runUntil(() -> subscriber.progressStep > 0);
    for (int count = 0; count < 15 && subscriber.progressStep < log.getLastStep(); count++) {
      replicas.getFirst().isReplayBlocked = true;
      runCycles(TIMEOUT_CYCLES);
      replicas.getFirst().isReplayBlocked = false;
      runCycles(1);
    }
    assertThat(subscriber.client.getLastFailure())
        .isEqualTo("replica0: the records arrive too slowly");
    assertThat(subscriber.rows).isEqualTo(log.rows);
  }

  /** The directory can be of an earlier restore of the same backup. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartedReplicaAnnouncesAnIncarnationWithoutStepsOnlyAfterItsSequencer(boolean isPruned) {
    ScriptedReplica replica = replicas.getFirst();
    log.addRestingOrders(1, 2);
    applyLog();
    EpochHistory restoredHistory = replica.directory.getLog().getEpochHistory();
    log.startIncarnation();
    log.startEpoch();
    applyLog();
    replica.directory.getLog().sealTail();
    if (isPruned) {
      Applier applier = replica.feed.getApplier();
      applier.requestSnapshot();
      runUntil(() -> applier.getSnapshotPosition().blockIndex() == log.blocks.size());
      assertThat(replica.directory.archiveSegments(Long.MAX_VALUE)).isPositive();
    }
    replica.stop();
    replica.start();

    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    runUntil(() -> !subscriber.history.entries().isEmpty());
    assertThat(subscriber.history).isEqualTo(restoredHistory);
    assertThatThrownBy(() -> replica.directory.getLog().truncate(log.blocks.size() - 1))
        .hasMessageContaining("is final");

    finalizeLog();
    runUntil(() -> subscriber.history.equals(replica.directory.getLog().getEpochHistory()));
    log.addRestingOrders(1, 2);
    finalizeLog();
    runUntilComplete(subscriber);
    assertThat(subscriber.rows).isEqualTo(log.getRows(1));
  }

  @Test
  void announcesAnEpochBeforeItsFirstRecord() {
    FeedClient client =
        openClient(
            OPERATOR,
            new FeedListener() {
              private int lastEpoch;

              @Override
              public void onFinality(long step, EpochHistory history) {
                lastEpoch = history.getLastEpoch();
              }

              @Override
              public void onStep(FeedStep step) {
                assertThat(step.getEpoch()).isLessThanOrEqualTo(lastEpoch);
              }
            });
    // FINALITY is then at most every tenth duty cycle.
    ScriptedReplica replica = replicas.getFirst();
    replica.stop();
    replica.settings =
        new FeedSettings(2000, 60_000_000_000L, 100_000, 256, 3, 256, 1, 20_000_000, 99_000_000);
    replica.start();
    client.subscribe(1, ALL);
    for (int count = 0; count < 10; count++) {
      log.startEpoch();
      log.addRestingOrders(1, 2);
      finalizeLog();
      runUntil(() -> client.poll(0) >= 0 && client.getCompleteStep() == log.getLastStep());
    }
  }

  @Test
  void showsTheTagOfARejectionOnlyToItsLaneAndOnRequest() {
    long tag = RejectionTag.computeTag(1, 0, 7, 0);
    log.addStep(0, OrderType.MALFORMED, 0, tag, 0, ResultCode.RATE_LIMIT, 0);
    log.sealBlock();
    applyLog();
    assertThat(readTags(Principal.ofLane(1), OWN_LANE_AND_REJECTIONS)).containsExactly(tag);
    assertThat(readTags(Principal.ofLane(1), OWN_LANE)).isEmpty();
    assertThat(readTags(Principal.ofLane(0), OWN_LANE_AND_REJECTIONS)).isEmpty();
    assertThat(readTags(Principal.ofFirm(1), OWN_LANE_AND_REJECTIONS)).isEmpty();
    assertThat(readTags(OPERATOR, ALL)).containsExactly(0L);
  }

  @Test
  void showsARejectionOfANetworkLaneToAGatewayButNotToItsFirm() {
    long tag = RejectionTag.computeNetworkTag(1, 1, 7, 0);
    for (long loggedTag : new long[] {tag, RejectionTag.computeTag(1, 1, 7, 0)}) {
      log.addStep(0, OrderType.MALFORMED, 0, loggedTag, 0, ResultCode.RATE_LIMIT, 0);
    }
    log.sealBlock();
    applyLog();
    assertThat(readTags(Principal.ofGateway(0), OWN_LANE_AND_REJECTIONS)).containsExactly(tag);
    assertThat(readTags(Principal.ofGateway(0), OWN_LANE)).isEmpty();
    assertThat(readTags(Principal.ofFirm(1), OWN_LANE_AND_REJECTIONS)).isEmpty();
  }

  private List<Long> readTags(Principal self, FeedFilter filter) {
    List<Long> tags = new ArrayList<>();
    FeedClient client =
        openClient(
            self,
            new FeedListener() {
              @Override
              public void onStep(FeedStep step) {
                assertThat(step.getClientOrderId()).isZero();
                tags.add(step.getRejectionTag());
              }
            });
    client.subscribe(1, filter);
    pollUntilComplete(client, 10);
    return tags;
  }

  private void pollUntilComplete(FeedClient client, int intervalCycles) {
    for (int count = 0; count < 25 && client.getCompleteStep() < log.getLastStep(); count++) {
      runCycles(intervalCycles);
      client.poll(0);
    }
    assertThat(client.getCompleteStep()).isEqualTo(log.getLastStep());
  }
}
