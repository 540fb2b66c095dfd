package dev.novara.gateway.log;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.client.feed.FeedClient;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Compiles the reading of a step with many events, for which a lane's other firms wait. It stands
 * for the network of a feed client, and makes up one message for each poll.
 */
public final class FeedWarmUp implements Network, Network.Connection {
  private static final int MESSAGE_COUNT = 2000;
  private static final int MAX_RECORD_COUNT = 1000;
  private static final int[] FIRMS = {0, 200, FeedRecord.HIDDEN_FIRM};

  private final SplittableRandom random = new SplittableRandom(1);
  private final UnsafeBuffer message =
      new UnsafeBuffer(ByteBuffer.allocateDirect(FeedMessages.MAX_MESSAGE_BYTES));
  private long step;
  private int recordIndex;

  private FeedWarmUp() {}

  /** Returns the count of events that were read. */
  public static long run() {
    var reader = new FinalStepReader(IntStream.of(FIRMS).filter(firm -> firm < Limits.MAX_FIRMS));
    var addresses = List.of(new InetSocketAddress(0));
    long eventCount = 0;
    try (var client = new FeedClient(new FeedWarmUp(), () -> 0, addresses, 0, 1, reader)) {
      client.subscribe(1, FeedFilter.OWN_LANE);
      for (int index = 0; index < MESSAGE_COUNT; index++) {
        client.poll(0);
        for (var entry = reader.pollEntry(Long.MAX_VALUE);
            entry != null;
            entry = reader.pollEntry(Long.MAX_VALUE)) {
          eventCount += Objects.requireNonNull(entry.finalStep()).events.size();
        }
      }
    }
    return eventCount;
  }

  @Override
  public int poll(Handler handler, long timeoutNanos) {
    if (step == 0) {
      step = 1;
      handler.onConnected(this);
    }
    int recordCount = random.nextBoolean() ? random.nextInt(3) : MAX_RECORD_COUNT;
    int length = FeedMessages.RECORDS_OFFSET + recordCount * FeedRecord.BYTES;
    for (int offset = FeedMessages.RECORDS_OFFSET; offset < length; offset += FeedRecord.BYTES) {
      message.putLong(offset + FeedRecord.STEP_WORD * Long.BYTES, step, LITTLE_ENDIAN);
      message.putLong(offset + FeedRecord.HEADER_WORD * Long.BYTES, chooseHeader(), LITTLE_ENDIAN);
      message.putLong(offset + FeedRecord.DETAIL_WORD * Long.BYTES, recordIndex++, LITTLE_ENDIAN);
      if (random.nextInt(recordCount) == 0) {
        step++;
        recordIndex = 0;
      }
    }
    message.putLong(FeedMessages.STEP_OFFSET, step - 1, LITTLE_ENDIAN);
    handler.onFrame(this, message, 0, length);
    return 1;
  }

  @Override
  public boolean send(DirectBuffer request, int offset, int length) {
    int requestId = FeedMessages.getRequestId(request, offset);
    FeedMessages.putHeader(message, FeedMessages.RECORDS, 0, requestId);
    return true;
  }

  @Override
  public Network.Connection connect(InetSocketAddress address, Principal expectedPeer) {
    return this;
  }

  @Override
  public Principal getPeer() {
    return Principal.ofReplica(0);
  }

  @Override
  public int getQueuedBytes() {
    return 0;
  }

  @Override
  public void listen(InetSocketAddress address) {}

  @Override
  public void wakeUp() {}

  @Override
  public void close() {}

  private long chooseFirm() {
    return FIRMS[random.nextInt(FIRMS.length)];
  }

  private long chooseHeader() {
    if (recordIndex == 0) {
      int type = OrderType.LIMIT + random.nextInt(OrderType.MASS_CANCEL);
      return FeedRecord.packStepHeader(StepBatch.packHeader(0, type, 0), ResultCode.PENDING);
    }
    long kind = random.nextLong(EventBatch.TRADE, EventBatch.COMPLETE + 1);
    long side = random.nextInt(2);
    return side << 40 | kind << 32 | chooseFirm() << 16 | chooseFirm();
  }
}
