package dev.novara.gateway.dropcopy;

import dev.novara.client.feed.FeedListener;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.orders.TickSizes;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedRecord;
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
  private final Queue<Message> reports = new ArrayDeque<>();

  TradeReports(int firm, TickSizes tickSizes) {
    this.firm = firm;
    this.tickSizes = tickSizes;
  }

  @Nullable Message pollReport() {
    return reports.poll();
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
    Instrument instrument = tickSizes.getInstrument(orderId);
    var report = new Message();
    report.getHeader().setString(MsgType.FIELD, MsgType.TRADE_CAPTURE_REPORT);
    report.setString(TradeReportID.FIELD, tradeId + "-" + role);
    report.setString(ExecID.FIELD, tradeId + "-" + role);
    report.setString(SecondaryExecID.FIELD, tradeId);
    report.setBoolean(PreviouslyReported.FIELD, false);
    report.setString(Symbol.FIELD, instrument.symbol());
    report.setInt(LastQty.FIELD, event.getQuantity());
    report.setString(LastPx.FIELD, instrument.formatPrice(event.getPrice()));
    report.setUtcDateOnly(TradeDate.FIELD, time.toLocalDate());
    report.setUtcTimeStamp(TransactTime.FIELD, time, true);
    var side = new Group(NoSides.FIELD, Side.FIELD);
    side.setChar(Side.FIELD, isBuy ? Side.BUY : Side.SELL);
    side.setString(OrderID.FIELD, Long.toString(orderId));
    report.addGroup(side);
    reports.add(report);
  }
}
