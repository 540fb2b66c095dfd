package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.createReceivedMessage;
import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.runtime.AgentThreads;
import dev.novara.protocol.runtime.Counters;
import dev.novara.protocol.runtime.CpuAffinity;
import java.math.BigDecimal;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.agrona.concurrent.NoOpIdleStrategy;
import org.agrona.concurrent.SleepingMillisIdleStrategy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A gateway for lane 0 runs in this process, so that its session thread can stop alone. */
@ExtendWith(GatewayCluster.Shared.class)
final class HungDiskTest {
  @Test
  void theVenueCancelsOnDisconnectWhenTheSessionThreadHangs(
      GatewayCluster venue, @TempDir Path directory) throws Exception {
    Path laneDirectory = venue.config.gateways().getFirst().laneDirectory();
    var gateway =
        new ClusterConfig.Gateway(
            "", 0, directory, laneDirectory, List.of(0), "NOVARA", "", BigDecimal.ONE, List.of());
    var lanes = new LaneAgent();
    var store =
        new Store(
            directory, 1, directory.resolve("disk-marker"), directory.resolve("memory-marker"));
    var sessions = new SessionAgent(venue.config, gateway, store, lanes, Counters.createInMemory());
    try (var laneThread = new AgentThreads()) {
      laneThread.start(lanes, new SleepingMillisIdleStrategy(), CpuAffinity.UNPINNED);
      try (var sessionThread = new AgentThreads()) {
        sessionThread.start(sessions, NoOpIdleStrategy.INSTANCE, CpuAffinity.UNPINNED);
        assertThat(sessions.waitForLane(0, Duration.ofMinutes(1))).isTrue();
        var connection = new Connection(new Socket(), null);
        sessions.postConnect(
            connection,
            Logon.parse(
                createReceivedMessage("35=A 34=1 49=FIRM0 98=0 108=120 7001=Y"),
                System.nanoTime()));
        sessions.postMessage(
            0, connection, createReceivedMessage("35=D 34=2 49=FIRM0 11=a 54=1 44=1 38=1"));
        waitUntil(() -> venue.countRestingOrders(0) == 1);
      }
      waitUntil(() -> venue.countRestingOrders(0) == 0);
    }
  }
}
