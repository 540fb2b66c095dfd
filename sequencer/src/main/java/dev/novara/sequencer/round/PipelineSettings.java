package dev.novara.sequencer.round;

/**
 * When a sequencer uses its {@link RoundPipeline}. Both counts are moving averages of the new
 * requests that a sweep finds.
 */
public record PipelineSettings(int startRequestCount, int stopRequestCount) {
  /** Starts at about 7M requests/s, where one thread begins to shed, and stops at about 4M. */
  public static final PipelineSettings DEFAULT = new PipelineSettings(32, 10);
}
