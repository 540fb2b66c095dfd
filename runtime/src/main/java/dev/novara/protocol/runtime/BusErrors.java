package dev.novara.protocol.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Sets how this process handles SIGBUS, which an access beyond the end of a mapped file raises. */
public final class BusErrors {
  private static final int SIGBUS = 7;

  private BusErrors() {}

  /**
   * Makes a faulting thread repeat its access until it succeeds. Another process must extend the
   * file, because the thread reaches no safepoint meanwhile.
   *
   * <p>The JVM's own handler skips the access and throws {@link InternalError} at an arbitrary
   * later instruction, from which no code can recover. See journal/truncated-lane-files.md.
   */
  public static void retryFaultingAccesses() {
    MethodHandle signal = Libc.findFunction("signal", FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS));
    // When a handler returns, the kernel restarts the faulting instruction.
    MemorySegment handler = Libc.findAddress("sched_yield");
    try {
      signal.invokeExact(SIGBUS, handler);
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of signal failed", throwable);
    }
  }
}
