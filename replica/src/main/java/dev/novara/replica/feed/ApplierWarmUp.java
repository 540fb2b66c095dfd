package dev.novara.replica.feed;

import dev.novara.book.OrderBook;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.BlockValidator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Compiles the validation, decoding and matching of blocks on a scratch book. The compiler would
 * otherwise share a replica's CPUs with its first seconds of load. See
 * journal/replica-scheduling.md.
 */
public final class ApplierWarmUp {
  private static final VenueSettings VENUE = new VenueSettings(8, 64, 20_000);
  private static final int[] BLOCK_STEP_COUNTS = {1, 2000, 100, 500, 20, 7000, 3, 4000};
  private static final int PASS_COUNT = 300;
  private static final int RING_CAPACITY = 1 << 15;
  private static final int MID_PRICE = 10_000;
  private static final int MAX_QUANTITY = 500;
  private static final int MAX_TARGET_AGE = 16;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] lastOrderIds = new long[VENUE.firmCount()];

  private ApplierWarmUp() {}

  /** Returns the count of trades in one pass. */
  public static long run() {
    List<UnsafeBuffer> blocks = new ApplierWarmUp().encodeBlocks();
    var validator = new BlockValidator();
    var decoder = new BlockDecoder();
    try (var book = new OrderBook(VENUE);
        var ring = new FeedRecordRing(RING_CAPACITY);
        var sink = new DeferredBlockQueue(ring)) {
      var recorder = new ResultRecorder(book, sink);
      for (int pass = 0; pass < PASS_COUNT; pass++) {
        book.reset();
        for (UnsafeBuffer block : blocks) {
          BlockHeader header = validator.validate(block, 0, block.capacity());
          book.applyInBatches(decoder.decodeSteps(header), recorder);
        }
      }
      return recorder.getTradeCount() / PASS_COUNT;
    }
  }

  private List<UnsafeBuffer> encodeBlocks() {
    var encoder = new BlockEncoder(BlockHeader.MAX_STEPS, VENUE.laneCount());
    var buffer = new UnsafeBuffer(new byte[BlockHeader.MAX_BLOCK_BYTES]);
    encoder.encodeEpochStart(1, VENUE, buffer, 0);
    List<UnsafeBuffer> blocks = new ArrayList<>();
    for (int stepCount : BLOCK_STEP_COUNTS) {
      var steps = new StepBatch(stepCount);
      while (steps.getCount() < stepCount) {
        addStep(steps);
      }
      int length = encoder.encodeSteps(steps, 0, stepCount, buffer, 0);
      blocks.add(new UnsafeBuffer(Arrays.copyOf(buffer.byteArray(), length)));
    }
    return blocks;
  }

  private void addStep(StepBatch steps) {
    int firm = (int) Math.pow(VENUE.firmCount(), random.nextDouble()) - 1;
    long orderId = ++lastOrderIds[firm];
    int draw = random.nextInt(100);
    int type =
        draw < 3
            ? OrderType.IOC
            : draw < 50 ? OrderType.LIMIT : draw < 57 ? OrderType.REPLACE : OrderType.CANCEL;
    boolean hasTarget = type == OrderType.REPLACE || type == OrderType.CANCEL;
    int side = firm % 2;
    int distance = (1 + (int) (random.nextExponential() * 20)) * (type == OrderType.IOC ? -1 : 1);
    int price = side == OrderFlags.SELL ? MID_PRICE + distance : MID_PRICE - distance;
    long targetId = hasTarget ? Math.max(1, orderId - 1 - random.nextInt(MAX_TARGET_AGE)) : 0;
    steps.add(firm, type, side, orderId, price, 1 + random.nextInt(MAX_QUANTITY), targetId);
  }
}
