package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.LaneMemory;
import dev.novara.client.OrderEvent;
import dev.novara.client.Response;
import dev.novara.client.RevokedSteps;
import dev.novara.simulator.FinalLog.Event;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client of lane 0 that has no state file after a power loss of its host. */
class ClientStartScenarioTest {
  private static final int SEED_COUNT = 3;

  @Test
  void getsNoOldEventAndAGapThatCoversThemAll() {
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      try (Arena arena = Arena.ofShared();
          var scenario = new Scenario(seed, Scenario.ONE_HOST, 30)) {
        long oldFinalStep = rebootAfterFailovers(scenario);
        var client = new StatelessClient(scenario.cluster, arena, new LaneClientOptions());
        client.runUntilComplete(scenario);
        assertThat(client.gapLastStep).isGreaterThanOrEqualTo(oldFinalStep);
        assertThat(client.events)
            .isEqualTo(
                scenario.cluster.finalLog.getEvents(0).stream()
                    .filter(event -> event.step() > client.gapLastStep)
                    .toList());
      }
    }
  }

  @Test
  void getsEveryEventFromTheStepThatItNames() {
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      try (Arena arena = Arena.ofShared();
          var scenario = new Scenario(seed, Scenario.ONE_HOST, 30)) {
        long resumeStep = rebootAfterFailovers(scenario) / 2;
        var client =
            new StatelessClient(
                scenario.cluster, arena, new LaneClientOptions().setResumeStep(resumeStep));
        client.runUntilComplete(scenario);
        assertThat(client.gapLastStep).isZero();
        assertThat(client.events)
            .isNotEmpty()
            .isEqualTo(
                scenario.cluster.finalLog.getEvents(0).stream()
                    .filter(event -> event.step() >= resumeStep)
                    .toList());
      }
    }
  }

  /**
   * Returns a step that was final before the power loss. The host then reaches only a replica that
   * was cut off, and so reports an old final step.
   */
  private static long rebootAfterFailovers(Scenario scenario) {
    Cluster cluster = scenario.cluster;
    scenario.runMillis(10);
    cluster.setPartitioned(scenario.getReplicaHosts(4), true);
    for (int count = 0; count < 2; count++) {
      scenario.getActive().kill();
      scenario.waitForFinalResults();
      scenario.runMillis(10);
    }
    long finalStep = cluster.finalLog.getLastStep();
    cluster.clients.getFirst().disable();
    Host laneHost = cluster.laneHosts.getFirst().getHost();
    cluster.cutPower(laneHost);
    scenario.reconnect(scenario.getReplicaHosts(4));
    cluster.setPartitioned(scenario.getReplicaHosts(0, 1, 2, 3), true);
    cluster.restorePower(laneHost);
    return finalStep;
  }

  private static final class StatelessClient extends Service implements LaneListener {
    final List<Event> events = new ArrayList<>();
    long gapLastStep;
    private final Cluster cluster;
    private final Arena arena;
    private final LaneClientOptions options;
    private LaneClient client;

    StatelessClient(Cluster cluster, Arena arena, LaneClientOptions options) {
      super(cluster.environment, cluster.network, "stateless client");
      this.cluster = cluster;
      this.arena = arena;
      this.options = options.setOpenCapacity(64);
    }

    void runUntilComplete(Scenario scenario) {
      cluster.services.add(this);
      start();
      scenario.runMillis(20);
      scenario.reconnect(scenario.getReplicaHosts(0, 1, 2, 3));
      cluster.waitUntil(
          "the client is connected",
          () -> isReady() && client.getConnectionState() == ConnectionState.CONNECTED);
      scenario.runMillis(20);
      scenario.setOffering(false);
      scenario.runMillis(20);
      cluster.waitUntil(
          "the client has every event",
          () ->
              !client.hasOpenResults()
                  && client.getDeliveredEventStep() == cluster.finalLog.getLastStep());
    }

    @Override
    public void onStepsRevoked(RevokedSteps steps) {}

    @Override
    Host getHost() {
      return cluster.laneHosts.getFirst().getHost();
    }

    @Override
    void runMain(SimulatedProcess process) {
      LaneHost host = cluster.laneHosts.getFirst();
      long stateBytes = LaneMemory.getStateBytes(host.getSettings(), options);
      var memory =
          new LaneMemory(
              host.mapControl(process),
              host.mapEventFiles(process),
              0,
              host.getLaneAddresses()[0],
              arena.allocate(stateBytes, Long.BYTES).address(),
              stateBytes);
      options.setFeed(cluster.clients.getFirst().createFeed(process));
      client = new LaneClient(memory, process, this, options);
      process.startDutyCycle(client::poll, SimulatedProcess.POLLING_NANOS);
    }

    @Override
    String describeState() {
      return client.getConnectionState() + " at step " + client.getDeliveredEventStep();
    }

    @Override
    public void onResponse(Response response) {}

    @Override
    public void onEventFinal(OrderEvent event) {
      events.add(ClientHistory.copyEvent(event));
    }

    @Override
    public void onEventGap(long firstStep, long lastStep) {
      assertThat(firstStep).isOne();
      gapLastStep = lastStep;
    }
  }
}
