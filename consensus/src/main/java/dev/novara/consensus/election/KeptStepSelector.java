package dev.novara.consensus.election;

import dev.novara.protocol.NovaraException;
import java.util.OptionalLong;

/**
 * The operator's decision on the steps that a forced election finds, but does not know as final.
 */
@FunctionalInterface
public interface KeptStepSelector {
  /**
   * Returns the last step to keep, from {@code finalStep} to {@code lastStep}.
   *
   * @throws NovaraException to refuse the election
   */
  long selectStep(long finalStep, long lastStep);

  /**
   * Accepts that the log ends at {@code step}, because no replica can read the final block after
   * it.
   *
   * @throws NovaraException to refuse the election
   */
  default void confirmEarlyEnd(long step) {}

  /** Returns the selector for the value of {@code --keep-through-step}. */
  static KeptStepSelector createForOption(OptionalLong option) {
    return new KeptStepSelector() {
      @Override
      public long selectStep(long finalStep, long lastStep) {
        if (option.isEmpty() && finalStep < lastStep) {
          throw new NovaraException(
              "the remaining logs hold steps %d to %d, but do not record whether they became final or were revoked: compare them with what the clients were told (novara export lists them), and add --keep-through-step N, with N from %d to %d"
                  .formatted(finalStep + 1, lastStep, finalStep, lastStep));
        }
        long step = option.orElse(lastStep);
        if (step < finalStep || step > lastStep) {
          throw new NovaraException(
              "--keep-through-step is %d, but the remaining logs are final through step %d and end at step %d"
                  .formatted(step, finalStep, lastStep));
        }
        return step;
      }

      @Override
      public void confirmEarlyEnd(long step) {
        if (!option.equals(OptionalLong.of(step))) {
          throw new NovaraException(
              "the final block after step %d is damaged on every remaining disk, and no snapshot covers it: keep a copy of those directories, and add --keep-through-step %d to give up all later steps"
                  .formatted(step, step));
        }
      }
    };
  }
}
