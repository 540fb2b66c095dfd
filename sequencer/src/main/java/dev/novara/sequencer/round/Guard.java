package dev.novara.sequencer.round;

import dev.novara.platform.process.Counters;
import dev.novara.protocol.lane.CommitTrace;
import dev.novara.protocol.lane.ControlBlock;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.status.AtomicCounter;
import org.jspecify.annotations.Nullable;

/**
 * Answers BUSY to the older open requests when the cutoff nears the bound. It reads no lane: moving
 * the cutoff is one compare-and-set, whatever the load.
 */
public final class Guard implements Agent {
  /** Decisions that this guard won. */
  public static final String COMMITS = "guard_commits_total";

  private final NanoClock clock;
  private final DecisionWriter decision;
  private final long ageNanos;
  private final long newAgeNanos;
  private final AtomicCounter commitCounter;
  private @Nullable FreezeForecast forecast;

  /** Guards with a higher {@code slot} answer slightly later, so that they rarely collide. */
  public Guard(
      ControlBlock control,
      int slot,
      NanoClock clock,
      Counters counters,
      @Nullable CommitTrace trace) {
    this.clock = clock;
    decision = new DecisionWriter(control, clock, counters, trace);
    RoundTiming timing = RoundTiming.forBound(control.getSettings().boundNanos());
    ageNanos = timing.guardAgeNanos() + (long) slot * timing.guardStaggerNanos();
    newAgeNanos = timing.guardNewAgeNanos();
    commitCounter = counters.getCounter(COMMITS);
  }

  /** Makes this guard publish closed intervals. */
  void enableForecast(FreezeForecast newForecast) {
    forecast = newForecast;
  }

  @Override
  public int doWork() {
    long nowNanos = clock.nanoTime();
    // The notification is skipped at the deadline, where its cache miss would delay the answer.
    boolean isDue = nowNanos - decision.getCutoffNanos() >= ageNanos;
    if (!isDue) {
      decision.pollNotification(nowNanos);
    } else if (decision.tryCommit(decision.getWord(), 0, nowNanos - newAgeNanos, nowNanos)) {
      decision.announce(0, 0);
      commitCounter.incrementRelease();
    }
    if (forecast != null) {
      forecast.recordClockRead(nowNanos);
    }
    return isDue ? 1 : 0;
  }

  @Override
  public String roleName() {
    return "guard";
  }
}
