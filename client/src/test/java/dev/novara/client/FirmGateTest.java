package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.client.LaneFixture.Answer;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.DecisionWord;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits that depend on time, on a manual clock in which each duty cycle takes 300 ns. */
class FirmGateTest {
  private static final int CYCLE_NANOS = 300;
  private static final VenueSettings VENUE = new VenueSettings(2, 64, 10_000);

  private final OrderBook book = new OrderBook(VENUE);
  private final LaneFixture lanes =
      new LaneFixture(
          SharedMemory.DIRECT, new LaneSettings(VENUE, 1, LaneFixture.BOUND_NANOS, 10_000_000));
  private final LaneFixture.Sequencer sequencer = lanes.new Sequencer(0, book, 4096);
  private final LaneFixture.Client client = lanes.new Client(0, -1);
  private final LaneFixture.Client otherClient = lanes.new Client(1, -1);

  @AfterEach
  void closeBook() {
    book.close();
  }

  @Test
  void rateLimitRejectsOnlyTheFirmsOrdersAndRefillsWithTime() {
    activateWithRate(5);

    assertThat(sendOrders(client, 7))
        .containsExactly(1, 1, 1, 1, 1, ResultCode.RATE_LIMIT, ResultCode.RATE_LIMIT);
    assertThat(sendOrders(otherClient, 7)).containsOnly(ResultCode.ACCEPTED);
    client.send(OrderType.CANCEL, 0, 0, 0, 0);
    runCycle();
    assertThat(client.poll().getLast().code()).isEqualTo(ResultCode.UNKNOWN_ORDER);

    lanes.clock.advance(410_000_000);
    runCycle();
    assertThat(sendOrders(client, 3)).containsExactly(1, 1, ResultCode.RATE_LIMIT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2_000_000_000})
  void neitherDryRunsNorLostRoundsChangeTheBurstOfARate(int idleNanos) {
    activateWithRate(5);
    for (int cycle = 0; cycle < 10_000; cycle++) {
      runCycle();
    }
    lanes.clock.advance(2_000_000_000);
    runCycle();
    client.sendOrders(3);
    // A decision that the sequencer has not seen makes its round lose.
    long word = lanes.control.readDecision();
    lanes.control.exchangeDecision(word, DecisionWord.replaceCutoff(word, lanes.clock.nanoTime()));
    runCycle();
    lanes.expireBound();
    runCycle();
    assertThat(client.poll()).hasSize(3).allMatch(Answer::isBusy);
    lanes.clock.advance(idleNanos);
    // The guard outlives the pause. Its first attempt only learns the last word.
    lanes.guard.doWork();
    lanes.guard.doWork();
    runCycle();

    assertThat(sendOrders(client, 6)).containsExactly(1, 1, 1, 1, 1, ResultCode.RATE_LIMIT);
  }

  @Test
  void aCancelWithId1TakesNoToken() {
    activateWithRate(5);
    for (int count = 0; count < 3; count++) {
      long lastOrderId = client.lastOrderId;
      client.lastOrderId = 0;
      client.send(OrderType.CANCEL, 0, 0, 0, 0);
      runCycle();
      assertThat(client.poll().getLast().isBusy()).isFalse();
      client.lastOrderId = lastOrderId + 1;
      assertThat(sendOrders(client, 1)).containsExactly(ResultCode.ACCEPTED);
    }

    assertThat(sendOrders(client, 3)).containsExactly(1, 1, ResultCode.RATE_LIMIT);
  }

  @Test
  void venueStepsOfAnotherFirmUseNoneOfAFirmsRate() {
    activateWithRate(2000);

    for (int count = 0; count < 2000; count++) {
      assertThat(sendOrders(client, 1)).containsExactly(ResultCode.ACCEPTED);
      requestRate(1, 100 + count);
    }
    // The 2,000 orders took 1.2 ms, in which the bucket has gained two tokens.
    assertThat(sendOrders(client, 5)).endsWith(ResultCode.RATE_LIMIT, ResultCode.RATE_LIMIT);
  }

  @Test
  void repeatedLongOrdersOfOneFirmCostTheOthersUnderFivePercent() {
    client.lastOrderId = restOrders(0, 5_000);
    sequencer.engine.activate(1);

    for (int cycle = 0; cycle < 300_000; cycle++) {
      if (cycle % 10 == 0) {
        client.send(OrderType.FOK, OrderFlags.SELF_TRADE_PREVENTION, 200, 1, 0);
        otherClient.sendOrders(1);
      }
      runCycle();
      client.poll();
      otherClient.poll();
    }

    assertThat(client.answers)
        .filteredOn(answer -> answer.code() == ResultCode.PENDING)
        .hasSizeGreaterThan(10);
    assertThat(otherClient.answers.stream().filter(Answer::isBusy).count()).isLessThan(30_000 / 20);
    assertThat(otherClient.answers).hasSizeGreaterThan(29_900);
  }

  @Test
  void shortMassCancelMakesNoRequestOfAnotherFirmBusy() {
    assertMassCancelMakesNoOtherRequestBusy(17);
  }

  @Test
  @ExpectedToFail(
      value = "a later step must wait until the long order has ended",
      failure = "this element did: Answer.clientOrderId=1, type=2, code=0,")
  void longMassCancelMakesNoRequestOfAnotherFirmBusy() {
    assertMassCancelMakesNoOtherRequestBusy(10_000);
  }

  private void assertMassCancelMakesNoOtherRequestBusy(int orderCount) {
    client.lastOrderId = restOrders(0, orderCount);
    sequencer.engine.activate(1);
    runCycle();
    client.send(OrderType.MASS_CANCEL, 0, 0, 0, 0);
    runCycle();
    otherClient.sendOrders(1);
    while (otherClient.poll().isEmpty()) {
      runCycle();
    }

    assertThat(otherClient.answers).noneMatch(Answer::isBusy);
  }

  @Test
  void stallDuringALongOrderAddsNoPenalty() {
    client.lastOrderId = restOrders(0, 17);
    sequencer.engine.activate(1);
    runCycle();
    client.send(OrderType.MASS_CANCEL, 0, 0, 0, 0);
    runCycle();
    assertThat(book.isPending()).isTrue();
    lanes.clock.advance(8_000_000);
    runCycle();
    runCycle();

    assertThat(sendOrders(client, 1)).containsExactly(ResultCode.ACCEPTED);
  }

  @Test
  void longOrdersOfManyFirmsTogetherCostTheOthersUnderFivePercent() {
    int orderCount = 100;
    for (int firm = 0; firm < VENUE.firmCount(); firm += 2) {
      restOrders(firm, orderCount);
    }
    sequencer.engine.activate(1);

    for (int cycle = 0; cycle < 1_000_000; cycle++) {
      if (cycle % 10 == 0) {
        int firm = cycle / 5 % VENUE.firmCount();
        client.channel.stage(
            lanes.clock.nanoTime(),
            StepBatch.packHeader(firm, OrderType.FOK, OrderFlags.SELF_TRADE_PREVENTION),
            orderCount + 1 + cycle,
            0,
            StepBatch.packPriceQuantity(200, 31 * orderCount + 1),
            0);
        client.channel.publish();
        otherClient.sendOrders(1);
      }
      runCycle();
      client.poll();
      otherClient.poll();
    }

    assertThat(client.answers)
        .filteredOn(answer -> answer.code() == ResultCode.PENDING)
        .hasSizeGreaterThan(64);
    assertThat(otherClient.answers.stream().filter(Answer::isBusy).count()).isLessThan(5_000);
    assertThat(otherClient.answers).hasSizeGreaterThan(99_900);
  }

  private void activateWithRate(int requestsPerSecond) {
    sequencer.engine.activate(1);
    requestRate(0, requestsPerSecond);
  }

  private void requestRate(int firm, int requestsPerSecond) {
    sequencer.engine.requestVenueStep(
        StepBatch.packHeader(firm, OrderType.CONTROL, 0),
        0,
        requestsPerSecond,
        StepBatch.packPriceQuantity(
            ControlKind.SET_FIRM_LIMIT.getCode(), VenueLimit.MAX_REQUEST_RATE.getCode()));
    runCycle();
  }

  /** Returns the last id. */
  private int restOrders(int firm, int orderCount) {
    for (int id = 1; id <= orderCount; id++) {
      book.apply(
          StepBatch.packHeader(firm, OrderType.LIMIT, OrderFlags.SELL),
          id,
          0,
          StepBatch.packPriceQuantity(200, 1));
      book.commit();
    }
    return orderCount;
  }

  private List<Integer> sendOrders(LaneFixture.Client sender, int count) {
    sender.poll().clear();
    for (int index = 0; index < count; index++) {
      sender.sendOrders(1);
      runCycle();
    }
    return sender.poll().stream().map(Answer::code).toList();
  }

  private void runCycle() {
    sequencer.engine.doWork();
    sequencer.drainOrderIds();
    lanes.guard.doWork();
    lanes.clock.advance(CYCLE_NANOS);
  }
}
