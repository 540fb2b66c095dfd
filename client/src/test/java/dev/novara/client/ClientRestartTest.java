package dev.novara.client;

import static dev.novara.client.RequestType.LIMIT;
import static dev.novara.client.RequestType.MARKET;
import static dev.novara.client.ScriptedVenue.REQUEST_CAPACITY;
import static dev.novara.client.Side.BUY;
import static dev.novara.client.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** A client that crashes or moves to another host continues from its state. */
final class ClientRestartTest extends MakerTakerFixture {
  @Test
  void resolvesUnansweredRequestsAfterAMove() {
    maker.offer(request.setOrder(0, 1, LIMIT, SELL, 100, 5));
    runTicks(2);
    send(taker, request.setOrder(1, 1, MARKET, BUY, 0, 3));
    maker.offer(createOrder(2, SELL));
    runTicks(2);
    venue.setHostRunning(0, false);
    maker.offer(createOrder(3, SELL));
    venue.failOver(1, 0, 2);
    venue.publishFinality();
    runTicks(12);

    maker.restart(1);
    assertThat(maker.getClient().getConnectionState()).isEqualTo(ConnectionState.RECOVERING);
    for (int round = 0; round < 10; round++) {
      finalizeAndPoll(maker);
    }
    assertThat(maker.takeLines())
        .containsSubsequence(
            "ACCEPTED 1", "MAKER_FILL 1 SELL 3@100", "FINAL 1", "BUSY 2", "BUSY 3");
    send(maker, createOrder(4, SELL));
    finalizeAndPoll(maker);
    maker.verifyAgainstLog();
  }

  @Test
  void resolvesUnansweredRequestsAfterAnotherClientOverwroteTheirSlots() {
    maker.offer(createOrder(1, SELL));
    runTicks(2);
    var other = new RecordedClient(venue, 0, createOptions());
    for (int id = 1; id <= 2 * REQUEST_CAPACITY; id++) {
      send(other, request.setCancel(2, id, 1));
    }
    maker.restart(0);
    for (int round = 0; round < 10; round++) {
      finalizeAndPoll(maker);
    }
    send(maker, createOrder(2, SELL));
    assertThat(maker.takeLines()).containsExactly("ACCEPTED 1", "FINAL 1", "ACCEPTED 2");
  }

  @Test
  void resolvesARejectionThatTheLogHoldsWithoutItsFirmAfterAMove() {
    maker.offer(createOrder(-1, SELL));
    runTicks(2);
    venue.setHostRunning(0, false);
    maker.offer(createOrder(-2, SELL));
    venue.failOver(1, 0, 1);
    venue.publishFinality();
    runTicks(12);

    maker.restart(1);
    for (int round = 0; round < 10; round++) {
      finalizeAndPoll(maker);
    }
    assertThat(maker.takeLines()).containsExactly("REJECTED -1", "FINAL -1", "BUSY -2");
  }

  @Test
  void refusesAMoveWithUnansweredRequestsAndNoFeed() {
    taker.offer(request.setOrder(1, 1, MARKET, BUY, 0, 3));
    assertThatThrownBy(() -> taker.restart(1)).hasMessageContaining("1 unanswered requests");
  }

  @Test
  void repeatsAnEventThatCrashedItsCallbackAndThenRevokesIt() {
    send(maker, request.setOrder(0, 1, LIMIT, SELL, 100, 5));
    send(taker, request.setOrder(1, 1, MARKET, BUY, 0, 3));
    maker.checker.scheduleCrash(0);
    runTicks(1, maker);
    venue.failOver(0, 1, 1);
    finalizeAndPoll(maker);
    assertThat(maker.takeLines())
        .containsExactly(
            "ACCEPTED 1",
            "MAKER_FILL 1 SELL 3@100",
            "MAKER_FILL 1 SELL 3@100",
            "REVOKED MAKER_FILL 1 SELL 3@100",
            "FINAL 1");
  }

  @Test
  void repeatsAResponseThatCrashedItsCallbackAndThenRevokesItOnAnotherHost() {
    maker.checker.scheduleCrash(0);
    maker.offer(createOrder(1, SELL));
    runTicks(2);
    runTicks(1, maker);
    venue.failOver(1, 0, 0);
    maker.restart(1);
    finalizeAndPoll(maker);
    assertThat(maker.takeLines()).containsExactly("ACCEPTED 1", "ACCEPTED 1", "REVOKED 1");
  }

  @Test
  void reportsNoDelayAfterAnOutcomeWhosePollCrashed() {
    tradeOnce();
    taker.takeLines();
    taker.checker.scheduleCrash(1);
    venue.setHostRunning(1, false);
    venue.finalizeAll();
    runTicks(2);
    assertThatThrownBy(taker.getClient()::poll).isInstanceOf(CallbackChecker.SimulatedCrash.class);
    assertThat(taker.takeLines()).hasSize(2).endsWith("FINAL 1");

    // The other host has not learned the outcome, and the bound has passed.
    venue.clock.advance(1_000_000_000);
    taker.checker.abandonPoll();
    taker.restart(1);
    runTicks(2 * BOUND_TICKS, taker);
    assertThat(taker.takeLines()).noneMatch(line -> line.startsWith("DELAYED"));
  }

  @Test
  void repeatsAnOutcomeWhosePollCrashedAlthoughTheNewHostDoesNotKnowIt() {
    send(maker, createOrder(1, SELL));
    maker.checker.scheduleCrash(0);
    venue.setHostRunning(1, false);
    venue.finalizeAll();
    assertThatThrownBy(maker.getClient()::poll).isInstanceOf(CallbackChecker.SimulatedCrash.class);
    maker.checker.abandonPoll();
    maker.takeLines();
    makerFeed.setReachable(false);
    maker.restart(1);
    runTicks(1, maker);
    assertThat(maker.takeLines()).containsExactly("FINAL 1");
  }

  @Test
  void doesNotTakeAnotherProgramsResultWithTheSameIdForItsOwn() {
    venue.runWithoutTailStore(0, () -> maker.offer(createOrder(1, SELL)));
    send(new RecordedClient(venue, 0, createOptions()), createOrder(1, BUY));
    maker.restart(0);
    for (int round = 0; round < 10; round++) {
      finalizeAndPoll(maker);
    }
    assertThat(maker.takeLines()).containsExactly("BUSY 1");
  }

  @Test
  void answersBusyWithoutAFeedAfterTwoRestartsInAnInterruptedPublication() {
    venue.runWithoutTailStore(1, () -> taker.offer(request.setOrder(1, 1, LIMIT, SELL, 100, 5)));
    taker.restart(0);
    taker.restart(0);
    runTicks(2, taker);
    assertThat(taker.takeLines()).containsExactly("BUSY 1");
  }

  @Test
  void answersBusyForARequestWhosePublicationWasInterrupted() {
    venue.runWithoutTailStore(0, () -> maker.offer(createOrder(1, SELL)));
    maker.restart(0);
    send(maker, createOrder(2, SELL));
    finalizeAndPoll(maker);
    assertThat(maker.takeLines()).containsExactly("BUSY 1", "ACCEPTED 2", "FINAL 2");
    maker.verifyAgainstLog();
  }
}
