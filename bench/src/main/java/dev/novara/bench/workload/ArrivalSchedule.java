package dev.novara.bench.workload;

import dev.novara.bench.workload.Workload.Arrivals;
import dev.novara.bench.workload.Workload.Burst;
import dev.novara.bench.workload.Workload.Phase;
import dev.novara.protocol.Limits;
import java.util.SplittableRandom;

/** The times at which one lane's requests are due. They do not depend on any response. */
public final class ArrivalSchedule {
  private static final double NEVER = Double.POSITIVE_INFINITY;
  private static final long GAP_MULTIPLIER = 0xD134_2543_DE82_EF95L;

  private final int lane;
  private final double laneShare;
  private final SplittableRandom random;

  /** A linear congruential generator, whose high half is random enough for the gaps. */
  private long gapState;

  // The times below are nanoseconds after startNanos, so that a double resolves picoseconds.
  private long startNanos;
  private boolean isPoisson;
  private double meanGapNanos;
  private double nextArrival = NEVER;
  private double burstGapNanos;
  private double burstPeriodNanos;
  private long burstSize;
  private long burstRemainder;
  private double burstStart;
  private double nextBurstArrival = NEVER;
  private double sweepPeriodNanos;
  private double nextSweep = NEVER;

  public ArrivalSchedule(Workload workload, int lane) {
    this.lane = lane;
    laneShare = workload.computeLaneShares()[lane];
    random = new SplittableRandom(workload.seed() * 131 + Limits.MAX_LANES + lane).split();
    gapState = random.nextLong();
  }

  /** Starts {@code phase} and discards the arrivals of the previous phase that were not taken. */
  public void startPhase(Phase phase, long startNanos) {
    this.startNanos = startNanos;
    isPoisson = phase.arrivals() == Arrivals.POISSON;
    meanGapNanos = 1e9 / (phase.rate() * laneShare);
    // A random offset keeps uniform lanes from sending in step with each other.
    double firstGap = meanGapNanos * (isPoisson ? random.nextExponential() : random.nextDouble());
    nextArrival = phase.rate() == 0 ? NEVER : firstGap;

    Burst burst = phase.burst();
    burstSize = Math.round(burst.rate() * burst.durationMicros() / 1e6);
    burstRemainder = burstSize;
    burstGapNanos = 1e9 / burst.rate();
    burstPeriodNanos = burst.periodMicros() * 1e3;
    // The lanes' arrivals are spread over one gap, so that the whole burst is uniform.
    int burstLaneIndex = burst.lanes().indexOf(lane);
    burstStart = burstGapNanos * burstLaneIndex / burst.lanes().size();
    nextBurstArrival = burstSize > 0 && burstLaneIndex >= 0 ? burstStart : NEVER;

    sweepPeriodNanos = phase.sweep().periodMillis() * 1e6;
    nextSweep = lane == 0 && phase.sweep().makerCount() > 0 ? sweepPeriodNanos / 2 : NEVER;
  }

  /** Returns how long the oldest arrival has been due. The result is negative if none is due. */
  public long getLagNanos(long nowNanos) {
    double next = nextArrival < nextBurstArrival ? nextArrival : nextBurstArrival;
    return (long)
        Math.floor((double) (nowNanos - startNanos) - (next < nextSweep ? next : nextSweep));
  }

  /** Returns whether the next arrival of a burst is due within {@code leadNanos}. */
  public boolean isBurstDueWithin(long nowNanos, long leadNanos) {
    return nextBurstArrival <= (double) (nowNanos + leadNanos - startNanos);
  }

  /** Removes up to {@code maxCount} arrivals that are due, and returns their count. */
  public int takeArrivals(long nowNanos, int maxCount) {
    double now = (double) (nowNanos - startNanos);
    int count = isPoisson ? takePoissonArrivals(now, maxCount) : 0;
    for (; count < maxCount && nextArrival <= now; count++) {
      nextArrival += meanGapNanos;
    }
    for (; count < maxCount && nextBurstArrival <= now; count++) {
      nextBurstArrival += burstGapNanos;
      if (--burstRemainder == 0) {
        burstRemainder = burstSize;
        burstStart += burstPeriodNanos;
        nextBurstArrival = burstStart;
      }
    }
    return count;
  }

  /** Removes one sweep if it is due, and returns whether it was. */
  public boolean takeSweep(long nowNanos) {
    if (nextSweep > (double) (nowNanos - startNanos)) {
      return false;
    }
    nextSweep += sweepPeriodNanos;
    return true;
  }

  private int takePoissonArrivals(double now, int maxCount) {
    double arrival = nextArrival;
    double meanGap = meanGapNanos;
    long state = gapState;
    int count = 0;
    for (; count < maxCount && arrival <= now; count++) {
      state = state * GAP_MULTIPLIER + 1;
      arrival += meanGap * ExponentialTable.drawSample((int) (state >>> 32));
    }
    gapState = state;
    nextArrival = arrival;
    return count;
  }
}
