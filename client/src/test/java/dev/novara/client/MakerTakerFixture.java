package dev.novara.client;

import static dev.novara.client.RequestType.LIMIT;
import static dev.novara.client.RequestType.MARKET;
import static dev.novara.client.ScriptedVenue.FINALITY_BOUND_NANOS;
import static dev.novara.client.ScriptedVenue.TICK_NANOS;
import static dev.novara.client.Side.BUY;
import static dev.novara.client.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;

/** The maker is firm 0 on lane 0, and the taker firm 1 on lane 1. */
abstract class MakerTakerFixture {
  static final int BOUND_TICKS = FINALITY_BOUND_NANOS / TICK_NANOS;

  final ScriptedVenue venue = new ScriptedVenue(64);
  final ScriptedFeed makerFeed = new ScriptedFeed(venue, 0, () -> 7);
  final OrderRequest request = new OrderRequest();
  RecordedClient maker = new RecordedClient(venue, 0, createOptions().setFeed(makerFeed));
  final RecordedClient taker = new RecordedClient(venue, 1, createOptions());

  @AfterEach
  void closeVenue() {
    venue.close();
  }

  static LaneClientOptions createOptions() {
    return new LaneClientOptions().setOpenCapacity(256);
  }

  OrderRequest createOrder(long id, Side side) {
    return request.setOrder(0, id, LIMIT, side, 100, 1);
  }

  void tradeOnce() {
    send(maker, request.setOrder(0, 1, LIMIT, SELL, 100, 5));
    send(taker, request.setOrder(1, 1, MARKET, BUY, 0, 3));
    runTicks(1, maker);
  }

  void send(RecordedClient client, OrderRequest order) {
    assertThat(client.offer(order)).isEqualTo(OfferResult.ENQUEUED);
    runTicks(2, client);
  }

  void finalizeAndPoll(RecordedClient... clients) {
    venue.finalizeAll();
    runTicks(3, clients);
  }

  void runTicks(int tickCount, RecordedClient... clients) {
    for (int tick = 0; tick < tickCount; tick++) {
      venue.tick();
      for (RecordedClient client : clients) {
        client.poll(LaneClient.DEFAULT_POLL_LIMIT);
      }
    }
  }
}
