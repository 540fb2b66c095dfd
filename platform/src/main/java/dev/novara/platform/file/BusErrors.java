package dev.novara.platform.file;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.protocol.runtime.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/**
 * Sets how this process handles SIGBUS, which an access to a mapped file raises beyond its end, or
 * in a hole on a full file system. See journal/truncated-lane-files.md.
 *
 * <p>The JVM's own handler skips the access and throws {@link InternalError} at an arbitrary later
 * instruction, from which no code can recover. Java code cannot be a signal handler, so the handler
 * is the C library's {@code alarm}. It records the signal as a timer, and returns.
 */
public final class BusErrors {
  private static final int SIGBUS = 7;
  private static final long SIG_DFL = 0;
  private static final MethodHandle SIGNAL =
      Libc.findFunction("signal", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG));
  private static final MethodHandle ALARM =
      Libc.findFunction("alarm", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle RAISE =
      Libc.findFunction("raise", FunctionDescriptor.ofVoid(JAVA_INT));

  private BusErrors() {}

  /**
   * Makes a faulting thread repeat its access until it succeeds; it reaches no safepoint meanwhile.
   * Unless {@link #consumeSignal} is called within 7 s of the last fault, SIGALRM ends the process.
   */
  public static void retryFaultingAccesses() {
    try {
      SIGNAL.invokeExact(SIGBUS, Libc.findAddress("alarm").address());
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of signal failed", throwable);
    }
  }

  /** Returns true if any thread has received SIGBUS since the last call. */
  public static boolean consumeSignal() {
    try {
      return (int) ALARM.invokeExact(0) != 0;
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of alarm failed", throwable);
    }
  }

  /** Ends the process with the default action of SIGBUS. */
  public static void terminateProcess() {
    try {
      SIGNAL.invokeExact(SIGBUS, SIG_DFL);
      RAISE.invokeExact(SIGBUS);
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of signal or raise failed", throwable);
    }
  }
}
