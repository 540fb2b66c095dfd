package dev.novara.audit.fix;

import dev.novara.audit.record.RemoteConfigs;
import dev.novara.audit.record.Request;
import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.OfferResult;
import dev.novara.client.OrderRequest;
import dev.novara.client.RejectReason;
import dev.novara.client.RemoteClient;
import dev.novara.client.Response;
import dev.novara.client.RevokedSteps;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Trades over the binary protocol between two FIX sessions of a firm. It also cancels, reduces and
 * replaces their orders. Its ids continue the firm's last one, which a lost FIX request may have.
 */
public final class BinaryTrader {
  private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_REQUEST_COUNT = 30;
  private static final int TARGET_COUNT = 16;

  /** A request, and its final result. */
  public record Result(long step, Request request, int resultCode) {}

  private final int firm;
  private final List<ClusterConfig.Gateway> gateways;
  private final RandomGenerator random;
  private final boolean hasLargeIds;
  private final List<Result> results = new ArrayList<>();
  private final List<Long> targetIds = new ArrayList<>();
  private final Map<Long, Request> requestsBySequence = new HashMap<>();
  private long lastId;

  /** With {@code hasLargeIds}, each period starts at the time in nanoseconds. */
  BinaryTrader(
      int firm, List<ClusterConfig.Gateway> gateways, RandomGenerator random, boolean hasLargeIds) {
    this.firm = firm;
    this.gateways = gateways;
    this.random = random;
    this.hasLargeIds = hasLargeIds;
  }

  /** Returns the final results by ascending step. */
  List<Result> getResults() {
    return results;
  }

  void addTarget(long bookOrderId) {
    if (targetIds.size() == TARGET_COUNT) {
      targetIds.removeFirst();
    }
    targetIds.add(bookOrderId);
  }

  /** Trades, and closes once each request has its outcome. Returns false if it could not bind. */
  boolean runPeriod(BooleanSupplier isStopping) {
    try (RemoteClient client = tryOpenClient()) {
      if (client == null) {
        return false;
      }
      long deadlineNanos = System.nanoTime() + CONNECT_TIMEOUT_NANOS;
      while (client.getConnectionState() != ConnectionState.CONNECTED) {
        if (System.nanoTime() > deadlineNanos) {
          return false;
        }
        pollClient(client);
      }
      sendRequests(client, isStopping);
      return true;
    }
  }

  private @Nullable RemoteClient tryOpenClient() {
    try {
      return RemoteClient.open(
          RemoteConfigs.createConfig(gateways, firm), new Listener(), new LaneClientOptions());
    } catch (NovaraException _) {
      return null;
    }
  }

  private void sendRequests(RemoteClient client, BooleanSupplier isStopping) {
    requestsBySequence.clear();
    // Its rejection as a duplicate names the firm's last id.
    lastId = 1;
    offerRequest(client, new Request(firm, OrderType.CANCEL, 0, lastId, lastId, 0, 0));
    waitForOutcomes(client, isStopping);
    if (hasLargeIds) {
      lastId = Math.max(lastId, TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()));
    }
    for (int count = random.nextInt(1, MAX_REQUEST_COUNT); count > 0; count--) {
      offerRequest(client, drawRequest(++lastId));
      pollClient(client);
    }
    waitForOutcomes(client, isStopping);
  }

  private Request drawRequest(long id) {
    int side = random.nextBoolean() ? OrderFlags.BUY : OrderFlags.SELL;
    int price = FixRequestGenerator.MID_PRICE + random.nextInt(-12, 13);
    int quantity = random.nextInt(1, 30);
    long targetId = targetIds.isEmpty() ? 1 : targetIds.get(random.nextInt(targetIds.size()));
    return switch (random.nextInt(10)) {
      case 0 -> new Request(firm, OrderType.CANCEL, 0, id, targetId, 0, 0);
      case 1, 2 -> new Request(firm, OrderType.REDUCE, 0, id, targetId, 0, 1 + quantity / 8);
      case 3, 4 -> new Request(firm, OrderType.REPLACE, 0, id, targetId, price, quantity);
      case 5 -> new Request(firm, OrderType.IOC, side, id, 0, price, quantity);
      default -> new Request(firm, OrderType.LIMIT, side, id, 0, price, quantity);
    };
  }

  private void offerRequest(RemoteClient client, Request request) {
    long sequence = client.getNextSequence();
    OrderRequest words =
        new OrderRequest()
            .setWords(
                StepBatch.packHeader(firm, request.type(), request.flags()),
                request.orderId(),
                request.targetOrderId(),
                StepBatch.packPriceQuantity(request.price(), request.quantity()));
    if (client.offer(words) == OfferResult.ENQUEUED) {
      requestsBySequence.put(sequence, request);
    }
  }

  private void waitForOutcomes(RemoteClient client, BooleanSupplier isStopping) {
    while (!requestsBySequence.isEmpty()) {
      if (isStopping.getAsBoolean()) {
        throw new IllegalStateException("no outcome for " + requestsBySequence.values());
      }
      pollClient(client);
    }
  }

  private static void pollClient(RemoteClient client) {
    if (client.poll() == 0) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  private final class Listener implements LaneListener {
    @Override
    public void onResponse(Response response) {
      if (response.isBusy()) {
        removeRequest(response);
      }
    }

    @Override
    public void onFinal(Response response) {
      results.add(
          new Result(response.getStep(), removeRequest(response), response.getResultCode()));
      if (response.getRejectReason() == RejectReason.DUPLICATE_ID) {
        lastId = Math.max(lastId, response.getLastAppliedId());
      } else if (response.getRestingQuantity() > 0) {
        addTarget(response.getClientOrderId());
      }
    }

    @Override
    public void onRevoked(Response response) {
      removeRequest(response);
    }

    /** The FIX sessions report the events. */
    @Override
    public void onEventGap(long firstStep, long lastStep) {}

    /** No earlier period has left an open result. */
    @Override
    public void onStepsRevoked(RevokedSteps steps) {}

    private Request removeRequest(Response response) {
      Request request = requestsBySequence.remove(response.getSequence());
      if (request == null || request.orderId() != response.getClientOrderId()) {
        throw new IllegalStateException(response + " is the outcome of " + request);
      }
      return request;
    }
  }
}
