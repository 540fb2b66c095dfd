package dev.novara.replica.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.EpochHistory.Entry;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber that knows step 90 of two epochs subscribes again, and gets another history. */
final class FeedDivergenceTest {
  private static final Entry FIRST_EPOCH = new Entry(1, 1, 1, 11);
  private static final Entry SECOND_EPOCH = new Entry(2, 51, 9, 22);
  private static final long RESTORED_INCARNATION = 1L << Integer.SIZE | 33;

  private final ScriptedNetwork network = new ScriptedNetwork(Principal.ofReplica(0));
  private final FeedClient client =
      new FeedClient(
          network,
          () -> 0,
          List.of(InetSocketAddress.createUnresolved("replica0", 1)),
          0,
          1000,
          new FeedListener() {});

  @BeforeEach
  void learnHistory() {
    serveHistory(90, FIRST_EPOCH, SECOND_EPOCH);
  }

  @Test
  void acceptsAReplicaThatIsBehindOrAhead() {
    serveHistory(20, FIRST_EPOCH);
    serveHistory(95, FIRST_EPOCH, SECOND_EPOCH, new Entry(3, 91, 20, 33));
    assertThat(client.isSubscribed()).isTrue();
  }

  @Test
  void refusesAnEpochThatDiffersOnlyInItsId() {
    assertDivergence(50, FIRST_EPOCH, new Entry(2, 51, 9, 23));
  }

  @Test
  void refusesAnEpochThatBeginsAtAFinalStep() {
    assertDivergence(89, FIRST_EPOCH, SECOND_EPOCH, new Entry(3, 90, 20, 33));
  }

  @Test
  void lastCommonStepOfAReaderThatIsBehindIsItsCompleteStep() {
    serveProgress(30);
    assertThatThrownBy(() -> serveAfterProgress(200, FIRST_EPOCH, SECOND_EPOCH, createRestore(81)))
        .hasMessageContaining("resume from step 31");
  }

  @Test
  void noticesARestoreOfStepsThatWereDeliveredAheadOfTheirFinalityAndCanResume() {
    serveProgress(100);
    assertThatThrownBy(() -> serveAfterProgress(200, FIRST_EPOCH, SECOND_EPOCH, createRestore(96)))
        .hasMessageContaining("resume from step 96");
    client.subscribe(96, FeedFilter.OWN_LANE);
    client.poll(0);
    serveAfterProgress(200, FIRST_EPOCH, SECOND_EPOCH, createRestore(96));
    assertThat(client.isSubscribed()).isTrue();
  }

  @Test
  void refusesAnEpochThatStartsWithinTheDeliveredSteps() {
    serveProgress(100);
    assertThatThrownBy(
            () -> serveAfterProgress(200, FIRST_EPOCH, SECOND_EPOCH, new Entry(3, 96, 20, 33)))
        .isInstanceOf(HistoryDivergedException.class);
  }

  /** The program has the steps up to 99 from an earlier client, before the restore. */
  @Test
  void noticesARestoreBeforeAStoredPosition() {
    client.subscribe(100, FeedFilter.OWN_LANE);
    assertThatThrownBy(() -> sendHistory(200, FIRST_EPOCH, SECOND_EPOCH, createRestore(96)))
        .isInstanceOf(HistoryDivergedException.class)
        .hasMessageContaining("resume from step 96");
    client.subscribe(96, FeedFilter.OWN_LANE);
    client.poll(0);
    sendHistory(200, FIRST_EPOCH, SECOND_EPOCH, createRestore(96));
    serveAfterProgress(200, FIRST_EPOCH, SECOND_EPOCH, createRestore(96));
    client.subscribe(150, FeedFilter.OWN_LANE);
    sendHistory(200, FIRST_EPOCH, SECOND_EPOCH, createRestore(96));
    assertThat(client.isSubscribed()).isTrue();
    assertThat(client.getIncarnation(95)).isZero();
    assertThat(client.getIncarnation(96)).isEqualTo(RESTORED_INCARNATION);
  }

  @ParameterizedTest
  @ValueSource(longs = {RESTORED_INCARNATION, FeedClient.ANY_INCARNATION})
  void acceptsAStoredPositionWithItsIncarnation(long incarnation) {
    client.subscribe(100, FeedFilter.OWN_LANE, incarnation);
    sendHistory(200, FIRST_EPOCH, SECOND_EPOCH, createRestore(96));
    assertThat(client.isSubscribed()).isTrue();
    assertThat(client.getIncarnation(99)).isEqualTo(RESTORED_INCARNATION);
  }

  @Test
  void refusesAStoredPositionOfAnotherRestoreOfTheSameBackup() {
    client.subscribe(100, FeedFilter.OWN_LANE, RESTORED_INCARNATION + 1);
    assertThat(client.getIncarnation(99)).isEqualTo(RESTORED_INCARNATION + 1);
    assertThatThrownBy(() -> sendHistory(200, FIRST_EPOCH, SECOND_EPOCH, createRestore(96)))
        .isInstanceOf(HistoryDivergedException.class)
        .hasMessageContaining("resume from step 1");
  }

  @Test
  void refusesAReplicaThatHasPassedAStoredPositionWithoutItsIncarnation() {
    client.subscribe(100, FeedFilter.OWN_LANE, RESTORED_INCARNATION);
    assertThatThrownBy(() -> sendHistory(200, FIRST_EPOCH, SECOND_EPOCH))
        .isInstanceOf(FeedException.class)
        .hasMessageContaining("lacks incarnation " + RESTORED_INCARNATION);
  }

  private static Entry createRestore(long firstStep) {
    return new Entry(Incarnations.getInitialPromise(1) + 1, firstStep, 20, 33);
  }

  private void serveProgress(long step) {
    client.subscribe(1, FeedFilter.OWN_LANE);
    addMessage(FeedMessages.RECORDS, FeedMessages.RECORDS_OFFSET, step);
    client.poll(0);
    assertThat(client.getCompleteStep()).isEqualTo(step);
  }

  private void serveAfterProgress(long finalStep, Entry... entries) {
    client.subscribe(client.getCompleteStep() + 1, FeedFilter.OWN_LANE);
    sendHistory(finalStep, entries);
  }

  private void assertDivergence(long expectedStep, Entry... entries) {
    assertThatThrownBy(() -> serveHistory(200, entries))
        .isInstanceOfSatisfying(
            HistoryDivergedException.class,
            exception -> assertThat(exception.getLastCommonStep()).isEqualTo(expectedStep));
    assertThat(client.isSubscribed()).isFalse();
  }

  private void serveHistory(long finalStep, Entry... entries) {
    client.subscribe(1, FeedFilter.FINALITY_ONLY);
    client.poll(0);
    sendHistory(finalStep, entries);
  }

  private void sendHistory(long finalStep, Entry... entries) {
    for (Entry entry : entries) {
      UnsafeBuffer message =
          addMessage(FeedMessages.EPOCH, FeedMessages.EPOCH_BYTES, entry.firstStep());
      message.putLong(FeedMessages.EPOCH_BLOCK_OFFSET, entry.firstBlockIndex(), LITTLE_ENDIAN);
      message.putInt(FeedMessages.EPOCH_NUMBER_OFFSET, entry.epoch(), LITTLE_ENDIAN);
      message.putInt(FeedMessages.EPOCH_ID_OFFSET, entry.id(), LITTLE_ENDIAN);
    }
    addMessage(FeedMessages.FINALITY, FeedMessages.FINALITY_BYTES, finalStep);
    while (!network.inbound.isEmpty()) {
      client.poll(0);
    }
  }

  private UnsafeBuffer addMessage(int type, int length, long step) {
    int requestId = FeedMessages.getRequestId(new UnsafeBuffer(network.outbound.getLast()), 0);
    var message = new UnsafeBuffer(new byte[length]);
    FeedMessages.putHeader(message, type, 1, requestId);
    message.putLong(FeedMessages.STEP_OFFSET, step, LITTLE_ENDIAN);
    network.inbound.add(message.byteArray());
    return message;
  }
}
