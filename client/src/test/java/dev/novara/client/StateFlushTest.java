package dev.novara.client;

import static dev.novara.client.RequestType.LIMIT;
import static dev.novara.client.RequestType.MARKET;
import static dev.novara.client.Side.BUY;
import static dev.novara.client.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.recovery.StateFlusher;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The disk under the state file of lane 0 ends a flush only when the test says so. */
final class StateFlushTest extends MakerTakerFixture {
  private final CallbackChecker checker = new CallbackChecker(venue.log, 0);
  private CompletableFuture<Void> flush = StateFlusher.NO_FLUSH;
  private final LaneClient client =
      new LaneClient(
          venue.createMemory(0, 0, venue.allocateState(createOptions())),
          venue.clock,
          checker,
          createOptions(),
          null,
          new StateFlusher(() -> flush));

  @Test
  void onlyTheEventsOfANewEpochAndTheOutcomesBehindThemWaitForTheFlush() {
    startEpochWithSlowFlush();
    client.offer(request.setOrder(0, 1, LIMIT, SELL, 100, 5));
    pollClient(3);
    assertThat(checker.lines).containsExactly("ACCEPTED 1", "FINAL 1");

    send(taker, request.setOrder(1, 1, MARKET, BUY, 0, 3));
    client.offer(request.setOrder(0, 2, LIMIT, SELL, 101, 5));
    pollClient(BOUND_TICKS + 2);
    assertThat(checker.lines).endsWith("FINAL 1", "ACCEPTED 2", "DELAYED 2");

    flush.complete(null);
    pollClient(1);
    assertThat(checker.lines)
        .endsWith("MAKER_FILL 1 SELL 3@100", "FINAL MAKER_FILL 1 SELL 3@100", "FINAL 2");
  }

  @Test
  void eachPollThrowsAfterAFailedFlush() {
    startEpochWithSlowFlush();
    var failure = new IllegalStateException("the flush failed");
    flush.completeExceptionally(failure);
    assertThatThrownBy(() -> pollClient(BOUND_TICKS)).isSameAs(failure);
    assertThatThrownBy(client::poll).isSameAs(failure);
  }

  @Test
  void waitForFlushPublishesHeartbeatsUntilTheFlushHasEnded() {
    flush = new CompletableFuture<>();
    var heartbeatCount = new AtomicInteger();
    Runnable heartbeat =
        () -> {
          if (heartbeatCount.incrementAndGet() == 3) {
            flush.complete(null);
          }
        };
    new StateFlusher(() -> flush).waitForFlush(1, heartbeat, 1000);
    assertThat(heartbeatCount).hasValue(3);
  }

  private void startEpochWithSlowFlush() {
    flush = new CompletableFuture<>();
    venue.failOver(0, 1, 0);
    pollClient(BOUND_TICKS / 5);
    runTicks(1, taker);
  }

  private void pollClient(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      venue.tick();
      venue.finalizeAll();
      client.poll();
    }
  }
}
