package dev.novara.sequencer.round;

import dev.novara.platform.process.Counters;
import dev.novara.protocol.lane.SheddingCause;
import org.agrona.concurrent.status.AtomicCounter;

/** The round thread's counters. They are kept in fields, and published a few at a time. */
public final class RoundCounters {
  /** Requests that the active sequencer swept, by lane. */
  public static final String REQUESTS = "requests_total";

  /** Swept requests that were not applied, by lane. */
  public static final String LANE_BUSY = "lane_busy_total";

  /** Swept requests that were not applied, by cause. */
  public static final String BUSY = "busy_total";

  public static final String ROUNDS = "rounds_total";

  public static final String LOST_ROUNDS = "lost_rounds_total";

  /** Applied requests that were answered after the bound, and the longest time that one took. */
  public static final String LATE_RESPONSES = "late_responses_total";

  public static final String RESPONSE_MAX = "response_max_nanos";

  /**
   * Of a sequencer or a guard: decisions that came more than the bound after the previous cutoff.
   * Each made the requests in flight late, if there were any.
   */
  public static final String LATE_DECISIONS = "late_decisions_total";

  /** The greatest age of a cutoff that this responder replaced. No response of its took longer. */
  public static final String DECISION_AGE_MAX = "decision_age_max_nanos";

  /** Why a request was answered BUSY. */
  enum BusyCause {
    /** The round had no time for it. */
    OVERLOAD("overload"),
    /** Replication could not make it final in time. */
    FINALITY("finality"),
    /** The cutoff or its own slack had passed. Most such requests are never read. */
    DEADLINE("deadline"),
    /** Its round lost to a guard or to another sequencer. */
    ROLLBACK("rollback");

    private final String label;

    BusyCause(String label) {
      this.label = label;
    }

    /** Returns the {@link SheddingCause} that tells clients of a round's own shedding. */
    int getHint() {
      return this == FINALITY ? SheddingCause.FINALITY : SheddingCause.OVERLOAD;
    }
  }

  private final long[] busyCounts = new long[BusyCause.values().length];
  private final AtomicCounter[] busyCounters = new AtomicCounter[busyCounts.length];
  private final AtomicCounter[] laneRequestCounters;
  private final AtomicCounter[] laneBusyCounters;
  private final AtomicCounter roundCounter;

  private final AtomicCounter lostRoundCounter;
  private final AtomicCounter lateCounter;
  private final AtomicCounter maxCounter;
  private long laneBusyTotal;
  private long roundCount;

  private long lostRoundCount;
  private long lateCount;
  private long maxResponseNanos;
  private int nextIndex;

  RoundCounters(Counters counters, int laneCount) {
    for (BusyCause cause : BusyCause.values()) {
      busyCounters[getIndex(cause)] = counters.getCounter(BUSY, "cause", cause.label);
    }
    laneRequestCounters = new AtomicCounter[laneCount];
    laneBusyCounters = new AtomicCounter[laneCount];
    for (int lane = 0; lane < laneCount; lane++) {
      laneRequestCounters[lane] = counters.getCounter(REQUESTS, "lane", lane);
      laneBusyCounters[lane] = counters.getCounter(LANE_BUSY, "lane", lane);
    }
    roundCounter = counters.getCounter(ROUNDS);

    lostRoundCounter = counters.getCounter(LOST_ROUNDS);
    lateCounter = counters.getCounter(LATE_RESPONSES);
    maxCounter = counters.getCounter(RESPONSE_MAX);
  }

  void addBusy(BusyCause cause, int count) {
    busyCounts[getIndex(cause)] += count;
  }

  void recordRound(boolean isWon, int stepCount) {
    roundCount++;
    if (!isWon) {
      lostRoundCount++;
      addBusy(BusyCause.ROLLBACK, stepCount);
    }
  }

  void recordResponse(long latencyNanos, int boundNanos) {
    lateCount += latencyNanos > boundNanos ? 1 : 0;
    maxResponseNanos = Math.max(maxResponseNanos, latencyNanos);
  }

  long getBusyCount() {
    return laneBusyTotal;
  }

  long getMaxResponseNanos() {
    return maxResponseNanos;
  }

  /**
   * Publishes the counters of one lane. After the last it publishes the totals, and returns true.
   */
  boolean publishNext(LaneSweeper sweeper, RoundBuffer buffer, LaneClassifier classifier) {
    int lane = nextIndex++;
    if (lane < laneRequestCounters.length) {
      long receivedCount = sweeper.updateReceivedCount(lane);
      publishLane(lane, receivedCount, buffer.getAppliedCount(lane));
      classifier.recordLane(lane, receivedCount);
    } else {
      nextIndex = 0;
      publishTotals();
    }
    return nextIndex == 0;
  }

  private void publishLane(int lane, long receivedCount, long appliedCount) {
    laneRequestCounters[lane].setRelease(receivedCount);
    long busyCount = receivedCount - appliedCount;
    laneBusyTotal += busyCount - laneBusyCounters[lane].getPlain();
    laneBusyCounters[lane].setRelease(busyCount);
  }

  private void publishTotals() {
    long unexplainedCount = laneBusyTotal;
    for (long count : busyCounts) {
      unexplainedCount -= count;
    }
    busyCounts[getIndex(BusyCause.DEADLINE)] += Math.max(unexplainedCount, 0);
    for (int index = 0; index < busyCounts.length; index++) {
      busyCounters[index].setRelease(busyCounts[index]);
    }
    roundCounter.setRelease(roundCount);

    lostRoundCounter.setRelease(lostRoundCount);
    lateCounter.setRelease(lateCount);
    maxCounter.setRelease(maxResponseNanos);
  }

  @SuppressWarnings("EnumOrdinal")
  private static int getIndex(BusyCause cause) {
    return cause.ordinal();
  }
}
