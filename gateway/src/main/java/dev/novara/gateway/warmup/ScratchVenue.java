package dev.novara.gateway.warmup;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.novara.client.feed.FeedListener;
import dev.novara.gateway.link.FirmBinding;
import dev.novara.gateway.link.FirmLink;
import dev.novara.gateway.log.FinalLog;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.feed.TickSizeHistory;
import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.InputAge;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the sequencer and the replicas for the orders of a {@link ScratchFirm}. It has no book:
 * an IOC order trades with the first order of its binding, and every other request is accepted.
 */
final class ScratchVenue implements FirmLink {
  private static final int EPOCH = 1;
  private static final EpochHistory HISTORY = EpochHistory.EMPTY.withEpoch(EPOCH, 1, 1);

  final FinalLog log = new Log();

  /** Each entry logs one step. */
  private final Queue<Runnable> steps = new ArrayDeque<>();

  private final UnsafeBuffer feedBuffer = new UnsafeBuffer(new byte[FeedRecord.BYTES]);
  private @Nullable FeedListener feed;
  private long step;
  private int bindingCount;

  /** Returns whether a firm has an owner. */
  boolean hasBindings() {
    return bindingCount > 0;
  }

  @Override
  public int poll() {
    return 0;
  }

  @Override
  public boolean hasSequencer(int firm) {
    return true;
  }

  @Override
  public FirmBinding bind(
      int firm, long clientId, long timeoutNanos, BindMode mode, FirmBinding.Listener listener) {
    bindingCount++;
    steps.add(
        () -> {
          logControl(
              new ControlStep(
                  ControlKind.SET_CANCEL_ON_DISCONNECT,
                  firm,
                  ControlStep.WRITES_RECORDS,
                  timeoutNanos));
          listener.onBound(EPOCH, step);
        });
    return new Binding(firm, listener);
  }

  @Override
  public void markLive(int firm, long timeoutNanos, InputAge inputAge) {}

  private FeedListener getFeed() {
    return Objects.requireNonNull(feed);
  }

  private void logControl(ControlStep control) {
    long header = FeedRecord.packStepHeader(control.getHeader(), ResultCode.ACCEPTED);
    logStep(header, 0, control.value(), control.getPriceQuantity(), 0);
  }

  private void logStep(long header, long id, long targetId, long priceQuantity, long detail) {
    getFeed().onStep(writeRecord(new FeedStep(), header, id, targetId, priceQuantity, detail));
  }

  /** {@code words} are those from the header to the detail. */
  private <T extends FeedRecord> T writeRecord(T record, long... words) {
    putWord(FeedRecord.STEP_WORD, step);
    for (int index = 0; index < words.length; index++) {
      putWord(FeedRecord.HEADER_WORD + index, words[index]);
    }
    putWord(FeedRecord.EPOCH_WORD, EPOCH);
    putWord(FeedRecord.TIME_WORD, 1000 * System.currentTimeMillis());
    record.wrap(feedBuffer, 0);
    return record;
  }

  private void putWord(int index, long value) {
    feedBuffer.putLong(index * Long.BYTES, value, LITTLE_ENDIAN);
  }

  private final class Binding implements FirmBinding {
    private final int firm;
    private final FirmBinding.Listener listener;
    private long makerId;

    Binding(int firm, FirmBinding.Listener listener) {
      this.firm = firm;
      this.listener = listener;
    }

    @Override
    public boolean hasCapacity() {
      return true;
    }

    @Override
    public void sendRecord(byte[] record) {
      steps.add(
          () ->
              getFeed().onGatewayRecord(step, 0, firm, new UnsafeBuffer(record), 0, record.length));
    }

    /** {@code record} is empty. */
    @Override
    public void sendRequest(
        byte[] record,
        long header,
        long id,
        long targetId,
        long priceQuantity,
        long deadlineNanos) {
      makerId = makerId == 0 ? id : makerId;
      steps.add(() -> logRequest(header, id, targetId, priceQuantity));
    }

    @Override
    public void close() {
      bindingCount--;
    }

    private void logRequest(long header, long id, long targetId, long priceQuantity) {
      int type = StepBatch.unpackType(header);
      int code =
          switch (type) {
            case OrderType.IOC -> ResultCode.FILLED;
            case OrderType.CANCEL -> ResultCode.ACCEPTED;
            default -> ResultCode.RESTING;
          };
      long removedQuantity = targetId == 0 ? 0 : (long) ScratchFirm.QUANTITY << Integer.SIZE;
      listener.onResponse(id, code, step, removedQuantity);
      if (type == OrderType.AMEND) {
        // The log has the resulting quantity instead of its change.
        long replace = StepBatch.packHeader(firm, OrderType.REPLACE, StepBatch.unpackFlags(header));
        logStep(
            FeedRecord.packStepHeader(replace, code),
            id,
            targetId,
            priceQuantity + removedQuantity,
            removedQuantity);
        return;
      }
      logStep(
          FeedRecord.packStepHeader(header, code), id, targetId, priceQuantity, removedQuantity);
      if (type == OrderType.IOC) {
        long trade = (long) EventBatch.TRADE << 32 | (long) firm << 16 | firm;
        getFeed().onEvent(writeRecord(new FeedEvent(), trade, id, makerId, priceQuantity, 1));
      }
    }
  }

  private final class Log implements FinalLog {
    @Override
    public CompletableFuture<TickSizeHistory> findTickSizeHistory(int firm, long minStep) {
      return completedFuture(new TickSizeHistory(minStep, List.of()));
    }

    @Override
    public CompletableFuture<Start> findStart(long laneMask) {
      return completedFuture(new Start(step + 1, true));
    }

    @Override
    public CompletableFuture<Long> findFinalStep() {
      return completedFuture(step);
    }

    @Override
    public CompletableFuture<Long> findDisconnectTimeout(int firm) {
      return completedFuture(0L);
    }

    @Override
    public CompletableFuture<Long> findFirstOrderStep(int firm, long minStep) {
      return completedFuture(step + 1);
    }

    @Override
    public CompletableFuture<OpenOrders> findOpenOrders(int firm, long afterOrderId, long minStep) {
      return completedFuture(new OpenOrders(step, 0, false, List.of()));
    }

    @Override
    public void subscribe(long firstStep, FeedListener listener) {
      feed = listener;
    }

    /** Makes all queued steps final, and never waits. */
    @Override
    public int poll(long waitNanos) {
      int count = steps.size();
      for (int index = 0; index < count; index++) {
        step++;
        steps.remove().run();
      }
      if (feed != null) {
        feed.onFinality(step, HISTORY);
        feed.onProgress(step);
      }
      return count;
    }

    @Override
    public void leaveReplica() {}

    @Override
    public long getRoundTripNanos() {
      return 0;
    }

    @Override
    public void wakeUp() {}

    @Override
    public boolean isCurrent() {
      return true;
    }

    @Override
    public @Nullable String findFailure() {
      return null;
    }

    @Override
    public void close() {}
  }
}
