package dev.novara.sequencer.replication;

import java.util.Arrays;

/**
 * Computes the last step that may be admitted if its finality is to meet the bound.
 *
 * <p>A window limits the unfinalized steps. Each block is a sample: the steps in flight at its
 * seal, divided by the time to finalize them, are a lower bound of the quorum's delivery rate. The
 * window grows at once to that rate times a target latency. While the requests leave credit unused,
 * no queue needs a limit, and it grows to that rate times the greatest tail age. A token bucket
 * spreads the window over the round trip. The age of the oldest unfinalized block closes admission
 * during a stall that does not fill the window.
 *
 * <p>The window shrinks only after a period in which most steps were slow, and only to the highest
 * rate of that period. A probe follows: one block with at most half of the window in flight. It
 * measures the base latency, which the load does not cause and the target includes. If the period
 * after the probe is not clearly faster, shedding does not help: the decrease is undone, and the
 * next one waits with exponential back-off. See journal/finality-admission.md.
 */
final class FinalityAdmission {
  private static final int MIN_WINDOW_STEPS = 16;

  /** An epoch's first window is about 2,000 steps, or 7 kB. Only samples widen it. */
  private static final int INITIAL_WINDOW_DIVISOR = 200;

  private static final int MAX_UNUSED_WINDOW_DIVISOR = 12;

  /** The target latency as a share of the bound, unless the base latency requires more. */
  private static final double MIN_TARGET_SHARE = 0.4;

  private static final double MAX_TARGET_SHARE = 0.75;
  private static final double BASE_LATENCY_MARGIN = 1.5;

  /** A step is slow if its latency exceeds the target by this factor. */
  private static final double SLOW_LATENCY_FACTOR = 1.2;

  private static final double MAX_SLOW_LATENCY_SHARE = 0.8;

  /** The share of the bound that the oldest unfinalized block may have waited. */
  private static final double MAX_TAIL_AGE_SHARE = 0.9;

  /**
   * It may also exceed the least latency by this share, so that jitter on a long link is no stall.
   */
  private static final double MIN_STALL_SHARE = 0.45;

  /** The least latency rises by this share of the bound with each slower block. */
  private static final double LEAST_LATENCY_DRIFT_SHARE = 0.0002;

  /** A decrease stays if it lowers the mean latency to this share. */
  private static final double MAX_KEPT_LATENCY_SHARE = 0.8;

  private static final int MAX_BACK_OFF_PERIODS = 32;

  /** The length of a period. An interval without progress counts as at most one bound. */
  private static final int PERIOD_BOUNDS = 3;

  private static final int PERIODS_PER_BASE_PROBE = 6;

  private static final double PACING_GAIN = 1.25;
  private static final double LATENCY_SMOOTHING = 0.125;

  /** An unused window returns between its initial and its greatest unused size in this time. */
  private static final int DECAY_BOUNDS = 100;

  /** Blocks that are sealed while this many samples are open are not sampled. */
  private static final int MAX_SAMPLES = 64;

  /** A block that is not final yet. */
  private static final class Sample {
    long lastStep;
    long stepCount;
    long inFlightSteps;
    long sealNanos;

    /** The seal, or earlier if votes were overdue then, so that they cannot inflate the rate. */
    long startNanos;

    boolean isBaseProbe;

    /** Whether the requests had used the credit when it was sealed. */
    boolean isLimited;
  }

  private final double boundNanos;
  private final long sealIntervalNanos;
  private final double maxWindowSteps;
  private final double initialWindowSteps;
  private final double maxUnusedWindowSteps;
  private final Sample[] samples = new Sample[MAX_SAMPLES];

  private int firstSampleIndex;
  private int sampleCount;

  private double windowSteps;
  private double baseLatencyNanos;
  private double lastProbeLatencyNanos;
  private double meanLatencyNanos;
  private double leastLatencyNanos;

  /** Whether a small window grows as if capacity were spare, because no decrease has helped yet. */
  private boolean isStarting;

  /** Whether the window is halved until the next block has been sealed within it. */
  private boolean isDraining;

  private long periodCount;
  private double periodNanos;
  private double periodPeakStepsPerNano;
  private long periodSteps;
  private long periodSlowSteps;
  private long periodLimitedSteps;
  private boolean hasPeriodOnTimeStep;

  /** Whether the requests used the credit in most of the last period. */
  private boolean isSaturated;

  /** The sum over the period's steps. Each counts as at most one bound. */
  private double periodLatencyNanos;

  /** The window before a decrease whose effect is not known yet, or 0. */
  private double undoWindowSteps;

  private double undoLatencyNanos;
  private int backOffPeriods;
  private long nextDecreasePeriod;

  /** When half of the window was last in flight. */
  private long windowUseNanos;

  private double pacedStep;
  private long sealedStep;
  private long finalStep;

  /** When the final step last advanced, or when a block was sealed with none in flight. */
  private long progressNanos;

  private long updateNanos;

  FinalityAdmission(long boundNanos, long sealIntervalNanos, int maxWindowSteps) {
    this.sealIntervalNanos = sealIntervalNanos;
    this.boundNanos = (double) boundNanos;
    this.maxWindowSteps = maxWindowSteps;
    initialWindowSteps =
        Math.min(
            maxWindowSteps, Math.max(MIN_WINDOW_STEPS, maxWindowSteps / INITIAL_WINDOW_DIVISOR));
    maxUnusedWindowSteps =
        Math.max(initialWindowSteps, this.maxWindowSteps / MAX_UNUSED_WINDOW_DIVISOR);
    Arrays.setAll(samples, _ -> new Sample());
  }

  /** Starts an epoch whose first step follows {@code lastStep}. */
  void reset(long lastStep, long nowNanos) {
    windowSteps = initialWindowSteps;
    baseLatencyNanos = 0;
    lastProbeLatencyNanos = 0;
    leastLatencyNanos = (MAX_TAIL_AGE_SHARE - MIN_STALL_SHARE) * boundNanos;
    startGrowth();
    isSaturated = false;
    backOffPeriods = 0;
    nextDecreasePeriod = periodCount;
    sampleCount = 0;
    sealedStep = lastStep;
    finalStep = lastStep;
    pacedStep = lastStep + windowSteps / 2;
    updateNanos = nowNanos;
    windowUseNanos = nowNanos;
    startPeriod();
  }

  /** Records that the steps up to {@code lastStep} are sealed. */
  void onSealed(long lastStep, long nowNanos) {
    if (lastStep == sealedStep) {
      return;
    }
    if (sealedStep == finalStep) {
      progressNanos = nowNanos;
    }
    long inFlightSteps = lastStep - finalStep;
    if (inFlightSteps > windowSteps / 2) {
      windowUseNanos = nowNanos;
    }
    if (sampleCount < MAX_SAMPLES) {
      Sample sample = samples[(firstSampleIndex + sampleCount++) % MAX_SAMPLES];
      sample.lastStep = lastStep;
      sample.stepCount = lastStep - sealedStep;
      sample.inFlightSteps = inFlightSteps;
      sample.sealNanos = nowNanos;
      sample.startNanos = nowNanos - Math.max(0, nowNanos - progressNanos - sealIntervalNanos / 2);
      sample.isBaseProbe = isDraining && inFlightSteps <= windowSteps / 2;
      sample.isLimited = pacedStep - (double) lastStep < sample.stepCount / 2.0;
      isDraining &= !sample.isBaseProbe;
    }
    sealedStep = lastStep;
  }

  void onFinal(long lastStep, long nowNanos) {
    if (lastStep == finalStep) {
      return;
    }
    finalStep = lastStep;
    periodNanos += Math.min((double) (nowNanos - progressNanos), boundNanos);
    progressNanos = nowNanos;
    for (; sampleCount > 0 && samples[firstSampleIndex].lastStep <= lastStep; sampleCount--) {
      completeSample(samples[firstSampleIndex], nowNanos);
      firstSampleIndex = (firstSampleIndex + 1) % MAX_SAMPLES;
    }
    if (periodNanos >= PERIOD_BOUNDS * boundNanos) {
      endPeriod();
      startPeriod();
    }
  }

  /** Returns the step limit, given how long the oldest unfinalized block has waited. */
  long computeStepLimit(long nowNanos, long tailAgeNanos) {
    double elapsedNanos = (double) (nowNanos - updateNanos);
    updateNanos = nowNanos;
    decayWindow(elapsedNanos, nowNanos);
    if (tailAgeNanos > getMaxTailAgeNanos()) {
      // Credit that accrued meanwhile would be released as one burst.
      return finalStep;
    }
    double creditSteps = elapsedNanos * PACING_GAIN * windowSteps / meanLatencyNanos;
    double maxInFlightSteps = isDraining ? windowSteps / 2 : windowSteps;
    double maxStep = Math.min(sealedStep + windowSteps / 2, finalStep + maxInFlightSteps);
    pacedStep = Math.min(Math.max(pacedStep, (double) sealedStep) + creditSteps, maxStep);
    return (long) pacedStep;
  }

  /** Returns the greatest tail age, for a step's age that includes the wait for its seal. */
  long getMaxStepAgeNanos() {
    return (long) getMaxTailAgeNanos() + sealIntervalNanos;
  }

  long getWindowSteps() {
    return (long) windowSteps;
  }

  private void endPeriod() {
    periodCount++;
    double latencyNanos = periodLatencyNanos / Math.max(1, periodSteps);
    boolean isSlow = 2 * periodSlowSteps > periodSteps;
    isSaturated = 2 * periodLimitedSteps > periodSteps;
    if (undoWindowSteps > 0) {
      evaluateDecrease(latencyNanos);
    } else if (isSlow && periodCount >= nextDecreasePeriod) {
      undoWindowSteps = windowSteps;
      undoLatencyNanos = MAX_KEPT_LATENCY_SHARE * latencyNanos;
      decreaseWindow();
    } else if (!isSlow && isSaturated) {
      isDraining |= periodCount % PERIODS_PER_BASE_PROBE == 0;
    }
  }

  private void decreaseWindow() {
    setWindow(periodPeakStepsPerNano * getTargetNanos());
    isDraining = true;
  }

  private void evaluateDecrease(double latencyNanos) {
    if (!hasPeriodOnTimeStep || periodPeakStepsPerNano * getTargetNanos() < windowSteps / 3) {
      // Either no goodput is left to lose, or the capacity fell in the period before the decrease.
      decreaseWindow();
      return;
    }
    if (latencyNanos < undoLatencyNanos) {
      backOffPeriods = 0;
      isStarting = false;
    } else {
      setWindow(Math.max(windowSteps, undoWindowSteps));
      backOffPeriods = Math.clamp(2L * backOffPeriods, 1, MAX_BACK_OFF_PERIODS);
      nextDecreasePeriod = periodCount + backOffPeriods;
    }
    undoWindowSteps = 0;
  }

  private void completeProbe(double latencyNanos) {
    // One probe that met a stall must not raise the target.
    baseLatencyNanos = Math.min(Math.min(latencyNanos, lastProbeLatencyNanos), boundNanos);
    lastProbeLatencyNanos = latencyNanos;
    if (undoWindowSteps > 0) {
      // The earlier samples were admitted before the decrease.
      startPeriod();
    }
  }

  private void completeSample(Sample sample, long nowNanos) {
    double latencyNanos = (double) Math.max(1, nowNanos - sample.sealNanos);
    if (sample.isBaseProbe) {
      completeProbe(latencyNanos);
    }
    double targetNanos = getTargetNanos();
    // A stall must not slow the pacing after it.
    meanLatencyNanos +=
        LATENCY_SMOOTHING * (Math.min(latencyNanos, targetNanos) - meanLatencyNanos);
    leastLatencyNanos =
        Math.min(
            Math.min(latencyNanos, boundNanos),
            leastLatencyNanos + LEAST_LATENCY_DRIFT_SHARE * boundNanos);
    periodSteps += sample.stepCount;
    periodLatencyNanos += Math.min(latencyNanos, boundNanos) * (double) sample.stepCount;
    hasPeriodOnTimeStep |= latencyNanos <= boundNanos;
    periodLimitedSteps += sample.isLimited ? sample.stepCount : 0;
    if (latencyNanos
        > Math.min(SLOW_LATENCY_FACTOR * targetNanos, MAX_SLOW_LATENCY_SHARE * boundNanos)) {
      periodSlowSteps += sample.stepCount;
    }
    double stepsPerNano = sample.inFlightSteps / (double) Math.max(1, nowNanos - sample.startNanos);
    periodPeakStepsPerNano = Math.max(periodPeakStepsPerNano, stepsPerNano);
    boolean hasSpareCapacity =
        !sample.isLimited && !isSaturated && undoWindowSteps == 0 && latencyNanos <= targetNanos;
    isStarting &= windowSteps < maxUnusedWindowSteps;
    double spanNanos =
        hasSpareCapacity || (isStarting && undoWindowSteps == 0)
            ? getMaxTailAgeNanos()
            : targetNanos;
    setWindow(Math.max(windowSteps, stepsPerNano * spanNanos));
  }

  private double getMaxTailAgeNanos() {
    return Math.max(
        MAX_TAIL_AGE_SHARE * boundNanos, leastLatencyNanos + MIN_STALL_SHARE * boundNanos);
  }

  private double getTargetNanos() {
    return Math.clamp(
        BASE_LATENCY_MARGIN * baseLatencyNanos,
        MIN_TARGET_SHARE * boundNanos,
        MAX_TARGET_SHARE * boundNanos);
  }

  private void setWindow(double steps) {
    windowSteps = Math.min(Math.max(steps, MIN_WINDOW_STEPS), maxWindowSteps);
  }

  private void startGrowth() {
    isStarting = true;
    isDraining = false;
    undoWindowSteps = 0;
    meanLatencyNanos = boundNanos / 4;
  }

  private void startPeriod() {
    periodNanos = 0;
    periodPeakStepsPerNano = 0;
    periodSteps = 0;
    periodSlowSteps = 0;
    periodLimitedSteps = 0;
    hasPeriodOnTimeStep = false;
    periodLatencyNanos = 0;
  }

  private void decayWindow(double elapsedNanos, long nowNanos) {
    double weight = Math.min(1, elapsedNanos / (DECAY_BOUNDS * boundNanos));
    if (nowNanos - windowUseNanos > PERIOD_BOUNDS * boundNanos && !hasStalled(nowNanos)) {
      double restSteps = Math.clamp(windowSteps, initialWindowSteps, maxUnusedWindowSteps);
      if (windowSteps < initialWindowSteps) {
        startGrowth();
      }
      windowSteps += (restSteps - windowSteps) * weight;
    }
  }

  private boolean hasStalled(long nowNanos) {
    return sealedStep != finalStep && nowNanos - progressNanos > boundNanos;
  }
}
