package dev.novara.sequencer.round;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The vector code selects exactly what the scalar code does, whatever a lane holds. */
final class RoundVectorsTest {
  private static final int BOUND_NANOS = 5000;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 16", "49, 256", "64, 1024"})
  void givesTheRecordsOfTheScalarCode(int laneCount, int ringCapacity) {
    var venue = new VenueSettings(laneCount, 3 * laneCount, 16);
    var settings = new LaneSettings(venue, 1, BOUND_NANOS, 10_000_000, ringCapacity);
    try (var lanes = new ScratchLanes(settings, 0);
        var scalar = new Stager(lanes, false);
        var vector = new Stager(lanes, true)) {
      int wordCount = 0;
      for (long nowNanos = BOUND_NANOS; nowNanos < 1000L * BOUND_NANOS; nowNanos += BOUND_NANOS) {
        for (int count = random.nextInt(1 << random.nextInt(10)); count > 0; count--) {
          enqueueRequest(lanes, venue, nowNanos - random.nextInt(2000));
        }
        long cutoffNanos = nowNanos - 1000 - random.nextInt(1500);
        int fraction = 1 + random.nextInt(RoundPlanner.FULL_FRACTION);
        int maxCount = random.nextInt(1 << random.nextInt(4, 11));

        List<Long> words = scalar.stageRequests(nowNanos, cutoffNanos, fraction, maxCount);

        assertThat(vector.stageRequests(nowNanos, cutoffNanos, fraction, maxCount))
            .isEqualTo(words);
        wordCount += words.size();
      }
      assertThat(wordCount).isGreaterThan(2000);
    }
  }

  /** One request in two is malformed, has a slack, or is changed in its slot or its tail word. */
  private void enqueueRequest(ScratchLanes lanes, VenueSettings venue, long timestamp) {
    int firm = (int) Math.pow(venue.firmCount() + 1, random.nextDouble()) - 1;
    int lane = venue.getLane(firm);
    int kind = random.nextInt(14);
    long header =
        StepBatch.packHeader(
            firm, random.nextInt(OrderType.LIMIT, OrderType.MASS_CANCEL + 1), random.nextInt(4));
    header ^= kind < 2 ? 1L << random.nextInt(24) : 0;
    long orderId = kind == 2 ? drawSmallId() : random.nextLong(2, Long.MAX_VALUE);
    long slot =
        lanes.enqueue(lane, timestamp, header, orderId, random.nextLong(), random.nextLong());
    SharedMemory memory = SharedMemory.DIRECT;
    if (kind == 3 || kind == 4) {
      // A correct checksum covers another slack or tag.
      long changedHeader = memory.getLong(slot) ^ 1L << random.nextInt(24, Long.SIZE);
      LaneLayout.writeRequest(memory, slot, changedHeader, timestamp, orderId, 1, 1);
    } else if (kind == 5) {
      flipBit(slot + (long) random.nextInt(LaneLayout.SLOT_BYTES / Long.BYTES) * Long.BYTES);
    } else if (kind == 6 && random.nextInt(8) == 0) {
      flipBit(lanes.getLaneAddresses()[lane] + LaneLayout.getTailOffset(lane));
    }
  }

  private long drawSmallId() {
    return random.nextBoolean() ? random.nextInt(-1, 3) : Long.MIN_VALUE + random.nextInt(3);
  }

  private void flipBit(long address) {
    long word = SharedMemory.DIRECT.getLong(address);
    SharedMemory.DIRECT.putLong(address, word ^ 1L << random.nextInt(Long.SIZE));
  }

  private static final class Stager implements AutoCloseable {
    private final OrderBook book;
    private final LaneSweeper sweeper;
    private final RoundBuffer buffer;

    Stager(ScratchLanes lanes, boolean usesVectors) {
      book = new OrderBook(lanes.getControl().getSettings().venue());
      sweeper = new LaneSweeper(lanes.getControl(), lanes.getLaneAddresses(), 0);
      sweeper.setUsesVectors(usesVectors);
      var gate = new FirmGate(book.getControls(), sweeper.getTables(), BOUND_NANOS);
      buffer = new RoundBuffer(SharedMemory.DIRECT, book.getRecords(), gate);
    }

    /** Returns the listed requests, and then the words of the records. */
    List<Long> stageRequests(long nowNanos, long cutoffNanos, int fraction, int maxCount) {
      sweeper.readTails();
      sweeper.findOpenLanes(cutoffNanos, fraction);
      int listedCount = sweeper.selectRequests(maxCount);
      List<Long> words = new ArrayList<>();
      for (int index = 0; index < listedCount; index++) {
        words.add(RoundMemory.getWord(sweeper.getTables().getBase(), RoundMemory.REQUESTS, index));
      }
      buffer.loadRequests(sweeper.getLanesAddress(), listedCount, cutoffNanos);
      int count = buffer.admitRequests(listedCount, 0, nowNanos, nowNanos);
      for (int index = 0; index < count * StepBatch.WORDS_PER_STEP; index++) {
        words.add(
            SharedMemory.DIRECT.getLong(
                book.getRecords().getRecord(0) + (long) index * Long.BYTES));
      }
      buffer.endRound();
      return words;
    }

    @Override
    public void close() {
      book.close();
    }
  }
}
