package dev.novara.bench.load;

import dev.novara.bench.load.RunControl.Stage;
import dev.novara.bench.workload.Workload.Arrivals;
import dev.novara.bench.workload.Workload.Burst;
import dev.novara.bench.workload.Workload.Phase;
import dev.novara.bench.workload.Workload.Sweep;
import dev.novara.protocol.runtime.IdleMode;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.Agent;

/** One generator thread. It takes its lanes through the stages that {@link RunControl} requests. */
public final class GeneratorAgent implements Agent {
  private static final long TICK_NANOS = 100_000;
  private static final int SPINNING_PRELOAD_WINDOW = 32;
  private static final int SLEEPING_PRELOAD_WINDOW = 512;
  private static final Phase IDLE_PHASE = new Phase(1, 0, Arrivals.UNIFORM, Burst.NONE, Sweep.NONE);

  /** A phase that starts {@code offsetNanos} after the start of the warm-up. */
  private record ScheduledPhase(long offsetNanos, int phaseIndex, Phase phase) {}

  private final RunControl control;
  private final LaneDriver[] drivers;
  private final ScheduledPhase[] scheduledPhases;
  private final long leadTimeNanos;
  private final int preloadWindow;
  private final long createdNanos = System.nanoTime();
  private int nextPhaseIndex;
  private long nextTickNanos;
  private boolean isPreloading;
  private boolean isStopped;

  public GeneratorAgent(RunPlan plan, RunControl control, List<LaneDriver> drivers) {
    this.control = control;
    this.drivers = drivers.toArray(LaneDriver[]::new);
    leadTimeNanos = plan.computeLeadTimeNanos();
    preloadWindow =
        plan.idleMode() == IdleMode.SPIN ? SPINNING_PRELOAD_WINDOW : SLEEPING_PRELOAD_WINDOW;
    List<ScheduledPhase> phases = new ArrayList<>();
    schedulePhases(phases, plan.createWarmUpPhases(), 0, false);
    schedulePhases(phases, plan.workload().phases(), leadTimeNanos, true);
    scheduledPhases = phases.toArray(ScheduledPhase[]::new);
  }

  @Override
  public int doWork() {
    if (isStopped) {
      return 0;
    }
    long startNanos = System.nanoTime();
    long nowNanos = startNanos;
    for (LaneDriver driver : drivers) {
      nowNanos = driver.pollClient(nowNanos);
      nowNanos =
          isPreloading
              ? driver.offerPreload(nowNanos, preloadWindow)
              : driver.offerDueRequests(nowNanos);
    }
    if (nowNanos >= nextTickNanos) {
      nextTickNanos = nowNanos + TICK_NANOS;
      advanceStage(nowNanos);
    }
    return nowNanos == startNanos ? 0 : 1;
  }

  @Override
  public String roleName() {
    return "generator";
  }

  private static void schedulePhases(
      List<ScheduledPhase> result, List<Phase> phases, long startOffsetNanos, boolean isTimed) {
    long offsetNanos = startOffsetNanos;
    for (int index = 0; index < phases.size(); index++) {
      result.add(
          new ScheduledPhase(
              offsetNanos, isTimed ? index : Records.UNTIMED_PHASE, phases.get(index)));
      offsetNanos += phases.get(index).getDurationNanos();
    }
    result.add(new ScheduledPhase(offsetNanos, Records.UNTIMED_PHASE, IDLE_PHASE));
  }

  private void advanceStage(long nowNanos) {
    boolean isRunning = control.isRequested(Stage.DRAINED);
    isPreloading = !isRunning && control.isRequested(Stage.LOADED);
    if (isRunning && nextPhaseIndex < scheduledPhases.length) {
      advancePhase(nowNanos);
      return;
    }
    boolean areAllStopped = true;
    for (LaneDriver driver : drivers) {
      Stage stage =
          isRunning
              ? getFinishingStage(driver)
              : isPreloading && driver.isLoaded() ? Stage.LOADED : Stage.ATTACHED;
      if (stage.compareTo(control.getLaneStage(driver.getLane())) > 0) {
        control.setLaneStage(driver.getLane(), stage);
      }
      areAllStopped &= stage == Stage.STOPPED;
    }
    isStopped = areAllStopped;
  }

  private Stage getFinishingStage(LaneDriver driver) {
    if (driver.hasOpenResults()) {
      return Stage.LOADED;
    }
    return control.isRequested(Stage.STOPPED) && driver.hasEventsThrough(control.getLastStep())
        ? Stage.STOPPED
        : Stage.DRAINED;
  }

  private void advancePhase(long nowNanos) {
    long warmUpStartNanos = control.getWarmUpStartNanos();
    for (LaneDriver driver : drivers) {
      driver.setElapsedNanos(Math.max(0, nowNanos - warmUpStartNanos - leadTimeNanos));
    }
    for (; nextPhaseIndex < scheduledPhases.length; nextPhaseIndex++) {
      ScheduledPhase next = scheduledPhases[nextPhaseIndex];
      long startNanos = warmUpStartNanos + next.offsetNanos();
      if (startNanos > nowNanos) {
        nextTickNanos = Math.min(nextTickNanos, startNanos);
        return;
      }
      for (LaneDriver driver : drivers) {
        // A restarted process does not offer what was due while it was down.
        driver.startPhase(next.phaseIndex(), next.phase(), Math.max(startNanos, createdNanos));
      }
    }
  }
}
