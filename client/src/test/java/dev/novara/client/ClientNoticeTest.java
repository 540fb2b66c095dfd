package dev.novara.client;

import static dev.novara.client.RequestType.LIMIT;
import static dev.novara.client.RequestType.MARKET;
import static dev.novara.client.ScriptedVenue.FINALITY_BOUND_NANOS;
import static dev.novara.client.Side.BUY;
import static dev.novara.client.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** When fills and delay notices arrive, if the host fails or the lane is behind. */
final class ClientNoticeTest extends MakerTakerFixture {
  @Test
  void deliversFillsWhileARequestWaitsForAResponder() {
    send(maker, request.setOrder(0, 1, LIMIT, SELL, 100, 5));
    finalizeAndPoll(maker);
    venue.setHostRunning(0, false);
    assertThat(maker.offer(createOrder(2, SELL))).isEqualTo(OfferResult.ENQUEUED);
    fillOnOtherHost();
    runTicks(110 * BOUND_TICKS, maker);
    assertThat(maker.takeLines()).contains("FINAL MAKER_FILL 1 SELL 3@100");
    assertThat(maker.getClient().getUnansweredCount()).isOne();
  }

  @Test
  void deliversFillsFromTheFeedWhileTheSequencerIsCutOff() {
    send(maker, request.setOrder(0, 1, LIMIT, SELL, 100, 5));
    finalizeAndPoll(maker);
    venue.setHostRunning(0, false);
    fillOnOtherHost();
    for (int tick = 0; tick < 20 * BOUND_TICKS; tick++) {
      venue.publishCutOffHeartbeat(0);
      runTicks(1, maker);
    }
    assertThat(maker.getClient().getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
    assertThat(maker.takeLines()).contains("FINAL MAKER_FILL 1 SELL 3@100");
  }

  @Test
  void reportsTheDelayOfAFinalResultThatWaitsBehindItsEvents() {
    for (int id = 1; id <= 10; id++) {
      send(maker, createOrder(id, SELL));
    }
    finalizeAndPoll(maker);
    maker.offer(request.setMassCancel(0, 11));
    runTicks(3);
    venue.finalizeAll();
    maker.poll(1);
    maker.takeLines();
    venue.clock.advance(FINALITY_BOUND_NANOS);
    maker.poll(1);
    assertThat(maker.takeLines()).contains("DELAYED 11");
  }

  @Test
  void countsTheFinalityBoundFromPublishNow() {
    maker.getClient().stage(createOrder(1, SELL), venue.clock.nanoTime());
    runTicks(2 * BOUND_TICKS);
    maker.getClient().publishNow();
    runTicks(BOUND_TICKS, maker);
    assertThat(maker.takeLines()).containsExactly("ACCEPTED 1");
    runTicks(1, maker);
    assertThat(maker.takeLines()).containsExactly("DELAYED 1");
  }

  @Test
  void reportsADelayAfterAMoveToAHostWithALowerUptime() {
    long earlyNanos = venue.clock.nanoTime();
    venue.clock.advance(1_000_000_000);
    runTicks(20, maker);
    send(maker, createOrder(1, SELL));
    venue.clock.update(earlyNanos);
    maker.restart(1);
    venue.clock.advance(FINALITY_BOUND_NANOS + 1);
    maker.poll(1);
    assertThat(maker.takeLines()).containsExactly("ACCEPTED 1", "DELAYED 1");
  }

  private void fillOnOtherHost() {
    venue.failOver(1, 0, 1);
    venue.publishFinality();
    runTicks(12);
    taker.restart(1);
    send(taker, request.setOrder(1, 1, MARKET, BUY, 0, 3));
    venue.finalizeAll();
  }
}
