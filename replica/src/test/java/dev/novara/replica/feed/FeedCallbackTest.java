package dev.novara.replica.feed;

import static dev.novara.protocol.feed.FeedFilter.ALL;
import static dev.novara.protocol.feed.FeedFilter.OWN_LANE;
import static dev.novara.protocol.net.Principal.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.net.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Listeners that call their {@link FeedClient}. */
final class FeedCallbackTest extends FeedFixture implements FeedListener {
  private final List<Long> reportedSteps = new ArrayList<>();
  private LongConsumer progressAction = _ -> {};
  private LongConsumer finalityAction = _ -> {};

  @BeforeEach
  void createLog() {
    log.addRandomBlocks(3);
    applyLog();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leaveReplicaRepeatsNoRecord(boolean isOwnOnly) {
    RecordingSubscriber subscriber = subscribe(Principal.ofLane(1), 1, isOwnOnly ? OWN_LANE : ALL);
    int rowCount = log.getLaneRows(1, 1, isOwnOnly).size();
    subscriber.onRow =
        () -> {
          if (subscriber.rows.size() <= 30 || subscriber.rows.size() == rowCount) {
            subscriber.client.leaveReplica();
          }
        };

    runUntilComplete(subscriber);

    assertThat(subscriber.rows).isEqualTo(log.getLaneRows(1, 1, isOwnOnly));
  }

  @Test
  void leaveReplicaRepeatsNoFinality() {
    FeedClient client = openClient(OPERATOR, this);
    finalityAction =
        step -> {
          reportedSteps.add(step);
          if (reportedSteps.size() == 1) {
            client.leaveReplica();
          }
        };
    client.subscribe(1, ALL);

    pollUntilCurrent(client);

    assertThat(reportedSteps).containsExactly(log.getLastStep());
  }

  @Test
  void progressCallbackThatThrowsAfterLeaveReplicaIsRepeated() {
    FeedClient client = openClient(OPERATOR, this);
    progressAction =
        step -> {
          reportedSteps.add(step);
          if (reportedSteps.size() == 1) {
            client.leaveReplica();
            throw new IllegalStateException("call 1 fails");
          }
        };
    client.subscribe(log.getLastStep(), ALL);
    assertThatThrownBy(() -> pollUntilCurrent(client)).hasMessage("call 1 fails");

    pollUntilCurrent(client);

    assertThat(reportedSteps).containsExactly(log.getLastStep(), log.getLastStep());
  }

  @Test
  void completeStepIncludesTheEarlierStepsOfTheSameMessage() {
    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    subscriber.onRow =
        () ->
            assertThat(subscriber.client.getCompleteStep())
                .isEqualTo(subscriber.rows.getLast().step() - 1);
    runUntilComplete(subscriber);

    subscriber.client.subscribe(3, ALL);

    assertThat(subscriber.client.getCompleteStep()).isEqualTo(2);
  }

  @Test
  void nestedPollIsRefusedAndChangesNoRecord() {
    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    subscriber.onRow =
        () ->
            assertThatThrownBy(() -> subscriber.client.poll(0))
                .hasMessage("a callback must not call poll");

    runUntilComplete(subscriber);

    assertThat(subscriber.rows).isEqualTo(log.getRows(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void closeAndUnsubscribeEndTheCallbacks(boolean closesClient) {
    RecordingSubscriber subscriber = subscribe(OPERATOR, 1, ALL);
    subscriber.onRow = closesClient ? subscriber.client::close : subscriber.client::unsubscribe;

    runUntil(() -> !subscriber.client.isSubscribed());

    assertThat(subscriber.rows).hasSize(1);
    assertThat(subscriber.progressStep).isZero();
  }

  @Override
  public void onProgress(long step) {
    progressAction.accept(step);
  }

  @Override
  public void onFinality(long finalStep, EpochHistory history) {
    finalityAction.accept(finalStep);
  }

  private void pollUntilCurrent(FeedClient client) {
    runUntil(() -> client.poll(0) >= 0 && client.isCurrent());
  }
}
