package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.createReceivedMessage;
import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.lane.LaneAgent;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import java.math.BigDecimal;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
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
    var lanes = new LaneAgent();
    SessionAgent sessions =
        createSessions(venue, directory, openStore(directory), lanes, Counters.createInMemory());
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

  /** The test runs both agents, so that the lane gets the order and the session's end together. */
  @Test
  void anEndedSessionsOrderDoesNotFollowTheVenuesCancel(
      GatewayCluster venue, @TempDir Path directory) throws Exception {
    int firm = 3;
    var lanes = new LaneAgent();
    var counters = Counters.createInMemory();
    Store store = openStore(directory);
    SessionAgent sessions = createSessions(venue, directory, store, lanes, counters);
    var connection = new Connection(new Socket(), null);
    try (var executor = Executors.newSingleThreadExecutor()) {
      var laneOpening = executor.submit(() -> sessions.waitForLane(firm, Duration.ofMinutes(1)));
      runUntil(sessions, lanes, laneOpening::isDone);
      sessions.postConnect(
          connection,
          Logon.parse(
              createReceivedMessage("35=A 34=1 49=FIRM3 98=0 108=120 7001=Y"), System.nanoTime()));
      sessions.postMessage(
          firm, connection, createReceivedMessage("35=D 34=2 49=FIRM3 11=a 54=1 44=1 38=1"));
      var restingOrder =
          executor.submit(() -> waitUntil(() -> venue.countRestingOrders(firm) == 1));
      runUntil(sessions, lanes, restingOrder::isDone);
      restingOrder.get();
      waitUntil(() -> venue.countRestingOrders(firm) == 0);

      sessions.postMessage(
          firm, connection, createReceivedMessage("35=D 34=3 49=FIRM3 11=b 54=1 44=1 38=1"));
      sessions.postEndOfInput(firm, connection, "closed");
      sessions.doWork();
      waitUntil(() -> !store.isCommitting());
      runUntil(sessions, lanes, () -> counters.getCounter("fix_busy_requests_total").get() == 1);
    } finally {
      lanes.onClose();
      sessions.onClose();
    }
  }

  private static void runUntil(SessionAgent sessions, LaneAgent lanes, BooleanSupplier condition)
      throws Exception {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("time beyond the timeout").isNegative();
      sessions.doWork();
      lanes.doWork();
    }
  }

  private static Store openStore(Path directory) {
    return new Store(
        directory, 1, directory.resolve("disk-marker"), directory.resolve("memory-marker"));
  }

  private static SessionAgent createSessions(
      GatewayCluster venue, Path directory, Store store, LaneAgent lanes, Counters counters) {
    Path laneDirectory = venue.config.gateways().getFirst().laneDirectory();
    var gateway =
        new ClusterConfig.Gateway(
            "", 0, directory, laneDirectory, List.of(0), "NOVARA", "", BigDecimal.ONE, List.of());
    return new SessionAgent(venue.config, gateway, store, lanes, counters);
  }
}
