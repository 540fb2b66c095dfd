package dev.novara.protocol.ingress;

import dev.novara.protocol.Limits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/** Records for one gateway thread when each firm's clients have polled, and with which timeout. */
final class LivenessTracker {
  /** Twice the limit on a firm's connections at one gateway. */
  static final int MAX_TIMEOUTS_PER_FIRM = 16;

  /** A longer gap between two cycles is a pause. The input of a pause is read within this time. */
  private static final int PAUSE_INTERVALS = 2;

  @FunctionalInterface
  interface PollConsumer {
    /** {@code silentNanos} is the time since the last possible poll, or 0. */
    void accept(int firm, long timeoutNanos, long silentNanos);
  }

  private static final class Mark {
    final long timeoutNanos;

    /** The latest time at which the client can have polled without sending another message. */
    long endNanos;

    Mark(long timeoutNanos, long endNanos) {
      this.timeoutNanos = timeoutNanos;
      this.endNanos = endNanos;
    }
  }

  private final long intervalNanos;
  private final Int2ObjectHashMap<List<Mark>> marksByFirm = new Int2ObjectHashMap<>();
  private final BitSet markedFirms = new BitSet(Limits.MAX_FIRMS);

  /** By firm: the last challenge that this thread has passed on since its last pause. */
  private final Long2LongHashMap challengesByFirm = new Long2LongHashMap(0);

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
      challengesByFirm.clear();
      currentFirms.clear();
      if (backlogNanos == 0) {
        pauseStartNanos = cycleNanos;
        backlogNanos = PAUSE_INTERVALS * intervalNanos;
      }
    }
    cycleNanos = nowNanos;
  }

  /** Records a challenge that goes to a client of {@code firm}. It must not be 0. */
  void recordChallenge(int firm, long challenge, long nowNanos) {
    recordCycle(nowNanos);
    challengesByFirm.put(firm, challenge);
  }

  /** Records a bind. Its registration is new, so polls from before a pause would not sustain it. */
  void recordBind(int firm, long challenge, long nowNanos) {
    recordCycle(nowNanos);
    if (challenge != 0 && challengesByFirm.get(firm) == challenge) {
      currentFirms.set(firm);
    }
  }

  /** Records a message. One that may have waited during a pause counts from that pause's start. */
  void markLive(int firm, long timeoutNanos, long nowNanos) {
    recordCycle(nowNanos);
    long messageNanos =
        backlogNanos == 0 || currentFirms.get(firm)
            ? nowNanos
            : pauseStartNanos + PAUSE_INTERVALS * intervalNanos - backlogNanos;
    long endNanos = messageNanos + timeoutNanos / IngressTiming.HEARTBEATS_PER_TIMEOUT;

    markedFirms.set(firm);
    List<Mark> marks = marksByFirm.computeIfAbsent(firm, (int _) -> new ArrayList<>());
    for (int index = 0; index < marks.size(); index++) {
      if (marks.get(index).timeoutNanos == timeoutNanos) {
        marks.get(index).endNanos = endNanos;
        return;
      }
    }
    if (marks.size() == MAX_TIMEOUTS_PER_FIRM) {
      marks.removeFirst();
    }
    marks.add(new Mark(timeoutNanos, endNanos));
  }

  /** Passes on each firm and timeout whose client can have polled since the last call. */
  void reportPolls(long nowNanos, PollConsumer consumer) {
    for (int firm = -1; (firm = markedFirms.nextSetBit(firm + 1)) >= 0; ) {
      List<Mark> marks = marksByFirm.get(firm);
      for (int index = marks.size() - 1; index >= 0; index--) {
        Mark mark = marks.get(index);
        consumer.accept(firm, mark.timeoutNanos, Math.max(0, nowNanos - mark.endNanos));
        if (nowNanos - mark.endNanos >= 0) {
          marks.remove(index);
        }
      }
      markedFirms.set(firm, !marks.isEmpty());
    }
  }
}
