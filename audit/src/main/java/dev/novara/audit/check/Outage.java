package dev.novara.audit.check;

/** An interval of the recorders' clock in which a process, or a quorum's flushes, could not run. */
public record Outage(long startNanos, long endNanos) {
  boolean contains(long timeNanos) {
    return startNanos <= timeNanos && timeNanos <= endNanos;
  }
}
