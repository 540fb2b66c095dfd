package dev.novara.sequencer.round;

import dev.novara.protocol.lane.ControlBlock;

/**
 * Learns the periodic stalls of the thread that calls it, and closes the lanes for one bound before
 * each, so that no request is in flight when the host freezes. Timer ticks of a virtual machine and
 * its hypervisor cause such stalls on all cores at once. Every guard learns them, and publishes its
 * next interval unless another guard has published an earlier one. See {@code
 * journal/freeze-forecast.md}.
 */
final class FreezeForecast {
  /** Stalls that start this close to a prediction confirm it. */
  private static final int TOLERANCE_NANOS = 2500;

  /** The closed interval starts this much early, for the error of a prediction. */
  private static final int MARGIN_NANOS = 500;

  /**
   * The closed interval ends this long after a predicted start. A client that resumes before the
   * responders refuses its requests by itself only from then on.
   */
  private static final int TRAIL_NANOS = 5000;

  /**
   * Whatever the bound: under overload, requests wait for most of it even without a stall. A tick
   * can take only 3 us, and its series must not end meanwhile.
   */
  private static final int MIN_STALL_NANOS = 2000;

  /** Another guard can overwrite an interval, so each compares it with its own this often. */
  private static final int CHECK_INTERVAL_NANOS = 50_000;

  /**
   * Guard 0 evaluates a stall this long after its end, and each further guard as much later. That
   * takes up to 3 us of cache misses, and at the end of a freeze all guards are about to be due.
   */
  private static final int EVALUATION_DELAY_NANOS = 10_000;

  private static final int MAX_PENDING_COUNT = 4;
  private static final int MIN_PERIOD_NANOS = 900_000;
  private static final int MAX_CLOSED_NANOS = 100_000;
  private static final int HISTORY_LENGTH = 64;

  /** One freeze is often learned as several series, whose periods are multiples of its own. */
  private static final int MAX_SERIES_COUNT = 32;

  private static final int INITIAL_SCORE = 2;
  private static final int MAX_SCORE = 16;

  private final ControlBlock control;
  private final int leadNanos;
  private final int delayNanos;

  /** Start times of the stalls that are not evaluated yet, oldest first. */
  private final long[] pendingStarts = new long[MAX_PENDING_COUNT];

  /** Start times of the stalls that no series predicted, newest first. */
  private final long[] history = new long[HISTORY_LENGTH];

  private final long[] nextStarts = new long[MAX_SERIES_COUNT];
  private final long[] periods = new long[MAX_SERIES_COUNT];
  private final int[] scores = new int[MAX_SERIES_COUNT];
  private int pendingCount;
  private int historyCount;
  private int seriesCount;
  private long previousNanos = Long.MAX_VALUE;
  private long nextCheckNanos = Long.MAX_VALUE;

  /** {@code slot} is the guard's index on its host. */
  FreezeForecast(ControlBlock control, int slot) {
    this.control = control;
    delayNanos = (slot + 1) * EVALUATION_DELAY_NANOS;
    leadNanos = Math.min(control.getSettings().boundNanos() + MARGIN_NANOS, MAX_CLOSED_NANOS);
  }

  /** Takes every clock read of a spinning thread. */
  void recordClockRead(long nowNanos) {
    long stallStartNanos = previousNanos;
    previousNanos = nowNanos;
    if (nowNanos - stallStartNanos > MIN_STALL_NANOS && pendingCount < MAX_PENDING_COUNT) {
      pendingStarts[pendingCount++] = stallStartNanos;
      nextCheckNanos = nowNanos + delayNanos;
    } else if (nowNanos > nextCheckNanos) {
      evaluateStalls();
      publishNextInterval(nowNanos);
    }
  }

  private void evaluateStalls() {
    for (int index = 0; index < pendingCount; index++) {
      if (!confirmSeries(pendingStarts[index])) {
        findSeries(pendingStarts[index]);
      }
      // The time that this takes is not a stall.
      previousNanos = Long.MAX_VALUE;
    }
    pendingCount = 0;
  }

  private boolean confirmSeries(long startNanos) {
    for (int series = 0; series < seriesCount; series++) {
      long errorNanos = startNanos - nextStarts[series];
      if (Math.abs(errorNanos) <= TOLERANCE_NANOS) {
        periods[series] += errorNanos / 16;
        nextStarts[series] += errorNanos / 4 + periods[series];
        scores[series] = Math.min(scores[series] + 1, MAX_SCORE);
        return true;
      }
    }
    return false;
  }

  /**
   * Starts a series with the shortest period that links {@code startNanos} to three earlier stalls.
   * The search takes linear time, because this guard answers nothing meanwhile.
   */
  private void findSeries(long startNanos) {
    for (int first = 0, second = 0, third = 0; first < historyCount; first++) {
      long periodNanos = startNanos - history[first];
      second = skipLaterStalls(second, history[first] - periodNanos);
      if (periodNanos < MIN_PERIOD_NANOS || !isStallAt(second, history[first] - periodNanos)) {
        continue;
      }
      third = skipLaterStalls(third, history[second] - periodNanos);
      if (isStallAt(third, history[second] - periodNanos)) {
        int series = seriesCount < MAX_SERIES_COUNT ? seriesCount++ : findRarestSeries();
        periods[series] = periodNanos;
        nextStarts[series] = startNanos + periodNanos;
        scores[series] = INITIAL_SCORE;
        return;
      }
    }
    System.arraycopy(history, 0, history, 1, HISTORY_LENGTH - 1);
    history[0] = startNanos;
    historyCount = Math.min(historyCount + 1, HISTORY_LENGTH);
  }

  private int findRarestSeries() {
    int rarestSeries = 0;
    for (int series = 1; series < seriesCount; series++) {
      rarestSeries = periods[series] > periods[rarestSeries] ? series : rarestSeries;
    }
    return rarestSeries;
  }

  /** Returns the first index from {@code index} on whose stall is not after {@code timeNanos}. */
  private int skipLaterStalls(int index, long timeNanos) {
    while (index < historyCount && history[index] > timeNanos + TOLERANCE_NANOS) {
      index++;
    }
    return index;
  }

  private boolean isStallAt(int index, long timeNanos) {
    return index < historyCount && history[index] >= timeNanos - TOLERANCE_NANOS;
  }

  /** Drops the series whose stalls have stopped, and publishes the earliest prediction. */
  private void publishNextInterval(long nowNanos) {
    long earliestNanos = Long.MAX_VALUE;
    for (int series = seriesCount - 1; series >= 0; series--) {
      while (nextStarts[series] + TOLERANCE_NANOS < nowNanos && --scores[series] >= 0) {
        nextStarts[series] += periods[series];
      }
      if (scores[series] < 0) {
        seriesCount--;
        nextStarts[series] = nextStarts[seriesCount];
        periods[series] = periods[seriesCount];
        scores[series] = scores[seriesCount];
      } else {
        earliestNanos = Math.min(earliestNanos, nextStarts[series]);
      }
    }
    long publishedNanos = control.readClosedStartNanos(nowNanos);
    int lengthNanos = leadNanos + TRAIL_NANOS;
    boolean hasEnded = publishedNanos == 0 || publishedNanos + lengthNanos <= nowNanos;
    long startNanos = earliestNanos - leadNanos;
    if (seriesCount > 0 && (hasEnded || startNanos < publishedNanos - MARGIN_NANOS)) {
      control.writeClosedInterval(startNanos, lengthNanos);
      publishedNanos = startNanos;
    }
    long remainingNanos = publishedNanos + lengthNanos - nowNanos;
    nextCheckNanos =
        nowNanos
            + (remainingNanos > 0 && remainingNanos < CHECK_INTERVAL_NANOS
                ? remainingNanos
                : CHECK_INTERVAL_NANOS);
  }
}
