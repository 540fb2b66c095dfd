package dev.novara.gateway.orders;

import dev.novara.client.RequestType;
import dev.novara.gateway.orders.Command.Kind;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Store.Counter;
import dev.novara.gateway.store.Table;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Hashing;
import org.agrona.concurrent.EpochMicroClock;
import org.jspecify.annotations.Nullable;

/** One firm's lane requests whose outcome it has not been told, and its client order ids. */
public final class PendingRequests {
  /** A firm with this many requests that are not final gets BUSY for further orders. */
  public static final int MAX_COUNT = 4096;

  /** The counter that has the id of the log's incarnation. */
  public static final String INCARNATION_NAME = "incarnation";

  private static final String NEXT_ID_NAME = "next_id";

  /** A burst of requests gets less far ahead of the time, and a restore takes longer. */
  private static final long MAX_EVEN_ID_LEAD_MICROS = 100_000;

  private final Store store;
  private final int firm;
  private final OrderTable orders;
  private final Consumer<LaneRequest> requestSink;
  private final EpochMicroClock utcClock;
  private final Counter nextId;

  /** The time at which the previous owner loaded the firm. */
  private final long previousLoadMicros;

  private final Map<Long, LaneRequest> requestsById = new LinkedHashMap<>();
  private final Map<String, LaneRequest> requestsByClOrdId = new HashMap<>();
  private int massCancelCount;
  private int disconnectCancelCount;

  public PendingRequests(
      Store store,
      int firm,
      OrderTable orders,
      EpochMicroClock utcClock,
      Consumer<LaneRequest> requestSink) {
    this.utcClock = utcClock;
    this.store = store;
    this.firm = firm;
    this.orders = orders;
    this.requestSink = requestSink;
    nextId = store.loadCounter(NEXT_ID_NAME, 0);
    long nowMicros = utcClock.microTime();
    Counter loadMicros = store.loadCounter("load_time_micros", nowMicros);
    previousLoadMicros = loadMicros.getValue();
    loadMicros.setValue(nowMicros);
    // Ids that continue at the time in microseconds exceed those of steps that a restore has lost.
    skipIds(utcClock.microTime());
    store.listValues(Table.PENDING_REQUEST, LaneRequest.class).forEach(this::indexRequest);
  }

  /** Returns the stored {@link #getNextId}, or 0, and changes nothing. */
  static long readNextId(Store store) {
    return Objects.requireNonNullElse(store.findValue(Table.COUNTER, NEXT_ID_NAME, Long.class), 0L);
  }

  public Collection<LaneRequest> getRequests() {
    return requestsById.values();
  }

  @Nullable LaneRequest findRequest(String clOrdId) {
    return requestsByClOrdId.get(clOrdId);
  }

  /** Returns the request that {@code result} completes, or null. */
  public @Nullable LaneRequest findRequest(FinalStep.Result result) {
    LaneRequest request = requestsById.get(result.id());
    return request != null && request.matches(result) ? request : null;
  }

  /** Returns whether {@code id} is the first of a replacement's two requests in store version 1. */
  boolean isFirstOfTwo(long id) {
    LaneRequest request = requestsById.get(id);
    return request != null && Boolean.FALSE.equals(request.isLast());
  }

  /** Returns the open order that the book knows, or is about to know, as {@code id}, or null. */
  public @Nullable Order findOrder(long id) {
    LaneRequest request = requestsById.get(id);
    return request == null ? orders.findOpenOrder(id) : orders.findOpenOrder(request);
  }

  public boolean hasDisconnectCancel() {
    return disconnectCancelCount > 0;
  }

  /**
   * Orders leave the capacity for cancels untouched. An order has at most one pending cancel. No
   * order follows a pending cancel on disconnect, which may have to be repeated.
   */
  boolean hasCapacity(Kind kind) {
    return switch (kind) {
      case CANCEL -> true;
      case MASS_CANCEL -> massCancelCount < MAX_COUNT;
      default -> requestsById.size() < MAX_COUNT && !hasDisconnectCancel();
    };
  }

  public long getNextId() {
    return nextId.getValue();
  }

  /** Returns an id that no request will have. */
  long takeId() {
    return nextId.getAndIncrement();
  }

  /**
   * Returns the id of a new request, which is at least the time in microseconds. It is odd if it is
   * far ahead of that time, and otherwise even, so the clock never reaches one that a restore has
   * lost.
   */
  long takeRequestId() {
    long nowMicros = utcClock.microTime();
    skipIds(nowMicros);
    long id = nextId.getValue();
    boolean isAhead = id - nowMicros > MAX_EVEN_ID_LEAD_MICROS;
    nextId.setValue(isAhead ? id | 1 : id + (id & 1));
    return takeId();
  }

  /** Passes the ids that a restore has lost. A firm takes fewer than one in two microseconds. */
  public void skipLostIds() {
    long nowMicros = utcClock.microTime();
    if (nextId.getValue() > nowMicros + 1) {
      // They continue another program's id, so the time is no upper bound of them.
      skipIds(nextId.getValue() + nowMicros - previousLoadMicros);
    }
  }

  /**
   * Continues after {@code lastId} of another program. If that is above the time, a lost history
   * can have continued there too, so each restore has its own random distance, below 2^32.
   */
  void skipForeignIds(long lastId) {
    long incarnation =
        Objects.requireNonNullElse(
            store.findValue(Table.COUNTER, INCARNATION_NAME, Long.class), 0L);
    long distance = Integer.toUnsignedLong(Hashing.hash(incarnation));
    skipIds(lastId > utcClock.microTime() ? lastId + distance : lastId);
  }

  /** Makes all further ids greater than {@code lastId}. */
  private void skipIds(long lastId) {
    nextId.setValue(Math.max(nextId.getValue(), lastId + 1));
  }

  /** Stores a request, and sends it after the next commit. A new order's id is already taken. */
  void submitRequest(
      Command command,
      @Nullable Order order,
      RequestType type,
      long bookOrderId,
      int price,
      int quantity) {
    var request =
        new LaneRequest(
            command,
            firm,
            command.kind() == Kind.NEW ? bookOrderId : takeRequestId(),
            order == null ? 0 : order.orderId,
            type,
            bookOrderId,
            order == null ? 0 : order.bookOrderId,
            price,
            quantity,
            null);
    store.putValue(Table.PENDING_REQUEST, request.id(), request);
    indexRequest(request);
    requestSink.accept(request);
  }

  public void removeRequest(LaneRequest request) {
    store.deleteValue(Table.PENDING_REQUEST, request.id());
    requestsById.remove(request.id());
    requestsByClOrdId.remove(request.command().clOrdId());
    markPending(request, false);
  }

  private void indexRequest(LaneRequest request) {
    requestsById.put(request.id(), request);
    requestsByClOrdId.put(request.command().clOrdId(), request);
    markPending(request, true);
  }

  private void markPending(LaneRequest request, boolean isPending) {
    Kind kind = request.command().kind();
    Order order = orders.findOpenOrder(request);
    if (kind == Kind.MASS_CANCEL) {
      massCancelCount += isPending ? 1 : -1;
    } else if (kind == Kind.DISCONNECT_CANCEL) {
      disconnectCancelCount += isPending ? 1 : -1;
    } else if (order != null && kind == Kind.CANCEL) {
      order.hasPendingCancel = isPending;
    } else if (order != null && kind == Kind.REPLACE) {
      long bookOrderId = request.isCancel() ? request.bookOrderId() : request.id();
      order.replacementBookOrderId = isPending ? bookOrderId : 0;
    }
  }
}
