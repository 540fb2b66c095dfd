package dev.novara.sequencer.replication;

import dev.novara.consensus.codec.Stall;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.DecisionWord;
import dev.novara.sequencer.round.RoundCounters;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.agrona.concurrent.status.AtomicCounter;
import org.jspecify.annotations.Nullable;

/** Observes the lanes of the active sequencer, to tell why the venue applies nothing. */
public final class LaneMonitor {
  /** How long a condition must last to be a stall. */
  static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Refused requests are forgotten this long after the last one. */
  static final long REQUEST_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A few requests in a row can be BUSY by chance. */
  static final int MIN_REFUSED_COUNT = 10;

  private final LongUnaryOperator requestCount;
  private final LongPredicate isCutoffCurrent;
  private final long finalityBoundNanos;
  private @Nullable TimelyRequestCounter tailSampler;
  private long finalStep;
  private long finalNanos;
  private long cutoffNanos;

  /** The request count after the last final step, or -1 if it has not been read. */
  private long baseRequestCount = -1;

  private long lastRequestCount;
  private long firstRequestNanos;
  private long lastRequestNanos;

  /**
   * Reads the lanes through the given functions.
   *
   * @param requestCount the count of timely requests that this sequencer has swept by the given
   *     time
   * @param isCutoffCurrent whether the decision word's cutoff is near the given time
   * @param finalityBoundNanos how long a step may await finality before a stall begins
   */
  public LaneMonitor(
      LongUnaryOperator requestCount, LongPredicate isCutoffCurrent, long finalityBoundNanos) {
    this.requestCount = requestCount;
    this.isCutoffCurrent = isCutoffCurrent;
    this.finalityBoundNanos = finalityBoundNanos;
  }

  LaneMonitor(
      TimelyRequestCounter requests, LongPredicate isCutoffCurrent, long finalityBoundNanos) {
    this(requests::readCount, isCutoffCurrent, finalityBoundNanos);
    tailSampler = requests;
  }

  /**
   * Returns a monitor of a lane directory, and of the round thread that writes {@code counters}.
   */
  public static LaneMonitor create(ControlBlock control, long[] laneAddresses, Counters counters) {
    int laneCount = control.getSettings().venue().laneCount();
    var requestCounters = new AtomicCounter[laneCount];
    Arrays.setAll(
        requestCounters, lane -> counters.getCounter(RoundCounters.REQUESTS, "lane", lane));
    long maxAgeNanos = STALL_NANOS + control.getSettings().boundNanos();
    var requests =
        new TimelyRequestCounter(
            control.getSettings(),
            control.getMemory(),
            laneAddresses,
            lane -> requestCounters[lane].get());
    return new LaneMonitor(
        requests,
        nanos ->
            Math.abs(nanos - DecisionWord.getLatestCutoffNanos(control.readNotification(), nanos))
                <= maxAgeNanos,
        control.getSettings().finalityBoundNanos());
  }

  /** Call it in each duty cycle, so that a request's timestamp is judged soon after its enqueue. */
  void sampleTails(long lastStep, long nowNanos) {
    if (tailSampler != null) {
      tailSampler.sampleTails(lastStep, nowNanos);
    }
  }

  /** While steps become final, it reads no cache line of the round thread. */
  Stall findStall(boolean isServing, long lastStep, long newFinalStep, long nowNanos) {
    if (!isServing || newFinalStep != finalStep) {
      finalStep = newFinalStep;
      finalNanos = nowNanos;
      cutoffNanos = nowNanos;
      baseRequestCount = -1;
      return Stall.NONE;
    }
    if (lastStep > finalStep) {
      return nowNanos - finalNanos > finalityBoundNanos + STALL_NANOS ? Stall.FINALITY : Stall.NONE;
    }
    finalNanos = nowNanos;
    if (isCutoffCurrent.test(nowNanos)) {
      cutoffNanos = nowNanos;
    }
    if (nowNanos - cutoffNanos > STALL_NANOS) {
      return Stall.CUTOFF;
    }
    return areRequestsRefused(nowNanos) ? Stall.REQUESTS : Stall.NONE;
  }

  private boolean areRequestsRefused(long nowNanos) {
    long count = requestCount.applyAsLong(nowNanos);
    if (baseRequestCount < 0 || nowNanos - lastRequestNanos > REQUEST_MEMORY_NANOS) {
      baseRequestCount = count;
      lastRequestCount = count;
      lastRequestNanos = nowNanos;
    } else if (count != lastRequestCount) {
      if (lastRequestCount == baseRequestCount) {
        firstRequestNanos = nowNanos;
      }
      lastRequestCount = count;
      lastRequestNanos = nowNanos;
    }
    return count - baseRequestCount >= MIN_REFUSED_COUNT
        && lastRequestNanos - firstRequestNanos >= STALL_NANOS;
  }
}
