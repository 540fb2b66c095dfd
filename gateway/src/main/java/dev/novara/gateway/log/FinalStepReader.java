package dev.novara.gateway.log;

import dev.novara.client.EventKind;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.client.feed.FeedListener;
import dev.novara.gateway.orders.CancelCause;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.orders.FinalStep.Event;
import dev.novara.gateway.orders.FinalStep.Result;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Groups the records of a feed by step and firm, for the firms that have FIX state. */
public class FinalStepReader implements FeedListener {
  /** A {@link FinalStep} of {@code firm}, or else one of its gateway records. */
  @SuppressWarnings("ArrayRecordComponent") // No instance is compared.
  public record Entry(long step, int firm, @Nullable FinalStep finalStep, byte[] record) {}

  private static final byte[] NO_RECORD = {};

  private final Queue<Entry> entries = new ArrayDeque<>();
  private final Int2ObjectHashMap<FinalStep> currentStepsByFirm = new Int2ObjectHashMap<>();
  private final BitSet fixFirms = new BitSet();
  private long completeStep;
  private long recordCount;

  /** Of the other firms, it reads only the registrations, until their first gateway record. */
  public FinalStepReader(IntStream initialFirms) {
    initialFirms.forEach(fixFirms::set);
  }

  /** Returns the last step that it has read whole, or 0. */
  public long getCompleteStep() {
    return completeStep;
  }

  public long getRecordCount() {
    return recordCount;
  }

  /** Removes the next entry if it is complete and at most of {@code lastStep}. */
  public @Nullable Entry pollEntry(long lastStep) {
    Entry entry = entries.peek();
    if (entry == null || entry.step > Math.min(lastStep, completeStep)) {
      return null;
    }
    if (entry.finalStep != null && entry.finalStep.equals(currentStepsByFirm.get(entry.firm))) {
      currentStepsByFirm.remove(entry.firm);
    }
    return entries.remove();
  }

  @Override
  public void onProgress(long step) {
    completeStep = step;
  }

  @Override
  public void onGatewayRecord(
      long step, long timeMicros, int firm, DirectBuffer buffer, int offset, int length) {
    recordCount++;
    byte[] record = new byte[length];
    buffer.getBytes(offset, record);
    fixFirms.set(firm);
    entries.add(new Entry(step, firm, null, record));
  }

  @Override
  public void onStep(FeedStep feedStep) {
    recordCount++;
    ControlKind kind =
        feedStep.getType() == OrderType.CONTROL
            ? ControlKind.findByCode(feedStep.getPrice())
            : null;
    if ((kind == ControlKind.HALT || kind == ControlKind.RESUME || kind == ControlKind.CLOSE)
        && !ResultCode.isRejection(feedStep.getResultCode())) {
      fixFirms.stream().forEach(firm -> getStep(feedStep, firm).control = kind);
      return;
    }
    boolean isRegistration =
        kind == ControlKind.SET_CANCEL_ON_DISCONNECT
            || feedStep.getType() == OrderType.DISCONNECT_CANCEL;
    if ((kind != null && kind.isPublic())
        || !(isRegistration || fixFirms.get(feedStep.getFirm()))) {
      return;
    }
    FinalStep step = getStep(feedStep, feedStep.getFirm());
    step.control = kind;
    if (RequestType.fromCode(feedStep.getType()) != RequestType.INVALID) {
      step.result = Result.copyOf(feedStep);
    }
    if (kind == ControlKind.SET_CANCEL_ON_DISCONNECT) {
      step.disconnectTimeoutNanos = feedStep.getTargetOrderId();
      step.isGatewayBind = feedStep.getQuantity() != 0;
    }
    step.isOrderResting = feedStep.getResultCode() == ResultCode.RESTING;
    step.cancelCause =
        switch (feedStep.getType()) {
          case OrderType.MASS_CANCEL -> CancelCause.MASS_CANCEL;
          case OrderType.DISCONNECT_CANCEL -> CancelCause.CANCEL_ON_DISCONNECT;
          case OrderType.CONTROL ->
              kind == ControlKind.SUSPEND_FIRM
                  ? CancelCause.FIRM_SUSPENDED
                  : CancelCause.CANCELED_BY_OPERATOR;
          default -> CancelCause.SELF_TRADE_PREVENTION;
        };
  }

  @Override
  public void onEvent(FeedEvent event) {
    recordCount++;
    if (event.getKind() == EventBatch.COMPLETE) {
      if (event.getQuantity() > 0 && fixFirms.get(event.getTakerFirm())) {
        getStep(event, event.getTakerFirm()).isOrderResting = true;
      }
      return;
    }
    boolean isTrade = event.getKind() == EventBatch.TRADE;
    boolean isMakerBuying = event.getMakerSide() == OrderFlags.BUY;
    EventKind makerKind = isTrade ? EventKind.MAKER_FILL : EventKind.CANCEL;
    addEvent(event, event.getMakerFirm(), makerKind, event.getMakerOrderId(), isMakerBuying);
    if (isTrade) {
      addEvent(
          event,
          event.getTakerFirm(),
          EventKind.TAKER_FILL,
          event.getTakerOrderId(),
          !isMakerBuying);
    }
  }

  private void addEvent(FeedEvent event, int firm, EventKind kind, long orderId, boolean isBuy) {
    if (fixFirms.get(firm)) {
      Side side = isBuy ? Side.BUY : Side.SELL;
      int index = (int) event.getRecordIndex();
      getStep(event, firm)
          .events
          .add(new Event(kind, index, orderId, side, event.getPrice(), event.getQuantity()));
    }
  }

  private FinalStep getStep(FeedRecord record, int firm) {
    FinalStep step = currentStepsByFirm.get(firm);
    if (step == null || step.step != record.getStep()) {
      step = new FinalStep(firm, record.getEpoch(), record.getStep(), record.getTimeMicros());
      currentStepsByFirm.put(firm, step);
      entries.add(new Entry(step.step, firm, step, NO_RECORD));
    }
    return step;
  }
}
