package dev.novara.gateway.orders;

import dev.novara.client.RequestType;
import dev.novara.cluster.command.OrderLabels.Label;
import dev.novara.gateway.store.Commit;
import dev.novara.gateway.store.Json;
import dev.novara.gateway.store.Key;
import dev.novara.gateway.store.Table;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The labels of one firm's open orders, as far as a run of the log shows them. A commit reports a
 * step only after it is final, so a pending replacement applies from its own step on.
 *
 * <p>Two rules show what the run covers. The book accepts a firm's ids only in ascending order, and
 * the gateway commits its requests in the order of their ids.
 */
final class FirmLabels {
  private final Map<Long, Order> ordersByOrderId = new HashMap<>();
  private final Map<Long, Order> ordersByBookOrderId = new HashMap<>();

  /** The pending requests of replacements, by their ids. */
  private final Map<Long, LaneRequest> replacements = new HashMap<>();

  /** Those that were applied as a reduction, by the id that their order keeps. */
  private final Map<Long, LaneRequest> appliedReductions = new HashMap<>();

  /** The last by the first of ids that a session without records has used. */
  private final TreeMap<Long, long[]> foreignRanges = new TreeMap<>();

  /** The value of the present session's range, once it has one. */
  private long @Nullable [] foreignRangeEnd;

  private boolean isSessionForeign;

  /** Whether the run has the commit with which the firm's state begins. */
  private boolean hasFirstCommit;

  /** The run has each request of the gateway from this id on. */
  private long firstRequestId = Long.MAX_VALUE;

  /** The first of those that the run has as a step. */
  private long firstAppliedId = Long.MAX_VALUE;

  /** Whether its result is committed, and with it the results of all requests before the run. */
  private boolean areEarlierRequestsReported;

  void applyCommit(Commit commit) {
    if (commit.index() == 0) {
      hasFirstCommit = true;
      ordersByOrderId.clear();
      ordersByBookOrderId.clear();
      replacements.clear();
      appliedReductions.clear();
      // The gateway of an imported store used a lane, whose registrations look like other binds.
      foreignRanges.clear();
      foreignRangeEnd = null;
    }
    // An import has its requests in any order.
    boolean isImport = commit.lastRequestId() != 0;
    commit.changes().forEach((key, value) -> applyChange(key, value, isImport));
  }

  void applyControl(ControlStep control) {
    if (control.kind() == ControlKind.SET_CANCEL_ON_DISCONNECT) {
      isSessionForeign = control.operand() == 0;
      foreignRangeEnd = isSessionForeign ? foreignRangeEnd : null;
    } else if (control.kind() == ControlKind.RESET_IDS) {
      foreignRanges.clear();
      foreignRangeEnd = null;
    }
  }

  /** Takes a request that the book has accepted. */
  void applyRequest(long id, long targetId) {
    if (isSessionForeign) {
      if (foreignRangeEnd == null) {
        foreignRangeEnd = new long[1];
        foreignRanges.put(id, foreignRangeEnd);
      }
      foreignRangeEnd[0] = id;
      return;
    }
    if (id >= firstRequestId) {
      firstAppliedId = Math.min(firstAppliedId, id);
    }
    LaneRequest request = replacements.get(id);
    if (request != null
        && request.type() == RequestType.REDUCE
        && request.bookOrderId() == targetId) {
      appliedReductions.put(targetId, request);
    }
  }

  /** Returns null if the label depends on steps before the run. */
  @Nullable Label findLabel(long bookOrderId, boolean hasAllRecords) {
    Map.Entry<Long, long[]> foreignRange = foreignRanges.floorEntry(bookOrderId);
    if (foreignRange != null && bookOrderId <= foreignRange.getValue()[0]) {
      return Label.NONE;
    }
    boolean isComplete = hasAllRecords || hasFirstCommit;
    boolean hasRequest = isComplete || bookOrderId >= firstRequestId;
    LaneRequest request = replacements.get(bookOrderId);
    if (request == null) {
      request = appliedReductions.get(bookOrderId);
    }
    if (request == null) {
      Order order = ordersByBookOrderId.get(bookOrderId);
      if (order == null) {
        return hasRequest ? Label.NONE : null;
      }
      return hasRequest || areEarlierRequestsReported
          ? new Label(order.account, order.clOrdId)
          : null;
    }
    // An order has one pending replacement at most, so all earlier ones are committed.
    Order order = ordersByOrderId.get(request.orderId());
    Command command = request.command();
    if (order != null) {
      return new Label(
          command.account().isEmpty() ? order.account : command.account(),
          command.clOrdId().isEmpty() ? order.clOrdId : command.clOrdId());
    }
    if (!command.account().isEmpty()) {
      return new Label(command.account(), command.clOrdId());
    }
    return isComplete ? Label.NONE : null;
  }

  private void applyChange(Key key, byte[] value, boolean isImport) {
    if (key.tableCode() == Table.OPEN_ORDER.getCode()) {
      Order previous = ordersByOrderId.remove((Long) key.name());
      if (previous != null) {
        ordersByBookOrderId.remove(previous.bookOrderId);
      }
      if (value.length > 0) {
        Order order = Json.decodeValue(value, Order.class);
        ordersByOrderId.put(order.orderId, order);
        ordersByBookOrderId.put(order.bookOrderId, order);
      }
    } else if (key.tableCode() == Table.PENDING_REQUEST.getCode()) {
      long id = (Long) key.name();
      if (value.length == 0) {
        removeRequest(id);
        return;
      }
      firstRequestId = isImport ? firstRequestId : Math.min(firstRequestId, id);
      LaneRequest request = Json.decodeValue(value, LaneRequest.class);
      if (request.type() == RequestType.REPLACE
          || (request.type() == RequestType.REDUCE
              && request.command().kind() == Command.Kind.REPLACE)) {
        replacements.put(id, request);
      }
    }
  }

  private void removeRequest(long id) {
    areEarlierRequestsReported |= id == firstAppliedId;
    LaneRequest request = replacements.remove(id);
    if (request != null) {
      appliedReductions.remove(request.bookOrderId(), request);
    }
  }
}
