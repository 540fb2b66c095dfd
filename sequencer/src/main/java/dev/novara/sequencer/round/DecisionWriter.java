package dev.novara.sequencer.round;

import dev.novara.platform.process.Counters;
import dev.novara.protocol.lane.CommitTrace;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.DecisionWord;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.status.AtomicCounter;
import org.jspecify.annotations.Nullable;

/**
 * A responder's last known decision word, and its attempts to replace it. Whatever a caller
 * proposes, the cutoff increases, and leads the clock by at most {@link
 * DecisionWord#MAX_LEAD_NANOS}.
 */
final class DecisionWriter {
  private final ControlBlock control;
  private final NanoClock clock;
  private final @Nullable CommitTrace trace;
  private final int boundNanos;

  /** The rest of the maximum lead is for the ticks that back-to-back decisions add. */
  private final int maxProposedLeadNanos;

  private final AtomicCounter lateCounter;
  private final AtomicCounter maxAgeCounter;
  private long word;
  private long cutoffNanos;
  private long commitNanos;
  private long ageNanos;
  private long maxAgeNanos;
  private boolean hasAnnounced;

  DecisionWriter(
      ControlBlock control, NanoClock clock, Counters counters, @Nullable CommitTrace trace) {
    this.control = control;
    this.clock = clock;
    this.trace = trace;
    boundNanos = control.getSettings().boundNanos();
    maxProposedLeadNanos = Math.min(boundNanos, DecisionWord.MAX_LEAD_NANOS / 2);
    lateCounter = counters.getCounter(RoundCounters.LATE_DECISIONS);
    maxAgeCounter = counters.getCounter(RoundCounters.DECISION_AGE_MAX);
    reload();
  }

  long getWord() {
    return word;
  }

  long getCutoffNanos() {
    return cutoffNanos;
  }

  /** Returns the clock read that followed the last attempt. */
  long getCommitNanos() {
    return commitNanos;
  }

  /** Returns how old the cutoff was that the last attempt tried to replace. */
  long getAgeNanos() {
    return ageNanos;
  }

  void reload() {
    word = control.readDecision();
    cutoffNanos = DecisionWord.getLatestCutoffNanos(word, clock.nanoTime());
  }

  /** Adopts the notification if it is newer than the known word. */
  void pollNotification(long nowNanos) {
    long notification = control.readNotification();
    long notifiedNanos = DecisionWord.getLatestCutoffNanos(notification, nowNanos);
    if (notifiedNanos > cutoffNanos) {
      word = notification;
      cutoffNanos = notifiedNanos;
    }
  }

  /**
   * Returns whether a decision on {@code stepCount} new steps won. If it lost, the winner is the
   * known word.
   *
   * @param stepAndSeat a decision word, whose cutoff is ignored
   * @param proposedNanos the cutoff, unless it is too early or too late
   * @param pastNanos a recent clock read
   */
  boolean tryCommit(long stepAndSeat, int stepCount, long proposedNanos, long pastNanos) {
    long minCutoffNanos = cutoffNanos + stepCount + DecisionWord.TICK_NANOS;
    if (minCutoffNanos - pastNanos > DecisionWord.MAX_LEAD_NANOS) {
      return false;
    }
    long newCutoffNanos =
        Math.max(minCutoffNanos, Math.min(proposedNanos, pastNanos + maxProposedLeadNanos));
    long proposal = DecisionWord.replaceCutoff(stepAndSeat, newCutoffNanos);
    long found = control.exchangeDecision(word, proposal);
    commitNanos = clock.nanoTime();
    ageNanos = commitNanos - cutoffNanos;

    boolean isWon = found == word;
    word = isWon ? proposal : found;
    cutoffNanos = DecisionWord.getLatestCutoffNanos(word, commitNanos);
    return isWon;
  }

  /** Announces the word that {@link #tryCommit} just won. */
  void announce(long step, int epoch) {
    control.updateBaseNanos(cutoffNanos);
    control.writeNotification(word);

    if (trace != null) {
      trace.append(cutoffNanos, commitNanos, step, epoch);
    }
    // The first decision follows the start-up, during which clients refused their requests.
    if (!hasAnnounced) {
      hasAnnounced = true;
      return;
    }
    if (ageNanos > boundNanos) {
      lateCounter.incrementRelease();
    }
    if (ageNanos > maxAgeNanos) {
      maxAgeNanos = ageNanos;
      maxAgeCounter.setRelease(ageNanos);
    }
  }
}
