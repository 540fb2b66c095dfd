package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.log.Replay;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.net.ForwardingNetwork;
import dev.novara.protocol.net.Network;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** A replay that fills its queue while the replica's FINALITY is behind its records. */
final class FullReplayTest {
  private final BinarySimulation subject = new BinarySimulation(1);
  private final ModelLog log = subject.log;
  private final SimulatedGateway gateway = subject.gateways[1];

  @Test
  void aFullReplayContinuesAfterItsRecordsHaveLeftTheIndex() {
    var isFinalityDelayed = new AtomicBoolean();
    gateway.networkWrapper = network -> dropFinality(network, isFinalityDelayed::get);
    log.finalStep = log.appendOrder(0, 1, 1);
    subject.runUntilSettled();
    subject.client.close();
    gateway.connect(count -> count);
    isFinalityDelayed.set(true);
    var replay = new Replay(ModelLog.FIRM, log.lastStep + 1, 1, log.lastStep + 3);
    gateway.startReplay(replay);
    log.appendOrder(0, 1, 0);
    // The events exceed what a replay queues.
    log.finalStep = log.appendOrder(0, 1, 10_000);
    pollGateway(100);
    // Records that are over a second newer overwrite them.
    log.finalStep = log.appendOrder(0, 1, 10_000);
    log.records.stream()
        .filter(record -> record[FeedRecord.STEP_WORD] == log.lastStep)
        .forEach(record -> record[FeedRecord.TIME_WORD] += 2_000_000);
    pollGateway(100);
    isFinalityDelayed.set(false);

    var status = Replay.Status.RUNNING;
    for (int cycle = 0; cycle < 1000 && status == Replay.Status.RUNNING; cycle++) {
      pollGateway(1);
      Replay.Chunk chunk = replay.pollChunk();
      status = chunk == null ? status : chunk.status();
    }

    assertThat(status).isEqualTo(Replay.Status.COMPLETE);
  }

  private void pollGateway(int cycleCount) {
    for (int cycle = 0; cycle < cycleCount; cycle++) {
      log.clock.advance(BinarySimulation.TICK_NANOS);
      gateway.poll(5000);
    }
  }

  private static Network dropFinality(Network network, BooleanSupplier isDropping) {
    return new ForwardingNetwork(network) {
      @Override
      public int poll(Handler handler, long timeoutNanos) {
        return super.poll(new FinalityFilter(handler, isDropping), timeoutNanos);
      }
    };
  }

  private record FinalityFilter(Network.Handler target, BooleanSupplier isDropping)
      implements Network.Handler {
    @Override
    public void onConnected(Network.Connection connection) {
      target.onConnected(connection);
    }

    @Override
    public void onFrame(
        Network.Connection connection, DirectBuffer buffer, int offset, int length) {
      if (FeedMessages.decodeType(buffer, offset, length) != FeedMessages.FINALITY
          || !isDropping.getAsBoolean()) {
        target.onFrame(connection, buffer, offset, length);
      }
    }

    @Override
    public void onClosed(Network.Connection connection, boolean isRefused) {
      target.onClosed(connection, isRefused);
    }
  }
}
