package dev.novara.audit.fault;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.audit.record.LaneMapping;
import dev.novara.audit.record.Venue;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * Stores into the two mapped files of a lane that has no client: expensive valid requests, requests
 * with one random word or another lane's firm, and random words at random offsets.
 */
final class GarbageWriter {
  private static final int REQUESTS_PER_BATCH = 8;
  private static final int[] TYPES = {
    OrderType.LIMIT, OrderType.LIMIT, OrderType.LIMIT, OrderType.FOK, OrderType.MASS_CANCEL
  };

  private final LaneMapping mapping;
  private final List<MemorySegment> files;
  private final Venue venue;
  private final int[] firms;
  private final RandomGenerator random;

  /** Above the recorder's ids. */
  private long nextOrderId = System.currentTimeMillis() << 16;

  GarbageWriter(Path laneDirectory, int lane, Venue venue, RandomGenerator random) {
    this.venue = venue;
    this.random = random;
    firms = venue.getFirms(lane);
    mapping = new LaneMapping(laneDirectory, lane);
    files =
        List.of(
            LaneMapping.mapFile(laneDirectory.resolve("lane-" + lane + ".requests")),
            LaneMapping.mapFile(laneDirectory.resolve("lane-" + lane + ".events")));
  }

  void writeGarbage(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() < endNanos) {
      int tag = mapping.getNextTag();
      for (int count = 0; count < REQUESTS_PER_BATCH; count++) {
        writeRequest(tag++ & LaneMapping.TAG_MASK);
      }
      // Some of the random timestamps in the upper bits are current.
      mapping.setTailWord(random.nextLong() << 24 | (tag & LaneMapping.TAG_MASK));
      LockSupport.parkNanos(200_000);
      for (MemorySegment file : files) {
        // The tail word, the session record and the first ring's tail have low offsets.
        long wordCount = random.nextBoolean() ? 160 : file.byteSize() / Long.BYTES;
        file.setAtIndex(JAVA_LONG, random.nextLong(wordCount), drawWord());
      }
    }
  }

  private void writeRequest(int tag) {
    int firm =
        random.nextInt(8) == 0
            ? random.nextInt(venue.firmCount())
            : firms[random.nextInt(firms.length)];
    int type = TYPES[random.nextInt(TYPES.length)];
    long flags = OrderFlags.SELF_TRADE_PREVENTION | random.nextInt(2);
    long[] words = new long[LaneMapping.DETAIL_WORD + 1];
    words[LaneMapping.HEADER_WORD] =
        (long) tag << LaneMapping.TAG_SHIFT | flags << 20 | (long) type << 16 | firm;
    words[LaneMapping.TIMESTAMP_WORD] = System.nanoTime();
    words[LaneMapping.ORDER_ID_WORD] = nextOrderId++;
    words[LaneMapping.PRICE_QUANTITY_WORD] =
        random.nextLong(1, type == OrderType.FOK ? 5_000 : 3) << 32 | random.nextInt(9_950, 10_050);
    int wordIndex = random.nextInt(2 * words.length);
    if (wordIndex == LaneMapping.HEADER_WORD) {
      words[wordIndex] ^= 1L << random.nextInt(Long.SIZE);
    } else if (wordIndex < words.length && wordIndex != LaneMapping.ORDER_ID_WORD) {
      // A random id would make all later requests of its firm duplicates.
      words[wordIndex] = drawWord();
    }
    if (wordIndex != LaneMapping.CHECKSUM_WORD) {
      words[LaneMapping.CHECKSUM_WORD] = LaneMapping.computeChecksum(words);
    }
    for (int seat = 0; seat < mapping.getSeatCount(); seat++) {
      for (int index = 0; index < words.length; index++) {
        mapping.setWord(seat, tag, index, words[index]);
      }
    }
  }

  private long drawWord() {
    return random.nextLong() >> random.nextInt(Long.SIZE);
  }
}
