package dev.novara.bench.fault;

/**
 * A fault as it took place.
 *
 * @param processName the process that it hit, as in {@code sequencer1}
 * @param epoch the epoch of the sequencer that it hit, or 0 for another target
 * @param startNanos a clock read just before it was applied
 * @param endNanos a clock read after the target was resumed or started again
 */
public record InjectedFault(
    Fault fault, String processName, int epoch, long startNanos, long endNanos) {}
