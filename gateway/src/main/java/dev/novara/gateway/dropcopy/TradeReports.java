package dev.novara.gateway.dropcopy;

import dev.novara.client.feed.FeedListener;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.orders.TickSizes;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.feed.TickSizeHistory;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import quickfix.Group;
import quickfix.Message;
import quickfix.field.*;

/** Turns each of one firm's sides of a trade into a TradeCaptureReport. */
final class TradeReports implements FeedListener {
  private final int firm;
  private final TickSizes tickSizes;
  private final Queue<PendingReport> reports = new ArrayDeque<>();

  /** The last step that has changed which orders have which tick size. */
  private long tickSizeStep;

  /** {@code message} lacks the instrument and the price. */
  private record PendingReport(Message message, long step, long orderId, int price) {}

  TradeReports(int firm, TickSizes tickSizes) {
    this.firm = firm;
    this.tickSizes = tickSizes;
  }

  /** Returns the step that {@link #setHistory} must cover before the next report, or 0. */
  long getMissingHistoryStep() {
    return tickSizeStep > tickSizes.getHistoryStep() ? tickSizeStep : 0;
  }

  void setHistory(TickSizeHistory history) {
    tickSizes.setHistory(history);
  }

  @Nullable Message pollReport() {
    PendingReport report = getMissingHistoryStep() == 0 ? reports.poll() : null;
    if (report == null) {
      return null;
    }
    Instrument instrument = tickSizes.getInstrument(report.step, report.orderId);
    report.message.setString(Symbol.FIELD, instrument.symbol());
    report.message.setString(LastPx.FIELD, instrument.formatPrice(report.price));
    return report.message;
  }

  @Override
  public void onStep(FeedStep step) {
    if (step.getType() == OrderType.CONTROL
        && (step.getPrice() == ControlKind.SET_TICK_SIZE.getCode()
            || (step.getPrice() == ControlKind.RESET_IDS.getCode() && step.getFirm() == firm))) {
      tickSizeStep = step.getStep();
    }
  }

  @Override
  public void onEvent(FeedEvent event) {
    if (event.getKind() != EventBatch.TRADE) {
      return;
    }
    boolean isMakerBuying = event.getMakerSide() == OrderFlags.BUY;
    if (event.getMakerFirm() == firm) {
      addReport(event, 'M', event.getMakerOrderId(), isMakerBuying);
    }
    if (event.getTakerFirm() == firm) {
      addReport(event, 'T', event.getTakerOrderId(), !isMakerBuying);
    }
  }

  private void addReport(FeedEvent event, char role, long orderId, boolean isBuy) {
    String tradeId =
        FeedRecord.formatRecordId(event.getStep(), event.getRecordIndex(), event.getTimeMicros());
    var time =
        LocalDateTime.ofInstant(
            Instant.EPOCH.plus(event.getTimeMicros(), ChronoUnit.MICROS), ZoneOffset.UTC);
    var report = new Message();
    report.getHeader().setString(MsgType.FIELD, MsgType.TRADE_CAPTURE_REPORT);
    report.setString(TradeReportID.FIELD, tradeId + "-" + role);
    report.setString(ExecID.FIELD, tradeId + "-" + role);
    report.setString(SecondaryExecID.FIELD, tradeId);
    report.setBoolean(PreviouslyReported.FIELD, false);
    report.setInt(LastQty.FIELD, event.getQuantity());

    report.setUtcDateOnly(TradeDate.FIELD, time.toLocalDate());
    report.setUtcTimeStamp(TransactTime.FIELD, time, true);
    var side = new Group(NoSides.FIELD, Side.FIELD);
    side.setChar(Side.FIELD, isBuy ? Side.BUY : Side.SELL);
    side.setString(OrderID.FIELD, Long.toString(orderId));
    report.addGroup(side);
    reports.add(new PendingReport(report, event.getStep(), orderId, event.getPrice()));
  }
}
