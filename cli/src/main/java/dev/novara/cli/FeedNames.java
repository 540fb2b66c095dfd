package dev.novara.cli;

import dev.novara.client.RejectReason;
import dev.novara.client.RequestType;
import dev.novara.cluster.command.EnumNames;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;

/** The printed names of the codes in feed records. */
public final class FeedNames {
  private FeedNames() {}

  public static String getTypeName(int type) {
    return switch (type) {
      case OrderType.DISCONNECT_CANCEL -> "disconnect_cancel";
      case OrderType.CONTROL -> "control";
      default -> EnumNames.toLowerCase(RequestType.fromCode(type));
    };
  }

  public static String getSideName(int flags) {
    return (flags & OrderFlags.SELL) == 0 ? "buy" : "sell";
  }

  /** Returns an empty string for a type that has no side of its own. */
  public static String getRequestSideName(int type, int flags) {
    return type >= OrderType.LIMIT && type <= OrderType.POST_ONLY ? getSideName(flags) : "";
  }

  public static String getResultName(int resultCode) {
    return switch (resultCode) {
      case ResultCode.ACCEPTED -> "accepted";
      case ResultCode.RESTING -> "resting";
      case ResultCode.FILLED -> "filled";
      case ResultCode.PENDING -> "pending";
      default -> EnumNames.toLowerCase(RejectReason.fromCode(resultCode));
    };
  }

  public static String getEventName(int kind) {
    return switch (kind) {
      case EventBatch.TRADE -> "trade";
      case EventBatch.CANCEL -> "removal";
      case EventBatch.COMPLETE -> "complete";
      default -> "event" + kind;
    };
  }
}
