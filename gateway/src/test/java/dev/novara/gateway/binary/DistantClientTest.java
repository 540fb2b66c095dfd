package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.RemoteClient;
import dev.novara.client.remote.ByteStream;
import dev.novara.client.remote.GatewayConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.NanoClock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DistantClientTest {
  private final BinarySimulation subject = new BinarySimulation(1);

  @ParameterizedTest
  @ValueSource(longs = {1, 24, 40, 200})
  void clientKeepsItsBindAndLeavesAPausedGateway(long roundTripMillis) {
    subject.client.close();
    subject.client =
        new RemoteClient(
            BinarySimulation.CONFIG,
            subject.checker,
            new LaneClientOptions().setResumeStep(1),
            subject.log.clock,
            index -> CompletableFuture.completedFuture(connect(index, roundTripMillis)));
    subject.runUntilSettled();

    for (int tick = 0; tick < 10_000; tick++) {
      assertThat(subject.client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
      if (tick % 1000 == 0) {
        assertThat(subject.trySendOrder()).isTrue();
      }
      subject.tick();
    }

    int pausedIndex = subject.client.getGatewayIndex();
    subject.pauseTicks[pausedIndex] = 5000;
    assertThat(subject.trySendOrder()).isTrue();
    long tickCount = subject.runUntil(() -> subject.client.getGatewayIndex() != pausedIndex);
    assertThat(tickCount * BinarySimulation.TICK_NANOS)
        .isLessThan(2_000_000 * roundTripMillis + 5 * SimulatedGateway.FINALITY_BOUND_NANOS);
    subject.checkHistory();
  }

  private GatewayConnection connect(int index, long roundTripMillis) {
    GatewayConnection direct = subject.gateways[index].connect(byteCount -> byteCount);
    return new GatewayConnection(
        new DelayedStream(direct.stream(), subject.log.clock, roundTripMillis * 1_000_000),
        direct.reader(),
        direct.writer(),
        direct.clusterId(),
        direct.finalityBoundNanos());
  }

  /** Delays the input by the whole round trip. */
  private static final class DelayedStream implements ByteStream {
    private record Packet(long dueNanos, ByteBuffer bytes) {}

    private final Queue<Packet> packets = new ArrayDeque<>();
    private final ByteBuffer input = ByteBuffer.allocate(MIN_READ_BYTES);
    private final ByteStream target;
    private final NanoClock clock;
    private final long delayNanos;

    DelayedStream(ByteStream target, NanoClock clock, long delayNanos) {
      this.target = target;
      this.clock = clock;
      this.delayNanos = delayNanos;
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
      int byteCount = target.read(input.clear());
      if (byteCount > 0) {
        ByteBuffer bytes = ByteBuffer.allocate(byteCount).put(input.flip()).flip();
        packets.add(new Packet(clock.nanoTime() + delayNanos, bytes));
      }
      if (packets.isEmpty() || packets.element().dueNanos() > clock.nanoTime()) {
        return 0;
      }
      ByteBuffer bytes = packets.remove().bytes();
      destination.put(bytes);
      return bytes.limit();
    }

    @Override
    public boolean write(ByteBuffer source) throws IOException {
      return target.write(source);
    }

    @Override
    public SelectionKey register(Selector selector, Object attachment) throws IOException {
      return target.register(selector, attachment);
    }

    @Override
    public void close() throws IOException {
      target.close();
    }
  }
}
