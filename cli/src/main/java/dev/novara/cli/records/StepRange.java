package dev.novara.cli.records;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.replica.storage.StoredLog;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options {@code --from} and {@code --to}, as a picocli mixin. */
final class StepRange {
  @Option(names = "--from", paramLabel = "STEP", description = "The first step. Default: 1.")
  private long fromStep = 1;

  @Option(names = "--to", paramLabel = "STEP", description = "The last step. Default: the newest.")
  private @Nullable Long toStep;

  void checkOptions() {
    Ranges.checkMinimum("--from", fromStep, 1);
    if (toStep != null) {
      Ranges.checkMinimum("--to", toStep, fromStep);
    }
  }

  long getFirstStep() {
    return fromStep;
  }

  /** Returns {@code --to}, or {@link Long#MAX_VALUE} if the range ends at the newest step. */
  long getMaxStep() {
    return toStep == null ? Long.MAX_VALUE : toStep;
  }

  boolean hasLastStep() {
    return toStep != null;
  }

  /** Returns the first step, and fails unless {@code log} can give its result. */
  long getFirstStoredStep(StoredLog log) {
    long firstStep = getFirstStep();
    long storedStep =
        log.findFirstReplayableStep()
            .orElseThrow(
                () -> new NovaraException("the log was pruned, and no intact snapshot reaches it"));
    if (firstStep < storedStep) {
      throw new NovaraException(
          "steps %d to %d are missing from the directory and its archive: put their files back, read another replica, or use --from %d"
              .formatted(firstStep, storedStep - 1, storedStep));
    }
    return firstStep;
  }

  /**
   * Returns the last step, and fails if it is after {@code newestStep}. The range may be empty only
   * if it starts directly after that step.
   */
  long getLastStep(long newestStep, String newestName) {
    if (toStep != null ? toStep > newestStep : fromStep - 1 > newestStep) {
      throw new NovaraException(
          "the range includes step %d, but the %s is %d"
              .formatted(toStep != null ? toStep : fromStep, newestName, newestStep));
    }
    return toStep != null ? toStep : newestStep;
  }

  /** Without {@code --to}, only this note shows that the files of a lagging replica end early. */
  void printEndOfFiles(long lastStep, String lastName) {
    if (toStep == null) {
      System.err.printf(
          "novara: read through step %d, the %s; the venue may have later steps%n",
          lastStep, lastName);
    }
  }
}
