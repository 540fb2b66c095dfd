package dev.novara.sequencer.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;

/** Runs the admission on virtual time against a quorum that is one queue and one random delay. */
final class QuorumModel {
  static final long MILLISECOND = 1_000_000;
  static final long BOUND_NANOS = 10 * MILLISECOND;

  private static final long TICK_NANOS = 50_000;
  private static final int TICKS_PER_BLOCK = 5;

  private record Block(long lastStep, long stepCount, long sealNanos, long finalNanos) {}

  /** The steps that became final during one call of {@link #run}. */
  record Outcome(
      double onTimePerSecond, double lateShare, long maxLatencyNanos, double idleShare) {}

  private final FinalityAdmission admission =
      new FinalityAdmission(BOUND_NANOS, TICKS_PER_BLOCK * TICK_NANOS, 400_000);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Deque<Block> blocks = new ArrayDeque<>();
  private long nowNanos;
  private long admittedStep;
  private long sealedStep;
  private long linkFreeNanos;
  private long lastFinalNanos;

  double offeredPerSecond = 40e6;
  double capacityPerSecond = 15e6;
  long delayNanos = 2 * MILLISECOND;
  long meanJitterNanos = 100_000;

  QuorumModel() {
    admission.reset(0, 0);
  }

  void stall(long durationNanos) {
    linkFreeNanos = Math.max(linkFreeNanos, nowNanos + durationNanos);
  }

  long getAdmittedStep() {
    return admittedStep;
  }

  Outcome run(long durationNanos) {
    long onTimeCount = 0;
    long lateCount = 0;
    long maxLatencyNanos = 0;
    long idleBlockCount = 0;
    for (long tick = 1; tick <= durationNanos / TICK_NANOS; tick++) {
      nowNanos += TICK_NANOS;
      while (!blocks.isEmpty() && blocks.getFirst().finalNanos <= nowNanos) {
        Block block = blocks.removeFirst();
        long latencyNanos = nowNanos - block.sealNanos + TICKS_PER_BLOCK * TICK_NANOS;
        maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
        onTimeCount += latencyNanos <= BOUND_NANOS ? block.stepCount : 0;
        lateCount += latencyNanos <= BOUND_NANOS ? 0 : block.stepCount;
        admission.onFinal(block.lastStep, nowNanos);
      }
      if (tick % TICKS_PER_BLOCK == 0 && !sealBlock()) {
        idleBlockCount++;
      }
      long tailAgeNanos = blocks.isEmpty() ? 0 : nowNanos - blocks.getFirst().sealNanos;
      long creditSteps = admission.computeStepLimit(nowNanos, tailAgeNanos) - admittedStep;
      admittedStep += Math.clamp(creditSteps, 0, (long) (offeredPerSecond * TICK_NANOS / 1e9));
    }
    return new Outcome(
        onTimeCount * 1e9 / durationNanos,
        lateCount / (double) Math.max(1, onTimeCount + lateCount),
        maxLatencyNanos,
        idleBlockCount * (double) (TICKS_PER_BLOCK * TICK_NANOS) / durationNanos);
  }

  private boolean sealBlock() {
    long stepCount = admittedStep - sealedStep;
    if (stepCount == 0) {
      return false;
    }
    sealedStep = admittedStep;
    linkFreeNanos =
        Math.max(linkFreeNanos, nowNanos) + (long) (stepCount * 1e9 / capacityPerSecond);
    // A delay holds back the later blocks too, as a slow flush does.
    if (linkFreeNanos + delayNanos > lastFinalNanos) {
      lastFinalNanos =
          linkFreeNanos + delayNanos + (long) (meanJitterNanos * random.nextExponential());
    }
    blocks.addLast(new Block(sealedStep, stepCount, nowNanos, lastFinalNanos));
    admission.onSealed(sealedStep, nowNanos);
    return true;
  }
}
