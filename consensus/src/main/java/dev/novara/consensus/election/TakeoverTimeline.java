package dev.novara.consensus.election;

import dev.novara.consensus.EventLog;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Logs when each stage of a takeover ended, counted from the candidacy. */
public final class TakeoverTimeline {
  /** FETCHED and APPLIED overlap the others. */
  public enum Stage {
    GRANTED,
    CONFIRMED,
    JOINED,
    FETCHED,
    APPLIED,
    FINAL
  }

  private static final int STAGE_COUNT = Stage.values().length;

  private final EventLog eventLog;
  private final int epoch;
  private final long startNanos;
  private final long startStep;
  private final Map<Stage, Long> endMicros = new EnumMap<>(Stage.class);

  public TakeoverTimeline(EventLog eventLog, int epoch, long appliedStep, long nowNanos) {
    this.eventLog = eventLog;
    this.epoch = epoch;
    startStep = appliedStep;
    startNanos = nowNanos;
  }

  public boolean isComplete() {
    return endMicros.size() == STAGE_COUNT;
  }

  /** Records the first time at which {@code hasEnded} is true. */
  public void recordStage(Stage stage, boolean hasEnded, long nowNanos) {
    if (hasEnded && !endMicros.containsKey(stage)) {
      endMicros.put(stage, TimeUnit.NANOSECONDS.toMicros(nowNanos - startNanos));
    }
  }

  /** Call it when the timeline is complete. */
  public void logStages(long adoptedStep) {
    eventLog.log(
        "took over in epoch %d and applied %d steps; microseconds since the candidacy: %s",
        epoch, adoptedStep - startStep, endMicros);
  }
}
