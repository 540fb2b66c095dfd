package dev.novara.simulator;

/**
 * Raises the cost of a step over many small rounds, and then sends bursts of steps that are fast
 * again. The planner then predicts rounds that are far too long.
 */
final class SlowStepInjector {
  /** The planner's estimate of a step's cost rises by at most a sixteenth in each round. */
  private static final double STEP_COST_GROWTH = 17.0 / 16;

  private static final long MIN_STEP_NANOS = 40;

  /** The planner takes no sample from a round of fewer than six steps. */
  private static final int SLOW_ROUND_SIZE = 7;

  private static final int SLOW_ROUNDS_PER_BURST = 20;
  private static final int BURST_COUNT = 3;

  private final Environment environment;
  private final SequencerService sequencer;
  private final ClientService client;

  private SlowStepInjector(SequencerService sequencer, ClientService client) {
    environment = client.environment;
    this.sequencer = sequencer;
    this.client = client;
  }

  /** Returns false if no sequencer is active, or the profile permits no burst. */
  static boolean tryInject(Cluster cluster, ClientService client) {
    SequencerService sequencer = cluster.findActiveSequencer().orElse(null);
    if (sequencer == null || !cluster.environment.profile().hasLargeRounds()) {
      return false;
    }
    client.moveTo(sequencer.getLaneHost());
    // Larger rounds of slow steps would look like a stall, and cause a failover.
    cluster.clients.forEach(other -> other.setOffering(false));
    client.setSpinning(true);
    new SlowStepInjector(sequencer, client).runRounds();
    client.setSpinning(false);
    cluster.clients.forEach(other -> other.setOffering(true));
    return true;
  }

  private void runRounds() {
    // About 100 steps then fill a round. Above 65 µs for a step, the planner admits no burst.
    long maxStepNanos = environment.profile().boundNanos() / environment.random().nextInt(280, 340);
    for (double nanos = MIN_STEP_NANOS; nanos < maxStepNanos; nanos *= STEP_COST_GROWTH) {
      runRound(SLOW_ROUND_SIZE, (long) nanos);
    }
    for (int burst = 0; burst < BURST_COUNT; burst++) {
      for (int round = 0; round < SLOW_ROUNDS_PER_BURST; round++) {
        runRound(SLOW_ROUND_SIZE, maxStepNanos);
      }
      // The limit of unfinalized steps would otherwise cut the burst.
      environment
          .scheduler()
          .runUntil(() -> client.getHistory().getOpenCount() == 0, 2 * Profile.MILLISECOND);
      runRound(environment.random().nextInt(90, 130), 0);
      runRound(1, 0);
    }
  }

  private void runRound(int requestCount, long stepNanos) {
    sequencer.setStepNanos(stepNanos);
    ClientHistory history = client.getHistory();
    int responseCount = history.getRequestCount() + requestCount;
    client.requestBurst(requestCount);
    environment
        .scheduler()
        .runUntil(
            () -> history.getResponseCount() >= responseCount,
            2 * (SimulatedProcess.POLLING_NANOS + requestCount * stepNanos));
  }
}
