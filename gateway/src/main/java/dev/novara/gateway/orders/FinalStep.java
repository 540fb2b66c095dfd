package dev.novara.gateway.orders;

import dev.novara.client.EventKind;
import dev.novara.client.OrderEvent;
import dev.novara.client.RejectReason;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.gateway.lane.RegistrationTracker;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.FeedStep;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Everything that one final step did to one firm. */
public final class FinalStep {
  public final int firm;
  public final int epoch;
  public final long step;
  final long timeMicros;
  public final List<Event> events = new ArrayList<>();

  /** The cause of the cancel events. A close is the one step of no firm that has any. */
  public CancelCause cancelCause = CancelCause.END_OF_DAY;

  /** Whether the step's own order rests at its end. */
  public boolean isOrderResting;

  /** The timeout of cancel on disconnect that the step sets, 0 if it ends one, or else -1. */
  public long disconnectTimeoutNanos = -1;

  /** The firm's status after this step, or null if the lane has not tracked it. */
  public RegistrationTracker.@Nullable Status registrationStatus;

  /** The firm's request, if the step was one. */
  public @Nullable Result result;

  /** The gateway's request to which {@link #result} belongs, or null. */
  public @Nullable LaneRequest request;

  public FinalStep(int firm, int epoch, long step, long timeMicros) {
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

  /**
   * A fill or a cancel. {@code recordIndex} is its position in the feed's step, or 0 if unknown.
   */
  public record Event(
      EventKind kind, int recordIndex, long bookOrderId, Side side, int price, int quantity) {
    public static Event copyOf(OrderEvent event) {
      return new Event(
          event.getKind(),
          0,
          event.getClientOrderId(),
          event.getSide(),
          event.getPrice(),
          event.getQuantity());
    }
  }

  /** Returns the count of parts that are reported one at a time: the result and each event. */
  public int getPartCount() {
    return 1 + events.size();
  }
}
