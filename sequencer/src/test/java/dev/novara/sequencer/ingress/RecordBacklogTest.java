package dev.novara.sequencer.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.block.GatewayRecords;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The encoder takes one gateway record every 100 us. */
class RecordBacklogTest extends RequestSchedulerFixture {
  private static final int RECORD_BYTES = 256;

  private final ByteQueue encoderQueue = new ByteQueue(RECORD_BYTES);
  private final RecordScheduler records = new RecordScheduler(encoderQueue, counters);
  private final UnsafeBuffer record =
      new UnsafeBuffer(new byte[RECORD_BYTES - GatewayRecords.HEADER_BYTES]);

  @Test
  void firmThatWritesMoreRecordsThanTheBlocksTakeStillTrades() {
    first.writesRecords = true;
    assertThat(countAppliedOrders(1)).isEqualTo(200);
    countAppliedOrders(2);

    assertThat(countAppliedOrders(2)).as("orders applied during the backlog").isPositive();
  }

  @Test
  void anOrderThatWaitsForRecordsExpiresAtItsStaleDeadline() {
    first.writesRecords = true;
    records.tryAdd(first, record, 0, record.capacity());
    addOrders(first, 1, SHORT_SLACK_NANOS);
    first.queue.limitLastDeadline(clock.nanoTime() + 3 * SHORT_SLACK_NANOS);

    runCycles(2 * SHORT_SLACK_NANOS / CYCLE_NANOS);
    assertThat(first.queue.getCount()).isOne();
    runCycles(SHORT_SLACK_NANOS / CYCLE_NANOS + 2);
    assertThat(first.queue.getCount()).isZero();
    assertThat(book.getLastStep()).isZero();
  }

  private void runCycles(int count) {
    for (int cycle = 0; cycle < count; cycle++) {
      runCycle();
    }
  }

  /** Sends 200 orders. Each follows {@code recordCount} records, or as many as the window takes. */
  private long countAppliedOrders(int recordCount) {
    long firstStep = book.getLastStep();
    for (int order = 0; order < 200; order++) {
      for (int count = 0; count < recordCount; count++) {
        records.tryAdd(first, record, 0, record.capacity());
      }
      addOrders(first, 1, SHORT_SLACK_NANOS);
      records.forwardRecords();
      encoderQueue.removeFirst(encoderQueue.getSize());
      runCycles(100_000 / CYCLE_NANOS);
    }
    return book.getLastStep() - firstStep;
  }
}
