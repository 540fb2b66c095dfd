package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.EventBatch;
import dev.novara.replica.feed.GeneratedLog.EventRow;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

class MarketCountersTest extends FeedFixture {
  @Test
  void tradesCountOnceAlsoAfterARestart() {
    ScriptedReplica replica = replicas.getFirst();
    log.addRandomBlocks(20);
    log.addSweep(40);
    applyLog();
    assertTradesAfter(0, replica);

    long storedStep = log.getLastStep();
    replica.stop();
    replica.start();
    log.addSweep(40);
    applyLog();
    assertTradesAfter(storedStep, replica);
  }

  @Test
  void tradesCountInBlocksThatAreTooOldForRecords() {
    ScriptedReplica replica = replicas.getFirst();
    log.addSweep(40);
    log.addRestingOrders(1, 2 * replica.settings.liveRingCapacity());
    applyLog();
    assertTradesAfter(0, replica);
  }

  @Test
  void depthFollowsTheFinalBook() {
    ScriptedReplica replica = replicas.getFirst();
    log.addRestingOrders(1, 7);
    applyLogAndWaitOneSecond();
    assertThat(replica.getCounter("resting_orders")).isEqualTo(7);
    assertThat(replica.getCounter("best_price_ticks{side=\"sell\"}")).isEqualTo(500);
    assertThat(replica.getCounter("best_quantity{side=\"sell\"}")).isEqualTo(7);
    assertThat(replica.getCounter("depth_quantity{side=\"sell\"}")).isEqualTo(7);
    assertThat(replica.getCounter("depth_quantity{side=\"buy\"}")).isZero();

    log.addSweep(1);
    applyLogAndWaitOneSecond();
    assertThat(replica.getCounter("resting_orders")).isZero();
    assertThat(replica.getCounter("best_price_ticks{side=\"sell\"}")).isZero();
  }

  private void applyLogAndWaitOneSecond() {
    applyLog();
    clock.advance(Duration.ofSeconds(1).toNanos());
    runCycles(1);
  }

  private void assertTradesAfter(long step, ScriptedReplica replica) {
    LongSummaryStatistics expected =
        log.rows.stream()
            .filter(row -> row.step() > step)
            .filter(row -> row instanceof EventRow event && event.kind() == EventBatch.TRADE)
            .mapToLong(row -> ((EventRow) row).quantity())
            .summaryStatistics();
    assertThat(replica.getCounter("trades_total")).isPositive().isEqualTo(expected.getCount());
    assertThat(replica.getCounter("traded_quantity_total")).isEqualTo(expected.getSum());
  }
}
