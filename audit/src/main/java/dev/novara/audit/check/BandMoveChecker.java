package dev.novara.audit.check;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import java.util.concurrent.TimeUnit;

/**
 * Checks that the price band moves at most once in each interval of logged time. The reference book
 * checks the distance of a move, through the results of later orders.
 */
final class BandMoveChecker {
  private static final long NO_INTERVAL = Long.MAX_VALUE;

  private final Findings findings;
  private long intervalMicros = NO_INTERVAL;

  /**
   * The least interval since the last move, because a new setting can precede a move that is due.
   */
  private long minIntervalMicros = NO_INTERVAL;

  /** The time of the last move, or else of the first interval's setting. */
  private long startMicros;

  BandMoveChecker(Findings findings) {
    this.findings = findings;
  }

  void checkControl(LogStep step, ControlStep control) {
    if (control.kind() == ControlKind.SET_PRICE_BAND) {
      if (minIntervalMicros == NO_INTERVAL) {
        startMicros = step.timeMicros();
      }
      intervalMicros =
          control.operand() == 0 ? NO_INTERVAL : TimeUnit.MILLISECONDS.toMicros(control.operand());
      minIntervalMicros = Math.min(minIntervalMicros, intervalMicros);
    } else if (control.kind() == ControlKind.MOVE_PRICE_BAND) {
      findings.addCount("price band moves", 1);
      long elapsedMicros = step.timeMicros() - startMicros;
      if (elapsedMicros < minIntervalMicros) {
        findings.addViolation(
            Promise.CONTROLS,
            "step %d moves the price band after %d µs, but its interval is %d µs"
                .formatted(step.step(), elapsedMicros, minIntervalMicros));
      }
      startMicros = step.timeMicros();
      minIntervalMicros = intervalMicros;
    }
  }
}
