package dev.novara.audit.check;

import dev.novara.audit.check.LogStep.Event;
import dev.novara.audit.record.Request;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.FeedRecord;
import java.util.function.Consumer;

/** Checks that one firm's feed shows other firms' steps only in the documented anonymous forms. */
final class AnonymityChecker implements Consumer<LogStep> {
  private final int firm;
  private final Findings findings;

  AnonymityChecker(int firm, Findings findings) {
    this.firm = firm;
    this.findings = findings;
  }

  @Override
  public void accept(LogStep step) {
    if (!isPermitted(step) || !step.outcome().events().stream().allMatch(this::isPermitted)) {
      findings.addViolation(Promise.ANONYMITY, "firm %d sees %.1500s".formatted(firm, step));
    }
  }

  private boolean isPermitted(LogStep step) {
    Request request = step.request();
    if (request.firm() == firm || isPublic(request)) {
      return true;
    }
    int code = step.outcome().resultCode();
    boolean hasOrder = request.price() != 0 || request.quantity() != 0;
    int tradedQuantity = (int) step.outcome().detail();
    return isOwnOrHidden(request.firm(), request.orderId())
        && request.targetOrderId() == 0
        && (request.flags() & ~OrderFlags.SELL) == 0
        && tradedQuantity == 0
        && switch (request.type()) {
          case OrderType.LIMIT, OrderType.REPLACE -> code == ResultCode.RESTING;
          case OrderType.CANCEL -> code == ResultCode.ACCEPTED && !hasOrder;
          default -> request.type() == 0 && request.flags() == 0 && code == 0 && !hasOrder;
        };
  }

  private static boolean isPublic(Request request) {
    return request.type() == OrderType.CONTROL
        && switch (ReferenceControls.decodeControl(request).kind()) {
          case HALT,
              RESUME,
              CLOSE,
              SET_VENUE_LIMIT,
              SET_PRICE_BAND,
              MOVE_PRICE_BAND,
              SET_TICK_SIZE ->
              true;
          default -> false;
        };
  }

  private boolean isPermitted(Event event) {
    return isOwnOrHidden(event.takerFirm(), event.takerOrderId())
        && (event.kind() == Event.COMPLETION
            || isOwnOrHidden(event.makerFirm(), event.makerOrderId()));
  }

  private boolean isOwnOrHidden(int shownFirm, long orderId) {
    return shownFirm == firm || (shownFirm == FeedRecord.HIDDEN_FIRM && orderId == 0);
  }
}
