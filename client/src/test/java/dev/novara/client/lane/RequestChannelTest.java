package dev.novara.client.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.LaneFixture;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.RequestChannel;
import dev.novara.protocol.lane.SharedMemory;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RequestChannelTest {
  private static final int RING_CAPACITY = 64;
  private static final LaneSettings SETTINGS =
      new LaneSettings(
          new VenueSettings(1, 1, 100), 2, LaneFixture.BOUND_NANOS, 10_000_000, RING_CAPACITY);

  @Test
  void aStagedBatchLeavesTheSameLaneAndResponsesAsItsSingleRequests() {
    var singleLanes = new LaneFixture(SharedMemory.DIRECT, SETTINGS);
    var batchLanes = new LaneFixture(SharedMemory.DIRECT, SETTINGS);
    LaneFixture.Client singleClient = singleLanes.new Client(0, -1);
    LaneFixture.Client batchClient = batchLanes.new Client(0, -1);
    var random = new SplittableRandom(1);
    var batch = new StepBatch(RING_CAPACITY + 2);
    long[] words = batch.getWords();
    for (int count = 1; count <= RING_CAPACITY + 2; count++) {
      long nowNanos = singleLanes.clock.nanoTime();
      batch.setCount(0);
      for (int offset = 0; batch.getCount() < count; offset += StepBatch.WORDS_PER_STEP) {
        int type = random.nextBoolean() ? OrderType.CANCEL : OrderType.LIMIT;
        batch.add(0, type, 0, random.nextLong(), random.nextInt(), count, random.nextLong());
        singleClient.channel.stage(
            nowNanos,
            words[offset],
            words[offset + StepBatch.CLIENT_ORDER_ID_WORD],
            words[offset + StepBatch.TARGET_ORDER_ID_WORD],
            words[offset + StepBatch.PRICE_QUANTITY_WORD],
            0);
      }
      assertThat(batchClient.channel.stageBatch(nowNanos, words, count))
          .isEqualTo(Math.min(count, RING_CAPACITY));
      singleClient.channel.publish();
      batchClient.channel.publish();

      assertThat(batchLanes.laneSegments.getFirst().mismatch(singleLanes.laneSegments.getFirst()))
          .as("the first byte that differs after a batch of %d", count)
          .isEqualTo(-1);
      singleLanes.expireBound();
      batchLanes.expireBound();
      assertThat(batchClient.poll()).isEqualTo(singleClient.poll());
      assertThat(batchClient.answers).hasSize((int) batchClient.channel.getNextSequence());
    }
  }

  @ParameterizedTest
  @CsvSource({"999, 999", "1000, 0", "5999, 0", "6000, 6000"})
  void requestThatIsPublishedInAClosedIntervalKeepsItsStagingTime(
      int stagingNanos, int expectedNanos) {
    var lanes = new LaneFixture(SharedMemory.DIRECT, SETTINGS);
    RequestChannel channel = lanes.new Client(0, -1).channel;
    long startNanos = lanes.clock.nanoTime();
    lanes.control.writeClosedInterval(startNanos + 1000, 5000);
    channel.stageBatch(startNanos, new long[StepBatch.WORDS_PER_STEP], 1);
    lanes.clock.advance(stagingNanos);

    assertThat(channel.publishNow(lanes.clock)).isEqualTo(startNanos + expectedNanos);
    assertThat(channel.getEnqueueNanos(0)).isEqualTo(startNanos + expectedNanos);
  }

  @Test
  void requestThatIsPublishedDuringAFreezeIsBusyAtOnceIfItsStagingTimeIsAnswered() {
    var lanes = new LaneFixture(SharedMemory.DIRECT, SETTINGS);
    LaneFixture.Client client = lanes.new Client(0, -1);
    long startNanos = lanes.clock.nanoTime();
    client.channel.stageBatch(startNanos, new long[StepBatch.WORDS_PER_STEP], 1);
    lanes.expireBound();
    lanes.clock.advance(30_000);

    assertThat(client.channel.publishNow(lanes.clock)).isEqualTo(startNanos);
    assertThat(client.poll()).map(LaneFixture.Answer::code).containsExactly(RequestChannel.BUSY);
  }

  @Test
  void refusesABatchInAClosedInterval() {
    var lanes = new LaneFixture(SharedMemory.DIRECT, SETTINGS);
    RequestChannel channel = lanes.new Client(0, -1).channel;
    lanes.control.writeClosedInterval(lanes.clock.nanoTime(), 1000);

    assertThat(channel.stageBatch(lanes.clock.nanoTime(), new long[StepBatch.WORDS_PER_STEP], 1))
        .isEqualTo(RequestChannel.CLOSED_INTERVAL);
    assertThat(channel.getNextSequence()).isZero();
  }
}
