package dev.novara.audit.check;

import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;

/** A hash of each step that one subscription received, from step 1. */
final class LogDigest implements Consumer<LogStep> {
  private static final int SKIPPED = 0;

  private final String name;
  private final Findings findings;
  private final IntArrayList hashes = new IntArrayList();
  private long lastStep;

  LogDigest(String name, Findings findings) {
    this.name = name;
    this.findings = findings;
  }

  @Override
  public void accept(LogStep step) {
    if (step.step() != lastStep + 1) {
      findings.addViolation(
          Promise.P5, name + " sent step " + step.step() + " after step " + lastStep);
    }
    lastStep = step.step();
    hashes.addInt(step.hashCode() | 1);
  }

  /** Omits the steps before {@code nextStep}, which a replica lacks. */
  void skipTo(long nextStep) {
    for (; lastStep + 1 < nextStep; lastStep++) {
      hashes.addInt(SKIPPED);
    }
  }

  void truncate(long lastKeptStep) {
    while (hashes.size() > lastKeptStep) {
      hashes.removeAt(hashes.size() - 1);
    }
  }

  /** Reports {@code promise} unless these steps are a prefix of those of {@code reference}. */
  void checkIsPrefixOf(LogDigest reference, Promise promise) {
    for (int index = 0; index < hashes.size(); index++) {
      if (index == reference.hashes.size()
          || (hashes.getInt(index) != SKIPPED
              && hashes.getInt(index) != reference.hashes.getInt(index))) {
        findings.addViolation(
            promise, name + " and " + reference.name + " differ at step " + (index + 1));
        return;
      }
    }
  }
}
