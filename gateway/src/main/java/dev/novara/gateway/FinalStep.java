package dev.novara.gateway;

import dev.novara.client.EventKind;
import dev.novara.client.OrderEvent;
import dev.novara.client.RejectReason;
import dev.novara.client.RequestType;
import dev.novara.client.Response;
import dev.novara.client.Side;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.FeedStep;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Everything that one final step did to one firm. */
final class FinalStep {
  final int firm;
  final int epoch;
  final long step;
  final List<Event> events = new ArrayList<>();

  /** The firm's request, if the step was one. */
  @Nullable Result result;

  /** The gateway's request to which {@link #result} belongs, or null. */
  @Nullable LaneRequest request;

  FinalStep(int firm, int epoch, long step) {
    this.firm = firm;
    this.epoch = epoch;
    this.step = step;
  }

  /** A request and its first response, whose {@code code} is a {@link ResultCode}. */
  record Result(
      long id, RequestType type, long targetId, int price, int quantity, int code, long detail) {
    static Result copyOf(Response response) {
      return new Result(
          response.getClientOrderId(),
          response.getType(),
          response.getTargetOrderId(),
          response.getPrice(),
          response.getQuantity(),
          response.getResultCode(),
          response.getDetail());
    }

    static Result copyOf(FeedStep step) {
      return new Result(
          step.getClientOrderId(),
          RequestType.fromCode(step.getType()),
          step.getTargetOrderId(),
          step.getPrice(),
          step.getQuantity(),
          step.getResultCode(),
          step.getResultDetail());
    }

    RejectReason getRejectReason() {
      return RejectReason.fromCode(code);
    }

    int getRemovedQuantity() {
      return ResultCode.isRejection(code) ? 0 : (int) (detail >>> 32);
    }
  }

  /** An order event. The {@code quantity} of a completion is the quantity that rests. */
  record Event(EventKind kind, long bookOrderId, Side side, int price, int quantity) {
    static Event copyOf(OrderEvent event) {
      return new Event(
          event.getKind(),
          event.getClientOrderId(),
          event.getSide(),
          event.getPrice(),
          event.getKind() == EventKind.COMPLETE ? event.getRestingQuantity() : event.getQuantity());
    }
  }

  /** Returns whether the step's own order rests at its end. */
  boolean isOrderResting() {
    return (result != null && result.code() == ResultCode.RESTING)
        || events.stream()
            .anyMatch(event -> event.kind() == EventKind.COMPLETE && event.quantity() > 0);
  }
}
