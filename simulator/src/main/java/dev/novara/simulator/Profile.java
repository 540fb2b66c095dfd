package dev.novara.simulator;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The topology, sizes and timing of one run. Buffers are tiny so that they wrap and fill. The usual
 * response bound is 100 times that of production and the other timeouts are shorter, so that a run
 * needs few duty cycles.
 *
 * @param sequencerHosts for each sequencer, the index of its lane host
 * @param disconnectTimeoutNanos the cancel-on-disconnect timeout of firm 0, or 0
 * @param offerProbability the chance that a client offers a batch in one duty cycle
 * @param maxPreemptionWeight the most access weight that a process uses between two preemptions
 * @param limits those of the cluster file
 * @param networkLaneCount the count of last lanes that are network lanes
 */
record Profile(
    VenueSettings venue,
    int boundNanos,
    List<Integer> sequencerHosts,
    int guardsPerHost,
    int requestRingCapacity,
    int eventRingCapacity,
    int openCapacity,
    int pollLimit,
    long disconnectTimeoutNanos,
    double offerProbability,
    int maxBlockSteps,
    int tailBytes,
    int snapshotIntervalSteps,
    int sendQueueBytes,
    int windowBytes,
    long maxLinkDelayNanos,
    long maxFlushNanos,
    long maxPreemptionWeight,
    long maxPreemptionNanos,
    Map<VenueLimit, Long> limits,
    int networkLaneCount) {

  static final long MILLISECOND = 1_000_000;
  static final int BOUND_NANOS = 500_000;

  /** The bound of a cluster whose responders sleep. */
  static final int LONG_BOUND_NANOS = 20_000_000;

  static final int FINALITY_BOUND_NANOS = 5_000_000;
  static final long ELECTION_TIMEOUT_NANOS = 3 * MILLISECOND;
  static final long FEED_TIMEOUT_NANOS = 20 * MILLISECOND;
  private static final long START_DELAY_NANOS = 5 * MILLISECOND;
  private static final long SEAL_NANOS = 250_000;

  private static final Map<VenueLimit, Long> PROTECTIVE_LIMITS =
      new EnumMap<>(
          Map.of(
              VenueLimit.MAX_QUANTITY, 1000L,
              VenueLimit.PRICE_BAND_BPS, 1000L,
              VenueLimit.BOOK_RESERVE_PERCENT, 20L));

  static final List<Integer> TWO_HOSTS = List.of(0, 0, 1);

  static Profile draw(SplittableRandom random) {
    return draw(random, 0);
  }

  static Profile draw(SplittableRandom random, int networkLaneCount) {
    int laneCount = 1 + random.nextInt(3) + networkLaneCount;
    // The queue of a round holds a few blocks, so only large blocks permit large rounds.
    boolean hasLargeRounds = random.nextInt(6) == 0;
    return new Profile(
        new VenueSettings(laneCount, 2 * laneCount, choose(random, 32, 128)),
        hasLargeRounds
            ? choose(random, BOUND_NANOS, LONG_BOUND_NANOS, LONG_BOUND_NANOS)
            : BOUND_NANOS,
        choose(
            random,
            TWO_HOSTS,
            TWO_HOSTS,
            List.of(0, 1),
            List.of(0, 1, 2),
            List.of(0, 0),
            List.of(0, 0, 0),
            List.of(0)),
        choose(random, 1, 2),
        hasLargeRounds ? 256 : choose(random, 4, 16, 64),
        choose(random, 8, 64, 1024),
        hasLargeRounds ? 512 : choose(random, 16, 128, 512),
        choose(random, 2, 256, 256),
        random.nextInt(4) == 0 ? choose(random, 1, 3) * FINALITY_BOUND_NANOS : 0,
        choose(random, 0.02, 0.1, 0.3),
        hasLargeRounds ? 256 : choose(random, 4, 16),
        hasLargeRounds ? 256 << 10 : choose(random, 8 << 10, 16 << 10, 64 << 10),
        choose(random, 50, 200, 1_000_000),
        choose(random, 8 << 10, 64 << 10),
        choose(random, 1 << 10, 64 << 10),
        choose(random, 20_000L, 100_000L, 400_000L),
        choose(random, 20_000L, 200_000L, 800_000L),
        choose(random, 1_000L, 8_000L, 8_000L, 1_000_000L),
        choose(random, 50_000L, 400_000L),
        choose(random, Map.of(), Map.of(), PROTECTIVE_LIMITS),
        networkLaneCount);
  }

  /** Returns the profile of the scripted scenarios: three lanes and little random delay. */
  static Profile createSteady(
      List<Integer> sequencerHosts, int snapshotIntervalSteps, boolean cancelsOnDisconnect) {
    return createSteady(sequencerHosts, snapshotIntervalSteps, cancelsOnDisconnect, 0);
  }

  static Profile createSteady(
      List<Integer> sequencerHosts,
      int snapshotIntervalSteps,
      boolean cancelsOnDisconnect,
      int networkLaneCount) {
    return new Profile(
        new VenueSettings(3, 6, 128),
        BOUND_NANOS,
        sequencerHosts,
        2,
        16,
        256,
        512,
        256,
        cancelsOnDisconnect ? FINALITY_BOUND_NANOS : 0,
        0.1,
        16,
        16 << 10,
        snapshotIntervalSteps,
        64 << 10,
        64 << 10,
        50_000,
        200_000,
        20_000,
        20_000,
        Map.of(),
        networkLaneCount);
  }

  /** Returns whether a wiped replica starts at a snapshot, however short the log is. */
  boolean skipsShortLogs() {
    return tailBytes == 8 << 10;
  }

  ConsensusSettings createConsensusSettings(List<InetSocketAddress> replicaAddresses) {
    return new ConsensusSettings(
        venue,
        replicaAddresses,
        sequencerHosts.size(),
        ELECTION_TIMEOUT_NANOS,
        START_DELAY_NANOS,
        FINALITY_BOUND_NANOS,
        SEAL_NANOS,
        maxBlockSteps,
        tailBytes);
  }

  /** Returns whether a round can have enough steps for the planner to measure their cost. */
  boolean hasLargeRounds() {
    return maxBlockSteps >= 256;
  }

  int getLocalLaneCount() {
    return venue.laneCount() - networkLaneCount;
  }

  int getGatewayCount() {
    return networkLaneCount == 0 ? 0 : 2;
  }

  int getLaneHostCount() {
    return sequencerHosts.getLast() + 1;
  }

  @SafeVarargs
  private static <T> T choose(SplittableRandom random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
