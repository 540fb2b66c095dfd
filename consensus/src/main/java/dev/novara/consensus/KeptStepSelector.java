package dev.novara.consensus;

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

  /** Returns the selector for the value of {@code --keep-through-step}. */
  static KeptStepSelector createForOption(OptionalLong option) {
    return (finalStep, lastStep) -> {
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
    };
  }
}
