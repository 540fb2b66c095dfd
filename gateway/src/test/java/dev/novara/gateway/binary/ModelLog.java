package dev.novara.gateway.binary;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A log without a book, and a replica that serves its final part with the feed protocol. */
final class ModelLog {
  static final int FIRM = 1;
  private static final int OTHER_FIRM = 2;

  final CachedNanoClock clock = new CachedNanoClock();

  /** The words of each feed record. */
  final List<long[]> records = new ArrayList<>();

  EpochHistory history = EpochHistory.EMPTY.withEpoch(1, 1, 1);
  long lastStep;
  long finalStep;

  /** The steps before this one are in no archive. */
  long firstStoredStep = 1;

  boolean isKeyRevoked;

  /** The answer to a query for the step before which the firm has had no order. */
  long firstOrderStep = 1;

  /** Appends a limit order of the firm, or with an {@code orderId} of 0 one of another firm. */
  long appendOrder(long orderId, long priceQuantity, int tradeCount) {
    int firm = orderId == 0 ? OTHER_FIRM : FIRM;
    long header = StepBatch.packHeader(firm, OrderType.LIMIT, 0);
    lastStep++;
    addRecord(FeedRecord.packStepHeader(header, ResultCode.RESTING), orderId, 0, priceQuantity, 0);
    for (int index = 1; index <= tradeCount; index++) {
      long firms = firm | (FIRM + OTHER_FIRM - firm) << 16;
      long eventId = records.size();
      addRecord(firms | (long) EventBatch.TRADE << 32, eventId, eventId, priceQuantity, index);
    }
    return lastStep;
  }

  /** Appends the step of a limit order of the firm that has exceeded its rate. */
  long appendRejection(long orderId) {
    long request = StepBatch.packHeader(FIRM, OrderType.LIMIT, 0);
    long header = StepBatch.packHeader(0, OrderType.MALFORMED, 0);
    long tag = RejectionTag.computeNetworkTag(0, request, orderId, 0);
    lastStep++;
    addRecord(FeedRecord.packStepHeader(header, ResultCode.RATE_LIMIT), tag, 0, 0, 0);
    return lastStep;
  }

  long appendFence() {
    long header = StepBatch.packHeader(FIRM, OrderType.CONTROL, 0);
    lastStep++;
    addRecord(FeedRecord.packStepHeader(header, ResultCode.ACCEPTED), 0, 0, 0, 0);
    return lastStep;
  }

  /** Starts {@code epoch} after {@code keptStep}. */
  void startEpoch(int epoch, long keptStep) {
    records.removeIf(record -> record[FeedRecord.STEP_WORD] > keptStep);
    lastStep = keptStep;
    finalStep = keptStep;
    history = history.withEpoch(epoch, keptStep + 1, history.entries().size() + 1L);
  }

  static boolean isEvent(long[] record) {
    return FeedRecord.unpackKind(record[FeedRecord.HEADER_WORD]) != FeedRecord.KIND_STEP;
  }

  Network createNetwork() {
    return new ReplicaNetwork();
  }

  private void addRecord(long header, long orderId, long otherId, long priceQuantity, long detail) {
    long micros = clock.nanoTime() / 1000;
    int epoch = history.getLastEpoch();
    records.add(
        new long[] {lastStep, header, orderId, otherId, priceQuantity, detail, epoch, micros});
  }

  /** It has one connection, to whichever replica was asked for last. */
  private final class ReplicaNetwork implements Network {
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[FeedMessages.MAX_MESSAGE_BYTES]);
    private @Nullable ReplicaConnection connection;

    @Override
    public Connection connect(InetSocketAddress address, Principal peer) {
      connection = new ReplicaConnection(peer);
      return connection;
    }

    @Override
    public int poll(Handler handler, long timeoutNanos) {
      ReplicaConnection current = connection;
      if (current == null || current.isClosed) {
        return 0;
      }
      FeedRequest request = current.request;
      if (request == null) {
        handler.onConnected(current);
      } else if (isKeyRevoked || isPruned(request)) {
        int error =
            FeedMessages.encodeEnum(isKeyRevoked ? FeedError.KEY_REVOKED : FeedError.PRUNED);
        FeedMessages.putHeader(message, FeedMessages.ERROR, error, request.requestId());
        handler.onFrame(current, message, 0, FeedMessages.HEADER_BYTES);
      } else {
        sendFinality(handler, current, request);
        if (request.equals(current.request) && hasRecords(request)) {
          sendRecords(handler, current, request);
        }
      }
      return 1;
    }

    private boolean isPruned(FeedRequest request) {
      return hasRecords(request) && request.step() < firstStoredStep;
    }

    private boolean hasRecords(FeedRequest request) {
      return request.option() != FeedMessages.encodeEnum(FeedFilter.FINALITY_ONLY);
    }

    private void sendFinality(Handler handler, ReplicaConnection target, FeedRequest request) {
      while (target.epochCount < history.entries().size()) {
        EpochHistory.Entry entry = history.entries().get(target.epochCount++);
        FeedMessages.putHeader(message, FeedMessages.EPOCH, 0, request.requestId());
        message.putLong(FeedMessages.STEP_OFFSET, entry.firstStep());
        message.putLong(FeedMessages.EPOCH_BLOCK_OFFSET, entry.firstBlockIndex());
        message.putInt(FeedMessages.EPOCH_NUMBER_OFFSET, entry.epoch());
        message.putInt(FeedMessages.EPOCH_ID_OFFSET, entry.id());
        handler.onFrame(target, message, 0, FeedMessages.EPOCH_BYTES);
      }
      FeedMessages.putHeader(message, FeedMessages.FINALITY, 1, request.requestId());
      message.putLong(FeedMessages.STEP_OFFSET, finalStep);
      handler.onFrame(target, message, 0, FeedMessages.FINALITY_BYTES);
    }

    private void sendRecords(Handler handler, ReplicaConnection target, FeedRequest request) {
      int length = FeedMessages.RECORDS_OFFSET;
      long progressStep = finalStep;
      for (; target.recordIndex < records.size(); target.recordIndex++) {
        long[] record = records.get(target.recordIndex);
        long step = record[FeedRecord.STEP_WORD];
        if (step > finalStep || length + FeedRecord.BYTES > message.capacity()) {
          progressStep = Math.min(finalStep, step - 1);
          break;
        }
        long index = isEvent(record) ? record[FeedRecord.DETAIL_WORD] : 0;
        if (step > request.step() || (step == request.step() && index >= request.argument())) {
          for (long word : record) {
            message.putLong(length, word);
            length += Long.BYTES;
          }
        }
      }
      FeedMessages.putHeader(message, FeedMessages.RECORDS, 0, request.requestId());
      message.putLong(FeedMessages.STEP_OFFSET, progressStep);
      handler.onFrame(target, message, 0, length);
    }

    @Override
    public void listen(InetSocketAddress address) {}

    @Override
    public void wakeUp() {}

    @Override
    public void close() {}
  }

  private static final class ReplicaConnection implements Network.Connection {
    final Principal peer;
    @Nullable FeedRequest request;
    int epochCount;
    int recordIndex;
    boolean isClosed;

    ReplicaConnection(Principal peer) {
      this.peer = peer;
    }

    @Override
    public Principal getPeer() {
      return peer;
    }

    /** Refuses probes, which it would not answer. */
    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
      FeedRequest received = FeedRequest.decode(buffer, offset, length);
      if (received.type() == FeedRequest.SUBSCRIBE) {
        request = received;
        epochCount = 0;
        recordIndex = 0;
      }
      return received.type() != FeedRequest.STATUS;
    }

    @Override
    public int getQueuedBytes() {
      return 0;
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }
}
