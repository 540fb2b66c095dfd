package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.net.ForwardingNetwork;
import dev.novara.protocol.net.Network;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** A replica reports any subscription of a gateway, and admission then limits the appliers' lag. */
final class IdleGatewayTest {
  private static final long CYCLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ModelLog log = new ModelLog();
  private final SimulatedGateway gateway =
      new SimulatedGateway(log, new ModelSequencer(log, new Random(1)));
  private final Set<Integer> receivedTypes = new HashSet<>();

  @Test
  void aGatewayWithoutClientsFollowsOnlyFinality() {
    gateway.networkWrapper = this::observeNetwork;
    log.finalStep = log.appendOrder(0, 1, 0);
    runSeconds(1);
    assertThat(receivedTypes).contains(FeedMessages.FINALITY).doesNotContain(FeedMessages.RECORDS);

    // Its only client stays silent, and is logged out.
    gateway.connect(count -> count);
    runSeconds(80);
    assertThat(receivedTypes).contains(FeedMessages.RECORDS);

    receivedTypes.clear();
    runSeconds(1);
    assertThat(receivedTypes).containsExactly(FeedMessages.FINALITY);
  }

  @Test
  void aRefusedFeedIsNotReopenedInABusyLoop() {
    var networks = new ArrayList<Network>();
    gateway.networkWrapper =
        network -> {
          networks.add(network);
          return observeNetwork(network);
        };
    log.isKeyRevoked = true;
    for (int count = 0; count < 1000; count++) {
      log.clock.advance(TimeUnit.MILLISECONDS.toNanos(1));
      gateway.poll(1);
    }
    assertThat(networks.size()).as("feeds in one second").isBetween(2, 4);

    log.isKeyRevoked = false;
    runSeconds(1);
    assertThat(receivedTypes).contains(FeedMessages.FINALITY);
  }

  private void runSeconds(int seconds) {
    for (long nanos = 0; nanos < TimeUnit.SECONDS.toNanos(seconds); nanos += CYCLE_NANOS) {
      log.clock.advance(CYCLE_NANOS);
      gateway.poll(1);
    }
  }

  private Network observeNetwork(Network network) {
    return new ForwardingNetwork(network) {
      @Override
      public int poll(Handler handler, long timeoutNanos) {
        return super.poll(new TypeRecorder(handler, receivedTypes), timeoutNanos);
      }
    };
  }

  private record TypeRecorder(Network.Handler target, Set<Integer> types)
      implements Network.Handler {
    @Override
    public void onConnected(Network.Connection connection) {
      target.onConnected(connection);
    }

    @Override
    public void onFrame(
        Network.Connection connection, DirectBuffer buffer, int offset, int length) {
      types.add(FeedMessages.decodeType(buffer, offset, length));
      target.onFrame(connection, buffer, offset, length);
    }

    @Override
    public void onClosed(Network.Connection connection, boolean isRefused) {
      target.onClosed(connection, isRefused);
    }
  }
}
