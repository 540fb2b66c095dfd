package dev.novara.audit.check;

import dev.novara.audit.check.LaneChecker.Result;
import dev.novara.protocol.VenueLimit;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that a firm's applied requests stay within one second's burst plus its rate, for as long
 * as the epoch and the limit stay the same. The clients' times enclose those of the sequencer.
 */
final class RateChecker {
  private static final class Window {
    final long rate;
    final int epoch;
    final long startNanos;
    long requestCount;

    Window(long rate, Result first) {
      this.rate = rate;
      epoch = first.response().epoch();
      startNanos = first.offer().timeNanos();
    }
  }

  private final Map<Integer, Window> windowsByFirm = new HashMap<>();
  private final Findings findings;

  RateChecker(Findings findings) {
    this.findings = findings;
  }

  void restartWindows() {
    windowsByFirm.clear();
  }

  /** Counts an applied request that is subject to the limit of {@code rate} a second. */
  void checkRequest(Result result, long rate) {
    if (rate == VenueLimit.NONE) {
      return;
    }
    Window window =
        windowsByFirm.compute(
            result.offer().firm(),
            (_, old) ->
                old != null && old.rate == rate && old.epoch == result.response().epoch()
                    ? old
                    : new Window(rate, result));
    double seconds = (result.response().timeNanos() - window.startNanos) * 1e-9;
    if (++window.requestCount > Math.ceil(rate * (1 + seconds))) {
      findings.addViolation(
          Promise.CONTROLS,
          "%s is request %d in %.3f s, at a limit of %d a second"
              .formatted(result, window.requestCount, seconds, rate));
    }
  }
}
