package dev.novara.audit.check;

import java.util.Optional;

/** An interval of the recorders' clock in which a process, or a quorum's flushes, could not run. */
public record Outage(long startNanos, long endNanos) {
  boolean contains(long timeNanos) {
    return startNanos <= timeNanos && timeNanos <= endNanos;
  }

  Optional<Outage> intersect(Outage other) {
    var common =
        new Outage(Math.max(startNanos, other.startNanos), Math.min(endNanos, other.endNanos));
    return common.startNanos < common.endNanos ? Optional.of(common) : Optional.empty();
  }
}
