package dev.novara.sequencer.replication;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.messages.ApplierReport;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.consensus.messages.SequencerReports;
import dev.novara.protocol.Limits;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Limits admission by the lag of the standbys, which is failover time, and by that of the replicas'
 * appliers, for which binds, FIX reports and queries wait. See journal/applier-lag.md.
 */
final class FollowerAdmission {
  /** At its minimum rate, a standby's maximum lag is admitted in this many finality bounds. */
  private static final int STANDBY_MIN_RATE_BOUNDS = 4;

  /**
   * A standby may lag this many times as much if another one of its lane directory is ahead of it.
   * It then takes over only after a second failure, because both share a host.
   */
  private static final int SECOND_STANDBY_LAG_FACTOR = 16;

  private static final int APPLIER_MIN_RATE_BOUNDS = 40;

  /** A FIX order waits for a gateway's replica up to three times, so that may lag this little. */
  private static final int GATEWAY_LAG_BOUNDS = 1;

  /** A gateway can change to any other replica, and then waits for that one's lag. */
  private static final int SPARE_LAG_BOUNDS = 4;

  /** A replica that lags more, as after a restart, is no spare, and catches up at no cost. */
  private static final int MAX_SPARE_LAG_BOUNDS = 100;

  /** The spares stay limited this long without a gateway, so that one can restart. */
  private static final long GATEWAY_RESTART_NANOS = 60_000_000_000L;

  /**
   * Without a gateway, no running client waits for an applier, so a whole open may queue. This many
   * times a standby's maximum lag is 84M steps, or 2 s at 40M/s.
   */
  private static final int MEDIAN_LAG_FACTOR = 400;

  /** A lag in bounds assumes at least this share of a standby's maximum lag for each bound. */
  private static final double MIN_LAG_SHARE_PER_BOUND = 0.2;

  /** A replica that is slower than this share of the median one is left to fall behind. */
  private static final double MIN_SPEED_SHARE = 1.0 / 3;

  private final long maxLagSteps;
  private final long boundNanos;
  private final LagLimit.Inputs inputs = new LagLimit.Inputs();
  private final LagLimit[] standbyLimits = new LagLimit[SequencerReports.MAX_SLOT_COUNT];
  private final LagLimit[] secondStandbyLimits = new LagLimit[SequencerReports.MAX_SLOT_COUNT];
  private final LagLimit[] applierLimits = new LagLimit[Limits.REPLICA_COUNT];
  private final LagLimit medianLimit;
  private final long[] appliedSteps = new long[Limits.REPLICA_COUNT];
  private final long[] speeds = new long[Limits.REPLICA_COUNT];
  private long spareLimitEndNanos = Long.MIN_VALUE;

  FollowerAdmission(ConsensusSettings settings) {
    maxLagSteps = settings.getMaxStandbyLagSteps();
    boundNanos = settings.finalityBoundNanos();
    Arrays.setAll(standbyLimits, _ -> new LagLimit(boundNanos));
    Arrays.setAll(secondStandbyLimits, _ -> new LagLimit(boundNanos));
    Arrays.setAll(applierLimits, _ -> new LagLimit(boundNanos));
    medianLimit = new LagLimit(boundNanos);
  }

  /** Call it before the limits are computed. */
  void setPositions(long finalStep, long sealedStep, long nowNanos) {
    inputs.setPositions(finalStep, sealedStep, nowNanos);
  }

  /** Returns the last step that may be admitted, or {@link Long#MAX_VALUE}. */
  long computeStandbyLimit(SequencerReports reports) {
    inputs.stoppedStepsPerNano = LagLimit.Inputs.UNLIMITED;
    inputs.minStepsPerNano = maxLagSteps / (double) (STANDBY_MIN_RATE_BOUNDS * boundNanos);
    long stepLimit = Long.MAX_VALUE;
    for (int index = 0; index < reports.getCount(); index++) {
      SequencerReport report = reports.getReport(index);
      if (isStandby(report)) {
        // Both limits follow its rate, because the order of the standbys can change at any time.
        long appliedStep = report.getAppliedStep();
        inputs.maxLagSteps = maxLagSteps;
        long firstLimit = standbyLimits[index].computeStepLimit(appliedStep, 0, inputs);
        inputs.maxLagSteps = SECOND_STANDBY_LAG_FACTOR * maxLagSteps;
        long secondLimit = secondStandbyLimits[index].computeStepLimit(appliedStep, 0, inputs);
        stepLimit =
            Math.min(stepLimit, isBehindLocalStandby(report, reports) ? secondLimit : firstLimit);
      }
    }
    return stepLimit;
  }

  private boolean isStandby(SequencerReport report) {
    return report.isPresent(inputs.nowNanos) && report.isStartedStandby();
  }

  private boolean isBehindLocalStandby(SequencerReport report, SequencerReports reports) {
    for (int index = 0; index < reports.getCount(); index++) {
      SequencerReport other = reports.getReport(index);
      if (isStandby(other)
          && other.getLaneDirectoryId() == report.getLaneDirectoryId()
          && other.getAppliedStep() > report.getAppliedStep()) {
        return true;
      }
    }
    return false;
  }

  /**
   * As {@link #computeStandbyLimit}.
   *
   * @param reports gives a replica's last report, or null if it is absent or sends none
   * @param flushedSteps gives the last step that such a replica has flushed
   */
  long computeApplierLimit(
      IntFunction<@Nullable ApplierReport> reports, IntToLongFunction flushedSteps) {
    int count = 0;
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      ApplierReport report = reports.apply(index);
      if (report != null) {
        appliedSteps[count] = report.getAppliedStep();
        speeds[count++] = report.getStepsPerSecond();
        if (report.hasGateway()) {
          spareLimitEndNanos = inputs.nowNanos + GATEWAY_RESTART_NANOS;
        }
      }
    }
    if (count == 0) {
      return Long.MAX_VALUE;
    }
    double medianStepsPerNano = findMedian(speeds, count) / 1e9;
    double stepsPerBound =
        Math.max(MIN_LAG_SHARE_PER_BOUND * maxLagSteps, medianStepsPerNano * boundNanos);
    inputs.maxLagSteps = MEDIAN_LAG_FACTOR * maxLagSteps;
    inputs.stoppedStepsPerNano = stepsPerBound / boundNanos;
    inputs.minStepsPerNano = maxLagSteps / (double) (APPLIER_MIN_RATE_BOUNDS * boundNanos);
    long stepLimit = medianLimit.computeStepLimit(findMedian(appliedSteps, count), 0, inputs);

    inputs.minStepsPerNano = Math.max(inputs.minStepsPerNano, MIN_SPEED_SHARE * medianStepsPerNano);
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      ApplierReport report = reports.apply(index);
      if (report == null) {
        continue;
      }
      inputs.maxLagSteps =
          (long) (stepsPerBound * (report.hasGateway() ? GATEWAY_LAG_BOUNDS : SPARE_LAG_BOUNDS));
      // Steps that a slow disk or link withholds from the applier are not its lag.
      long unflushedSteps = Math.max(0, inputs.finalStep - flushedSteps.applyAsLong(index));
      long replicaLimit =
          applierLimits[index].computeStepLimit(report.getAppliedStep(), unflushedSteps, inputs);
      boolean isSpare =
          report.getStepsPerSecond() / 1e9 >= MIN_SPEED_SHARE * medianStepsPerNano
              && inputs.finalStep - report.getAppliedStep() <= MAX_SPARE_LAG_BOUNDS * stepsPerBound;
      if (report.hasGateway() || (isSpare && inputs.nowNanos < spareLimitEndNanos)) {
        stepLimit = Math.min(stepLimit, replicaLimit);
      }
    }
    return stepLimit;
  }

  /** Of an even count, it returns the higher one. It reorders {@code values}. */
  private static long findMedian(long[] values, int count) {
    Arrays.sort(values, 0, count);
    return values[count / 2];
  }
}
