package dev.novara.gateway.log;

import static dev.novara.gateway.FixMessages.getValue;
import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.feed.FeedClient;
import dev.novara.gateway.FixClient;
import dev.novara.gateway.GatewayCluster;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the work behind the delay that {@code gateway/interop/isolation} measures. */
final class LongStepTest {
  /** Their cancels fill several messages of the feed. */
  private static final int ORDER_COUNT = 5000;

  private static final int BATCH_SIZE = 50;

  @Test
  @ExpectedToFail(
      value = "the firms of a lane share one feed, which passes a step whole before the next",
      failure = "to be less than: 5000L")
  void aFirmsResultDoesNotWaitForAllCancelsOfASuspendedFirm() throws Exception {
    try (var venue = new GatewayCluster();
        var suspended = venue.createClient(1).logOn("");
        var bystander = venue.createClient(4).logOn("")) {
      for (int batch = 0, restingCount = 0; restingCount < ORDER_COUNT; batch++) {
        restingCount += enterOrders(suspended, batch);
      }
      venue.runCommand("firm", "suspend", "--firm", suspended.firm);
      waitUntil(() -> enterOrders(bystander, System.nanoTime()) > 0);

      assertThat(countEventsBeforeResult(venue, bystander.firm)).isLessThan(ORDER_COUNT);
    }
  }

  /** Sends one batch of orders, and returns how many of them rest. */
  private static int enterOrders(FixClient client, long batch) throws Exception {
    client.sendTogether(
        IntStream.range(0, BATCH_SIZE)
            .mapToObj(index -> "35=D 11=%d-%d 54=2 44=100 38=1".formatted(batch, index))
            .toArray(String[]::new));
    int restingCount = 0;
    for (int index = 0; index < BATCH_SIZE; index++) {
      restingCount += getValue(client.receive(), 150).equals("0") ? 1 : 0;
    }
    return restingCount;
  }

  /** Reads the feed as a session thread does, until it has the first step of {@code firm}. */
  private static long countEventsBeforeResult(GatewayCluster venue, int firm) {
    var lane = Principal.ofLane(venue.config.venue().getLane(firm));
    var credentials = KeyDirectory.open(venue.config.keyDirectory()).loadCredentials(lane);
    var eventCount = new AtomicLong();
    var reader =
        new FinalStepReader(IntStream.of(1, firm)) {
          @Override
          public void onEvent(FeedEvent event) {
            eventCount.incrementAndGet();
            super.onEvent(event);
          }
        };
    try (var feed = FeedClient.create(credentials, venue.config.getFeedAddresses(), reader)) {
      feed.subscribe(1, FeedFilter.OWN_LANE);
      waitUntil(
          () -> {
            feed.poll(0);
            for (var entry = reader.pollEntry(Long.MAX_VALUE);
                entry != null;
                entry = reader.pollEntry(Long.MAX_VALUE)) {
              if (entry.firm() == firm && entry.finalStep().result != null) {
                return true;
              }
            }
            return false;
          });
    }
    return eventCount.get();
  }
}
