package dev.novara.gateway.orders;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.novara.client.EventKind;
import dev.novara.client.RejectReason;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.FeedStep;
import org.jspecify.annotations.Nullable;

/** Everything that one final step did to one firm. It is stored but for transient fields. */
public final class FinalStep {
  public final int firm;
  public final int epoch;
  public final long step;
  final long timeMicros;
  public final EventList events = new EventList();

  /** The cause of the cancel events. A close is the one step of no firm that has any. */
  public CancelCause cancelCause = CancelCause.END_OF_DAY;

  /** Whether the step's own order rests at its end. */
  public boolean isOrderResting;

  /**
   * The timeout of cancel on disconnect that the step sets, 0 if it ends one, or else -1. In a
   * firm's queue, another program's bind has 0, because it ends the registration of a FIX session.
   */
  public long disconnectTimeoutNanos = -1;

  /** Whether the step is the fence of a FIX gateway's bind. */
  public transient boolean isGatewayBind;

  /** The operator's or the venue's control that the step is, or null. */
  public @Nullable ControlKind control;

  /** Whether a FIX session had bound the firm when it sent {@link #result}. */
  public boolean isFixRequest;

  /** The firm's request, if the step was one. */
  public @Nullable Result result;

  /** The gateway's request to which {@link #result} belongs, or null. */
  public transient @Nullable LaneRequest request;

  @JsonCreator
  public FinalStep(
      @JsonProperty("firm") int firm,
      @JsonProperty("epoch") int epoch,
      @JsonProperty("step") long step,
      @JsonProperty("timeMicros") long timeMicros) {
    this.firm = firm;
    this.epoch = epoch;
    this.step = step;
    this.timeMicros = timeMicros;
  }

  /** A request and its first response, whose {@code code} is a {@link ResultCode}. */
  public record Result(
      long id,
      RequestType type,
      int flags,
      long targetId,
      int price,
      int quantity,
      int code,
      long detail) {

    public static Result copyOf(FeedStep step) {
      return new Result(
          step.getClientOrderId(),
          RequestType.fromCode(step.getType()),
          step.getFlags(),
          step.getTargetOrderId(),
          step.getPrice(),
          step.getQuantity(),
          step.getResultCode(),
          step.getResultDetail());
    }

    RejectReason getRejectReason() {
      return RejectReason.fromCode(code);
    }

    boolean hasTarget() {
      return type == RequestType.CANCEL
          || type == RequestType.REDUCE
          || type == RequestType.REPLACE;
    }

    /** Returns whether the book has accepted an order with this {@code id}. */
    boolean entersOrder() {
      return switch (type) {
        case LIMIT, IOC, MARKET, FOK, POST_ONLY, REPLACE -> !ResultCode.isRejection(code);
        case CANCEL, REDUCE, MASS_CANCEL, INVALID -> false;
      };
    }

    int getRemovedQuantity() {
      return ResultCode.isRejection(code) ? 0 : (int) (detail >>> 32);
    }
  }

  /** A fill or a cancel. {@code recordIndex} is its position in the feed's step. */
  public record Event(
      EventKind kind, int recordIndex, long bookOrderId, Side side, int price, int quantity) {}

  /** Returns whether it has nothing for the firm's FIX session. */
  public boolean isEmpty() {
    return result == null && control == null && disconnectTimeoutNanos < 0 && events.isEmpty();
  }

  /** Keeps only what has changed the orders with ids up to {@code lastOrderId}. */
  public void removeOrdersAbove(long lastOrderId) {
    events.removeIf(event -> event.bookOrderId > lastOrderId);
    if (result != null
        && !(result.hasTarget()
            && result.targetId <= lastOrderId
            && result.getRemovedQuantity() > 0)) {
      result = null;
    }
  }

  /** Returns the count of parts that are reported one at a time: the result and each event. */
  public int getPartCount() {
    return 1 + events.size();
  }
}
