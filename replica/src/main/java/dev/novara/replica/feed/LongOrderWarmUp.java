package dev.novara.replica.feed;

import dev.novara.book.OrderBook;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.BlockValidator;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Compiles the path of a long order's records, from a scratch book to a subscription. A FIX
 * gateway's reports wait for that path, which ordinary orders leave uncompiled. See
 * journal/fix-reports.md.
 */
public final class LongOrderWarmUp implements Connection {
  private static final int ORDER_COUNT = 1000;
  private static final int PASS_COUNT = 200;
  private static final int RING_CAPACITY = 1 << 13;
  private static final int PRICE = 100;
  private static final VenueSettings VENUE = new VenueSettings(2, 2, ORDER_COUNT);
  private static final Principal LANE = Principal.ofLane(0);

  private long sentByteCount;

  private LongOrderWarmUp() {}

  /** Returns the count of bytes that one pass sends. */
  public static long run() {
    StepBatch steps = createSteps();
    BlockHeader block = encodeBlock(steps);
    var connection = new LongOrderWarmUp();
    var sender =
        new MessageSender(connection, new UnsafeBuffer(new byte[FeedMessages.MAX_MESSAGE_BYTES]));
    int filter = FeedMessages.encodeEnum(FeedFilter.OWN_LANE);
    var request = new FeedRequest(FeedRequest.SUBSCRIBE, filter, 1, 1, 0);
    try (var book = new OrderBook(VENUE);
        var ring = new FeedRecordRing(RING_CAPACITY)) {
      var writer = new RecordWriter(ring);
      for (int pass = 0; pass < PASS_COUNT; pass++) {
        book.reset();
        ring.restart(1);
        writer.beginBlock(block, steps);
        book.applyInBatches(steps, new ResultRecorder(book, writer));
        ring.publish(book.getLastStep());
        var subscription = new Subscription(sender, new FirmAccess(VENUE, LANE), request, 0, 0);
        subscription.tryAttach(ring, RING_CAPACITY, null);
        while (subscription.sendRecords(0, () -> 0) > 0) {}
      }
    }
    return connection.sentByteCount / PASS_COUNT;
  }

  @Override
  public Principal getPeer() {
    return LANE;
  }

  @Override
  public boolean send(DirectBuffer buffer, int offset, int length) {
    sentByteCount += length;
    return true;
  }

  @Override
  public int getQueuedBytes() {
    return 0;
  }

  @Override
  public void close() {}

  /** Returns resting orders and their mass cancel, and then as many and their sweep. */
  private static StepBatch createSteps() {
    var steps = new StepBatch(2 * ORDER_COUNT + 2);
    addRestingOrders(steps);
    steps.add(0, OrderType.MASS_CANCEL, 0, steps.getCount() + 1, 0, 0, 0);
    addRestingOrders(steps);
    steps.add(1, OrderType.LIMIT, OrderFlags.BUY, 1, PRICE, ORDER_COUNT, 0);
    var unused = steps.claimTimesMicros(steps.getCount());
    return steps;
  }

  private static void addRestingOrders(StepBatch steps) {
    for (int index = 0; index < ORDER_COUNT; index++) {
      steps.add(0, OrderType.LIMIT, OrderFlags.SELL, steps.getCount() + 1, PRICE, 1, 0);
    }
  }

  private static BlockHeader encodeBlock(StepBatch steps) {
    var encoder = new BlockEncoder(steps.getCount(), VENUE.laneCount());
    var buffer = new UnsafeBuffer(new byte[BlockHeader.MAX_BLOCK_BYTES]);
    encoder.encodeEpochStart(1, VENUE, buffer, 0);
    int length = encoder.encodeSteps(steps, 0, steps.getCount(), buffer, 0);
    return new BlockValidator().validate(buffer, 0, length);
  }
}
