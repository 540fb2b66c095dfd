package dev.novara.protocol;

/**
 * An incarnation is a run of epochs in which no final step is lost. A restore or a forced election
 * starts the next one.
 *
 * <p>Epoch numbers are divided into generations of {@link #EPOCHS_PER_GENERATION}, and a new
 * incarnation uses the next generation. Two restores of one backup use the same generation, so the
 * random id of its first epoch completes the incarnation's identity. Every epoch history therefore
 * names its incarnations, and no format has a field for them.
 */
public final class Incarnations {
  public static final int EPOCHS_PER_GENERATION = 10_000_000;

  /** The highest generation whose epochs all fit in an int. */
  public static final int MAX_GENERATION = Integer.MAX_VALUE / EPOCHS_PER_GENERATION - 1;

  private Incarnations() {}

  public static int getGeneration(int epoch) {
    return epoch / EPOCHS_PER_GENERATION;
  }

  /**
   * Returns the promise of a formatted or restored replica of {@code generation}. No sequencer uses
   * that epoch.
   */
  public static int getInitialPromise(int generation) {
    if (generation > MAX_GENERATION) {
      throw new NovaraException(
          "a log can pass through at most %d restores and forced elections"
              .formatted(MAX_GENERATION));
    }
    return generation * EPOCHS_PER_GENERATION;
  }

  /** Returns whether a replica with {@code promisedEpoch} has never promised a sequencer. */
  public static boolean isInitialPromise(int promisedEpoch) {
    return promisedEpoch % EPOCHS_PER_GENERATION == 0;
  }

  /** Returns the generation of a result of {@link #getId}. */
  public static int getGenerationOfId(long id) {
    return (int) (id >>> Integer.SIZE);
  }

  /** Returns the id of the incarnation that begins with {@code firstEpoch}: 0 in generation 0. */
  public static long getId(int firstEpoch, int firstEpochId) {
    long generation = getGeneration(firstEpoch);
    return generation == 0 ? 0 : generation << Integer.SIZE | Integer.toUnsignedLong(firstEpochId);
  }
}
