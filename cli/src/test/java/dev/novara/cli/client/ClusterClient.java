package dev.novara.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.ConnectionState;
import dev.novara.client.EventKind;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderEvent;
import dev.novara.client.OrderRequest;
import dev.novara.client.ReplicaFeed;
import dev.novara.client.Response;
import dev.novara.client.RevokedSteps;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A lane client of a real cluster, with the totals of its callbacks. */
final class ClusterClient implements LaneListener, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  final LaneClient client;
  long appliedCount;
  int lastEpoch;
  long busyCount;
  long finalCount;
  long revokedCount;
  long filledQuantity;
  long finalFilledQuantity;
  final List<String> gaps = new ArrayList<>();

  ClusterClient(ClusterConfig config, int sequencerIndex, int lane, Path stateFile) {
    this(config, sequencerIndex, lane, new LaneClientOptions().setStateFile(stateFile));
  }

  ClusterClient(ClusterConfig config, int sequencerIndex, int lane, LaneClientOptions options) {
    var addresses = config.getFeedAddresses();
    client =
        LaneClient.open(
            config.sequencers().get(sequencerIndex).laneDirectory(),
            lane,
            this,
            options.setFeed(ReplicaFeed.open(config.keyDirectory(), lane, addresses)));
    try {
      pollUntil(() -> client.getConnectionState() == ConnectionState.CONNECTED);
    } catch (RuntimeException exception) {
      client.close();
      throw exception;
    }
  }

  static List<OpenOrders.Order> queryOrders(ClusterConfig config, int firm) {
    try (FeedQueries queries =
        FeedQueries.create(
            KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.OPERATOR),
            config.getFeedAddresses(),
            TIMEOUT)) {
      return queries.getOpenOrders(firm, 0, 0).orders();
    }
  }

  /** Sends {@code request} until its response is not BUSY. */
  void applyRequest(OrderRequest request) {
    long initialCount = appliedCount;
    pollUntil(
        () -> {
          if (appliedCount == initialCount && client.getUnansweredCount() == 0) {
            client.offer(request);
          }
          return appliedCount > initialCount;
        });
  }

  /** Sends {@code request} once, and returns whether it was applied. */
  boolean tryRequest(OrderRequest request) {
    long initialCount = appliedCount;
    client.offer(request);
    pollUntil(() -> client.getUnansweredCount() == 0);
    return appliedCount > initialCount;
  }

  void pollUntilSettled() {
    pollUntil(() -> !client.hasOpenResults());
  }

  void pollUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("time past the timeout").isNegative();
      if (client.poll() == 0) {
        LockSupport.parkNanos(100_000);
      }
    }
  }

  @Override
  public void onResponse(Response response) {
    busyCount += response.isBusy() ? 1 : 0;
    lastEpoch = Math.max(lastEpoch, response.getEpoch());
    appliedCount += response.isBusy() ? 0 : 1;
  }

  @Override
  public void onFinal(Response response) {
    finalCount++;
  }

  @Override
  public void onRevoked(Response response) {
    revokedCount++;
  }

  @Override
  public void onEvent(OrderEvent event) {
    filledQuantity += getFilledQuantity(event);
  }

  @Override
  public void onEventFinal(OrderEvent event) {
    finalFilledQuantity += getFilledQuantity(event);
  }

  @Override
  public void onEventGap(long firstStep, long lastStep) {
    gaps.add(firstStep + "-" + lastStep);
  }

  @Override
  public void onStepsRevoked(RevokedSteps steps) {}

  @Override
  public void close() {
    client.close();
  }

  private static int getFilledQuantity(OrderEvent event) {
    EventKind kind = event.getKind();
    return kind == EventKind.MAKER_FILL || kind == EventKind.TAKER_FILL ? event.getQuantity() : 0;
  }
}
