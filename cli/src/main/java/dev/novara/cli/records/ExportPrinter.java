package dev.novara.cli.records;

import dev.novara.cli.FeedNames;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.block.StepFormat;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedStep;

/** Prints one row for each step: its request in the columns of an order file, and its result. */
final class ExportPrinter extends RecordPrinter {
  private static final String HEADER =
      "step,epoch,firm,type,client_order_id,side,price,quantity,target_order_id,"
          + "self_trade_prevention,post_only,keep_quantity,time,result,removed,traded,resting,day";

  /** The cells after the totals of the current step. */
  private String rowEnd = "";

  ExportPrinter(long firstStep, long lastStep) {
    super(HEADER, firstStep, lastStep);
  }

  @Override
  public void onStep(FeedStep step) {
    int type = step.getType();
    rows.append(step.getStep()).append(',').append(step.getEpoch()).append(',');
    rows.append(step.getFirm()).append(',').append(FeedNames.getTypeName(type)).append(',');
    appendCell(step.getClientOrderId(), true);
    rows.append(FeedNames.getRequestSideName(type, step.getFlags())).append(',');
    appendCell(step.getPrice(), StepFormat.hasPrice(type));
    appendCell(step.getQuantity(), StepFormat.hasQuantity(type));
    appendCell(step.getTargetOrderId(), StepFormat.hasTarget(type));
    appendFlag((step.getFlags() & OrderFlags.SELF_TRADE_PREVENTION) != 0);
    appendFlag(OrderFlags.isPostOnlyReplace(type, step.getFlags()));
    appendFlag((step.getFlags() & OrderFlags.KEEP_QUANTITY) != 0);
    rowEnd = OrderFlags.isDayOrder(type, step.getFlags()) ? ",true\n" : ",\n";
    rows.append(timeFormat.formatTime(step.getTimeMicros())).append(',');
    if (step.isBlank()) {
      rows.append(",,,").append(rowEnd);
      return;
    }
    rows.append(FeedNames.getResultName(step.getResultCode())).append(',');
    appendCell(step.getRemovedQuantity(), true);
    if (step.getResultCode() != ResultCode.PENDING) {
      appendTotals(step.getTradedQuantity(), step.getRestingQuantity());
    }
  }

  /** The completion of a long order ends its row. */
  @Override
  public void onEvent(FeedEvent event) {
    if (event.getKind() == EventBatch.COMPLETE) {
      appendTotals(event.getPrice(), event.getQuantity());
    }
  }

  private void appendTotals(int tradedQuantity, int restingQuantity) {
    rows.append(tradedQuantity).append(',').append(restingQuantity).append(rowEnd);
  }

  private void appendFlag(boolean isSet) {
    rows.append(isSet ? "true," : ",");
  }

  private void appendCell(long value, boolean isUsed) {
    if (isUsed) {
      rows.append(value);
    }
    rows.append(',');
  }
}
