package dev.novara.protocol.ingress;

/** Measures how long ago a client's connection has received its newest bytes, read or unread. */
@FunctionalInterface
public interface InputAge {
  long UNKNOWN_NANOS = Long.MAX_VALUE;
  InputAge UNKNOWN = () -> UNKNOWN_NANOS;

  /** Returns a lower bound of that time, or {@link #UNKNOWN_NANOS}. It may make a system call. */
  long measureNanos();
}
