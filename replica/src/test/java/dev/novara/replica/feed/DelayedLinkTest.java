package dev.novara.replica.feed;

import static dev.novara.protocol.feed.FeedFilter.ALL;
import static dev.novara.protocol.net.Principal.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.feed.FeedClient;
import dev.novara.protocol.Limits;
import dev.novara.protocol.net.ForwardingNetwork;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links whose delay grows so gradually that they are never silent for a timeout. */
final class DelayedLinkTest extends FeedFixture {
  private final long[] delayCyclesByReplica = new long[Limits.REPLICA_COUNT];
  private final RecordingSubscriber subscriber = new RecordingSubscriber();
  private final List<Delivery> deliveries = new ArrayList<>();
  private int connectCount;
  private int maxCallsPerPoll = Integer.MAX_VALUE;
  private FeedClient client;

  private record Delivery(long dueNanos, Consumer<Network.Handler> call) {}

  @BeforeEach
  void subscribeAtReplica0() {
    log.addRandomBlocks(1);
    applyLog();
    client = openClient(new DelayingNetwork(createNetwork(OPERATOR)), subscriber);
    client.subscribe(1, ALL);
    runUntil(() -> client.poll(0) == 0 && client.isCurrent());
  }

  /** With the longer interval, no poll is empty. */
  @ParameterizedTest
  @ValueSource(ints = {1, TIMEOUT_CYCLES / 10})
  void leavesADelayedLinkForTheFirstFasterOne(int intervalCycles) {
    runWithGrowingDelay(intervalCycles, 0, 1);

    assertThat(client.getLastFailure()).isEqualTo("replica0: its link is delayed");
    assertThat(client.isCurrent()).isTrue();
    assertThat(subscriber.rows).isEqualTo(log.rows);
  }

  @Test
  void keepsItsLinkIfAllAreDelayed() {
    runWithGrowingDelay(1, 0, 1, 2, 3, 4);
    runClient(3 * TIMEOUT_CYCLES, 1);

    assertThat(client.getLastFailure()).isEmpty();
    assertThat(subscriber.rows).isEqualTo(log.rows);
  }

  @Test
  void connectsIfEveryHandshakeExceedsTheTimeout() {
    client.unsubscribe();
    Arrays.fill(delayCyclesByReplica, TIMEOUT_CYCLES * 7 / 10);
    client.subscribe(log.getLastStep() + 1, ALL);
    log.addRandomBlocks(1);
    finalizeLog();

    runClient(3 * TIMEOUT_CYCLES, 1);

    assertThat(subscriber.rows).isEqualTo(log.rows);
    client.leaveReplica();
    assertThat(client.getLastFailure()).isEqualTo("replica0: the replica is behind");
  }

  @Test
  void measuresTheRoundTripOfASubscriptionAndOfAProbe() {
    long delayNanos = TIMEOUT_CYCLES / 10 * CYCLE_NANOS;
    delayCyclesByReplica[0] = TIMEOUT_CYCLES / 10;
    client.subscribe(log.getLastStep() + 1, ALL);
    runClient(TIMEOUT_CYCLES / 5, 1);
    assertThat(client.getRoundTripNanos()).isBetween(delayNanos, 2 * delayNanos);

    delayCyclesByReplica[0] = 0;
    runClient(TIMEOUT_CYCLES, 1);
    assertThat(client.getRoundTripNanos()).isLessThan(delayNanos);
  }

  @Test
  void keepsItsLinkAfterOneLateResponse() {
    runClient(TIMEOUT_CYCLES / 5, 1);
    delayCyclesByReplica[0] = TIMEOUT_CYCLES * 6 / 10;
    runClient(TIMEOUT_CYCLES * 3 / 4, 1);
    delayCyclesByReplica[0] = 0;
    runClient(3 * TIMEOUT_CYCLES, 1);

    assertThat(client.getLastFailure()).isEmpty();
    assertThat(client.isCurrent()).isTrue();
  }

  @Test
  void takesItsOwnBacklogForNoDelay() {
    maxCallsPerPoll = 1;
    runClient(10 * TIMEOUT_CYCLES, TIMEOUT_CYCLES / 10);

    assertThat(client.isCurrent()).isFalse();
    assertThat(connectCount).isEqualTo(1);
  }

  /** The delay of the links to {@code replicaIndexes} grows to two timeouts, and then stays. */
  private void runWithGrowingDelay(int intervalCycles, int... replicaIndexes) {
    for (int round = 1; round <= 16; round++) {
      for (int index : replicaIndexes) {
        delayCyclesByReplica[index] = Math.min(round, 8) * (TIMEOUT_CYCLES / 4L);
      }
      log.addRandomBlocks(1);
      finalizeLog();
      runClient(TIMEOUT_CYCLES, intervalCycles);
    }
  }

  private void runClient(int cycleCount, int intervalCycles) {
    for (int cycle = 0; cycle < cycleCount; cycle += intervalCycles) {
      runCycles(intervalCycles);
      client.poll(0);
    }
  }

  /** Delays each frame by one round trip, and the end of a handshake by two. */
  private final class DelayingNetwork extends ForwardingNetwork implements Network.Handler {
    private final long[] lastDueNanosByReplica = new long[Limits.REPLICA_COUNT];

    DelayingNetwork(Network delegate) {
      super(delegate);
    }

    @Override
    public Connection connect(InetSocketAddress address, Principal expectedPeer) {
      connectCount++;
      return super.connect(address, expectedPeer);
    }

    @Override
    public int poll(Handler handler, long timeoutNanos) {
      super.poll(this, 0);
      int callCount = 0;
      for (int index = 0; index < deliveries.size() && callCount < maxCallsPerPoll; index++) {
        if (deliveries.get(index).dueNanos <= clock.nanoTime()) {
          deliveries.remove(index--).call.accept(handler);
          callCount++;
        }
      }
      // Writes the frames that the handler has queued.
      super.poll(this, 0);
      return callCount;
    }

    @Override
    public void onConnected(Connection connection) {
      addDelivery(connection, 2, handler -> handler.onConnected(connection));
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
      var copy = new UnsafeBuffer(new byte[length]);
      copy.putBytes(0, buffer, offset, length);
      addDelivery(connection, 1, handler -> handler.onFrame(connection, copy, 0, length));
    }

    @Override
    public void onClosed(Connection connection, boolean isRefused) {
      addDelivery(connection, 1, handler -> handler.onClosed(connection, isRefused));
    }

    private void addDelivery(Connection connection, int roundTripCount, Consumer<Handler> call) {
      int index = connection.getPeer().index();
      long dueNanos = clock.nanoTime() + roundTripCount * delayCyclesByReplica[index] * CYCLE_NANOS;
      lastDueNanosByReplica[index] = Math.max(lastDueNanosByReplica[index], dueNanos);
      deliveries.add(new Delivery(lastDueNanosByReplica[index], call));
    }
  }
}
