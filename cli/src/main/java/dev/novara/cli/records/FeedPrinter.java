package dev.novara.cli.records;

import dev.novara.cli.FeedNames;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;

/** Prints feed records as CSV rows. A hidden or unused field is empty. */
final class FeedPrinter extends RecordPrinter {
  private static final String HEADER =
      "step,epoch,record,firm,client_order_id,side,price,quantity,target_order_id,"
          + "result,traded,removed,resting,maker_firm,maker_order_id,time";

  FeedPrinter(long firstStep, long lastStep) {
    super(HEADER, firstStep, lastStep);
  }

  @Override
  public void onStep(FeedStep step) {
    ControlStep control = step.getControl();
    if (control != null) {
      String firm = control.kind().hasFirm() ? formatFirm(control.firm()) : "";
      String result = FeedNames.getResultName(step.getResultCode());
      appendRow(step, control.formatAction(), firm, "", "", "", "", "", result, "", "", "", "", "");
      return;
    }
    appendRow(
        step,
        step.isBlank() ? "" : FeedNames.getTypeName(step.getType()),
        formatFirm(step.getFirm()),
        formatNonzero(step.getClientOrderId()),
        FeedNames.getRequestSideName(step.getType(), step.getFlags()),
        formatNonzero(step.getPrice()),
        formatNonzero(step.getQuantity()),
        formatNonzero(step.getTargetOrderId()),
        step.isBlank() ? "" : FeedNames.getResultName(step.getResultCode()),
        formatNonzero(step.getTradedQuantity()),
        formatNonzero(step.getRemovedQuantity()),
        "",
        "",
        "");
  }

  /** The side of an event is the maker's. */
  @Override
  public void onEvent(FeedEvent event) {
    boolean hasMaker = event.getKind() != EventBatch.COMPLETE;
    String price = formatNonzero(event.getPrice());
    String quantity = formatNonzero(event.getQuantity());
    appendRow(
        event,
        FeedNames.getEventName(event.getKind()),
        formatFirm(event.getTakerFirm()),
        formatNonzero(event.getTakerOrderId()),
        hasMaker ? FeedNames.getSideName(event.getMakerSide()) : "",
        hasMaker ? price : "",
        hasMaker ? quantity : "",
        "",
        "",
        hasMaker ? "" : price,
        "",
        hasMaker ? "" : quantity,
        hasMaker ? formatFirm(event.getMakerFirm()) : "",
        formatNonzero(event.getMakerOrderId()));
  }

  private void appendRow(FeedRecord feedRecord, String... fields) {
    if (feedRecord.getStep() <= lastStep) {
      rows.append(feedRecord.getStep()).append(',').append(feedRecord.getEpoch()).append(',');
      rows.append(String.join(",", fields)).append(',');
      rows.append(timeFormat.formatTime(feedRecord.getTimeMicros())).append('\n');
    }
  }
}
