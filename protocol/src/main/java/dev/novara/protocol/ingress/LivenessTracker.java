package dev.novara.protocol.ingress;

import dev.novara.protocol.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/** Records for one gateway thread when each firm's clients have polled, and with which timeout. */
final class LivenessTracker {
  /** Twice the limit on a firm's connections at one gateway. */
  static final int MAX_TIMEOUTS_PER_FIRM = 16;

  /** A longer gap between two cycles is a pause. The input of a pause is read within this time. */
  private static final int PAUSE_INTERVALS = 2;

  /** The sequencers' relay would shorten a longer silence. */
  private static final int MAX_RETAINED_INTERVALS = 60_000;

  @FunctionalInterface
  interface PollConsumer {
    /** {@code silentNanos} is the time since the last possible poll, or 0. */
    void accept(int firm, long timeoutNanos, long silentNanos);
  }

  private static final class Mark {
    final long timeoutNanos;

    /** The latest time at which the client can have polled without sending another message. */
    long endNanos;

    boolean isReportDue;

    Mark(long timeoutNanos, long endNanos) {
      this.timeoutNanos = timeoutNanos;
      this.endNanos = endNanos;
    }

    void report(int firm, long nowNanos, PollConsumer consumer) {
      consumer.accept(firm, timeoutNanos, Math.max(0, nowNanos - endNanos));
    }
  }

  private final long intervalNanos;
  private final Int2ObjectHashMap<List<Mark>> marksByFirm = new Int2ObjectHashMap<>();
  private final BitSet markedFirms = new BitSet(Limits.MAX_FIRMS);

  /** The challenges that this thread has passed on during the backlog of its last pause. */
  private final LongHashSet challenges = new LongHashSet();

  /** The firms that have answered such a challenge, and whose input is therefore not old. */
  private final BitSet currentFirms = new BitSet(Limits.MAX_FIRMS);

  private long cycleNanos;
  private long pauseStartNanos;

  /** The thread's running time for which its input can still date from the last pause. */
  private long backlogNanos;

  /** The thread calls {@link #recordCycle} at least once in {@code intervalNanos}. */
  LivenessTracker(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    cycleNanos = nowNanos;
  }

  void recordCycle(long nowNanos) {
    long gapNanos = nowNanos - cycleNanos;
    backlogNanos = Math.max(0, backlogNanos - Math.min(gapNanos, intervalNanos));
    if (gapNanos > PAUSE_INTERVALS * intervalNanos) {
      challenges.clear();
      currentFirms.clear();
      if (backlogNanos == 0) {
        pauseStartNanos = cycleNanos;
        backlogNanos = PAUSE_INTERVALS * intervalNanos;
      }
    }
    cycleNanos = nowNanos;
  }

  /** Records a challenge that goes to a client. Several clients of a firm can each have one. */
  void recordChallenge(long challenge, long nowNanos) {
    recordCycle(nowNanos);
    if (backlogNanos > 0) {
      challenges.add(challenge);
    }
  }

  /** Records a bind. Its registration is new, so polls from before a pause would not sustain it. */
  void recordBind(int firm, long challenge, long nowNanos) {
    recordCycle(nowNanos);
    if (challenges.contains(challenge)) {
      currentFirms.set(firm);
    }
  }

  /**
   * Records a message. One that may have waited during a pause counts from its arrival, or from
   * that pause's start if {@code inputAge} is unknown. The firm's first such message also goes to
   * {@code consumer} at once, because the next pause can precede the next report.
   */
  void markLive(
      int firm, long timeoutNanos, InputAge inputAge, long nowNanos, PollConsumer consumer) {
    recordCycle(nowNanos);
    long ageNanos = 0;
    if (backlogNanos > 0 && !currentFirms.get(firm)) {
      long earliestNanos = pauseStartNanos + PAUSE_INTERVALS * intervalNanos - backlogNanos;
      ageNanos = Math.min(nowNanos - earliestNanos, inputAge.measureNanos());
    } else if (backlogNanos == 0 && isOverdue(firm, timeoutNanos, nowNanos)) {
      // The input of a pause can take longer to read than the backlog lasts.
      long measuredNanos = inputAge.measureNanos();
      ageNanos = measuredNanos == InputAge.UNKNOWN_NANOS ? 0 : measuredNanos;
    }
    long endNanos = nowNanos - ageNanos + timeoutNanos / IngressTiming.HEARTBEATS_PER_TIMEOUT;

    Mark mark = getOrCreateMark(firm, timeoutNanos, endNanos);
    // Another connection of the firm can have newer input.
    mark.endNanos += Math.max(0, endNanos - mark.endNanos);
    if (backlogNanos > 0 && !mark.isReportDue) {
      mark.report(firm, nowNanos, consumer);
    }
    mark.isReportDue = true;
  }

  /** Passes on each firm and timeout whose client can have polled since the last call. */
  void reportPolls(long nowNanos, PollConsumer consumer) {
    for (int firm = -1; (firm = markedFirms.nextSetBit(firm + 1)) >= 0; ) {
      List<Mark> marks = marksByFirm.get(firm);
      for (int index = marks.size() - 1; index >= 0; index--) {
        Mark mark = marks.get(index);
        if (mark.isReportDue) {
          mark.report(firm, nowNanos, consumer);
          mark.isReportDue = nowNanos - mark.endNanos < 0;
        } else if (isExpired(mark, nowNanos)) {
          marks.remove(index);
        }
      }
      markedFirms.set(firm, !marks.isEmpty());
    }
  }

  /** Passes on each last poll that is within its timeout, also if it was reported before. */
  void repeatPolls(long nowNanos, PollConsumer consumer) {
    for (int firm = -1; (firm = markedFirms.nextSetBit(firm + 1)) >= 0; ) {
      for (Mark mark : marksByFirm.get(firm)) {
        if (!isExpired(mark, nowNanos)) {
          mark.report(firm, nowNanos, consumer);
        }
      }
    }
  }

  /** Returns whether the firm's last mark has ended longer ago than any cycle but a pause takes. */
  private boolean isOverdue(int firm, long timeoutNanos, long nowNanos) {
    List<Mark> marks = marksByFirm.get(firm);
    for (int index = 0; marks != null && index < marks.size(); index++) {
      if (marks.get(index).timeoutNanos == timeoutNanos) {
        return nowNanos - marks.get(index).endNanos > PAUSE_INTERVALS * intervalNanos;
      }
    }
    return false;
  }

  private boolean isExpired(Mark mark, long nowNanos) {
    return nowNanos - mark.endNanos
        > Math.min(mark.timeoutNanos, MAX_RETAINED_INTERVALS * intervalNanos);
  }

  private Mark getOrCreateMark(int firm, long timeoutNanos, long endNanos) {
    markedFirms.set(firm);
    List<Mark> marks = marksByFirm.computeIfAbsent(firm, (int _) -> new ArrayList<>());
    int oldestIndex = 0;
    for (int index = 0; index < marks.size(); index++) {
      Mark mark = marks.get(index);
      if (mark.timeoutNanos == timeoutNanos) {
        return mark;
      }
      if (mark.endNanos - marks.get(oldestIndex).endNanos < 0) {
        oldestIndex = index;
      }
    }
    if (marks.size() == MAX_TIMEOUTS_PER_FIRM) {
      marks.remove(oldestIndex);
    }
    marks.add(new Mark(timeoutNanos, endNanos));
    return marks.getLast();
  }
}
