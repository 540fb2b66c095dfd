package dev.novara.simulator;

/** A machine: a network address, a monotonic clock with its own origin, and a power state. */
final class Host {
  private static final long MAX_CLOCK_OFFSET_NANOS = 1L << 50;
  private static final long UTC_ORIGIN_MICROS = 1_800_000_000_000_000L;
  private static final long UTC_STEP_INTERVAL_MICROS = 30_000;

  private final Environment environment;
  private final int index;
  private long clockOffsetNanos;
  private long skippedNanos;
  private boolean isPowered;
  private boolean hasDiskFault;

  Host(Environment environment, int index) {
    this.environment = environment;
    this.index = index;
    setPowered(true);
  }

  int getIndex() {
    return index;
  }

  long getNowNanos() {
    return environment.scheduler().getNowNanos() + clockOffsetNanos;
  }

  /** Returns the time on the monotonic clocks of all boots together. */
  long getElapsedNanos() {
    return environment.scheduler().getNowNanos() + skippedNanos;
  }

  /** Returns a UTC clock that differs between hosts and boots, and steps back periodically. */
  long getUtcMicros() {
    long micros = environment.scheduler().getNowNanos() / 1000;
    return UTC_ORIGIN_MICROS
        + micros
        + skippedNanos / 1000
        + (getNowNanos() / 1000) % UTC_STEP_INTERVAL_MICROS;
  }

  /** Advances both clocks, as after a suspension of the machine. */
  void skipTime(long durationNanos) {
    environment.trace("the clock of host " + index + " jumps by " + durationNanos + " ns");
    clockOffsetNanos += durationNanos;
    skippedNanos += durationNanos;
  }

  /** Sets only the UTC clock ahead. */
  void advanceUtcClock(long durationNanos) {
    skippedNanos += durationNanos;
  }

  boolean isPowered() {
    return isPowered;
  }

  /** A host that boots gets a new clock origin, which may be earlier than its last. */
  void setPowered(boolean shouldBePowered) {
    if (shouldBePowered && !isPowered) {
      clockOffsetNanos = environment.drawNanos(MAX_CLOCK_OFFSET_NANOS);
    }
    isPowered = shouldBePowered;
  }

  /** Returns whether an injected fault explains a process that halts on a disk error. */
  boolean hasDiskFault() {
    return hasDiskFault;
  }

  void setDiskFault(boolean isFaulty) {
    hasDiskFault = isFaulty;
  }
}
