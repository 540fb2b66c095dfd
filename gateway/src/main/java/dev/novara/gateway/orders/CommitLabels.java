package dev.novara.gateway.orders;

import dev.novara.client.RequestType;
import dev.novara.cluster.command.OrderLabels;
import dev.novara.gateway.store.CommitCodec;
import dev.novara.gateway.store.Json;
import dev.novara.gateway.store.Key;
import dev.novara.gateway.store.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Follows the open orders and pending replacements in the firms' commits. */
public final class CommitLabels implements OrderLabels {
  private final CommitCodec codec = new CommitCodec();
  private final Map<Integer, FirmLabels> firms = new HashMap<>();

  private static final class FirmLabels {
    final List<byte[]> partialRecords = new ArrayList<>();
    final Map<Long, Order> ordersByOrderId = new HashMap<>();
    final Map<Long, Order> ordersByBookOrderId = new HashMap<>();

    /** By the id that its order will have. */
    final Map<Long, LaneRequest> replacements = new HashMap<>();
  }

  @Override
  public void addRecord(int firm, byte[] record) {
    if (!CommitCodec.isCommitRecord(record)) {
      return;
    }
    FirmLabels labels = firms.computeIfAbsent(firm, _ -> new FirmLabels());
    if (CommitCodec.isFirstRecord(record)) {
      labels.partialRecords.clear();
    } else if (labels.partialRecords.isEmpty()) {
      return;
    }
    labels.partialRecords.add(record);
    if (CommitCodec.isLastRecord(record)) {
      codec
          .decodeCommit(labels.partialRecords)
          .changes()
          .forEach((key, value) -> applyChange(labels, key, value));
      labels.partialRecords.clear();
    }
  }

  @Override
  public @Nullable Label findLabel(int firm, long bookOrderId) {
    FirmLabels labels = firms.get(firm);
    if (labels == null) {
      return null;
    }
    LaneRequest request = labels.replacements.get(bookOrderId);
    Order order =
        request == null
            ? labels.ordersByBookOrderId.get(bookOrderId)
            : labels.ordersByOrderId.get(request.orderId());
    if (request != null && order != null) {
      Command command = request.command();
      return new Label(
          command.account().isEmpty() ? order.account : command.account(),
          command.clOrdId().isEmpty() ? order.clOrdId : command.clOrdId());
    }
    return order == null ? null : new Label(order.account, order.clOrdId);
  }

  private static void applyChange(FirmLabels labels, Key key, byte[] value) {
    if (key.tableCode() == Table.OPEN_ORDER.getCode()) {
      Order previous = labels.ordersByOrderId.remove((Long) key.name());
      if (previous != null) {
        labels.ordersByBookOrderId.remove(previous.bookOrderId);
      }
      if (value.length > 0) {
        Order order = Json.decodeValue(value, Order.class);
        labels.ordersByOrderId.put(order.orderId, order);
        labels.ordersByBookOrderId.put(order.bookOrderId, order);
      }
    } else if (key.tableCode() == Table.PENDING_REQUEST.getCode()) {
      LaneRequest request = value.length == 0 ? null : Json.decodeValue(value, LaneRequest.class);
      labels.replacements.compute(
          (Long) key.name(),
          (_, _) -> request != null && request.type() == RequestType.REPLACE ? request : null);
    }
  }
}
