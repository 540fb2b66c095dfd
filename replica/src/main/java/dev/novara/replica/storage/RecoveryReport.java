package dev.novara.replica.storage;

/** What recovery found. {@code description} is one line for the operator. */
public record RecoveryReport(Outcome outcome, String description) {
  public static final RecoveryReport INTACT =
      new RecoveryReport(Outcome.INTACT, "the log is intact");

  /** In ascending order of severity. The last two set the empty flag. */
  public enum Outcome {
    INTACT,
    /** The last flush group was incomplete or damaged, and the log ends before the defect. */
    TORN_TAIL,
    /** Only final blocks are unreadable or missing. The log is kept until its repair begins. */
    FINAL_BLOCKS_DAMAGED,
    /** Flushed data is unreadable or missing. */
    DAMAGED,
    /** The directory held no valid metadata. */
    ABSENT
  }

  /** Returns the more severe of this report and the given one. */
  public RecoveryReport combine(Outcome otherOutcome, String otherDescription) {
    return otherOutcome.compareTo(outcome) > 0
        ? new RecoveryReport(otherOutcome, otherDescription)
        : this;
  }
}
