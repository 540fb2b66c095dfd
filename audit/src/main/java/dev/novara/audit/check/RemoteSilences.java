package dev.novara.audit.check;

import dev.novara.audit.check.LaneChecker.Result;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the times at which a firm of a network lane can have been silent. Its polls prove nothing,
 * because a partition can hide them, but each of its results shows a request that arrived between
 * its offer and its response.
 */
final class RemoteSilences {
  private static final class Firm {
    long lastOfferNanos = Long.MIN_VALUE / 2;
    long timeoutNanos;
    long lastSilenceEndNanos = Long.MIN_VALUE;
  }

  private final Map<Integer, Firm> firms = new HashMap<>();

  void setTimeout(int firm, long timeoutNanos) {
    getFirm(firm).timeoutNanos = timeoutNanos;
  }

  /** Takes each result of a firm, in the order of the log. */
  void addResult(Result result) {
    Firm firm = getFirm(result.offer().firm());
    if (result.response().timeNanos() - firm.lastOfferNanos >= firm.timeoutNanos) {
      firm.lastSilenceEndNanos = result.response().timeNanos();
    }
    firm.lastOfferNanos = result.offer().timeNanos();
  }

  /** Returns whether a silence of the firm's timeout can have ended within the given times. */
  boolean hasSilence(int firmNumber, long timeoutNanos, long minNanos, long maxNanos) {
    Firm firm = getFirm(firmNumber);
    return firm.lastSilenceEndNanos >= minNanos || maxNanos - firm.lastOfferNanos >= timeoutNanos;
  }

  private Firm getFirm(int firm) {
    return firms.computeIfAbsent(firm, _ -> new Firm());
  }
}
