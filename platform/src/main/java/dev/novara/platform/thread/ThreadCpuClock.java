package dev.novara.platform.thread;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.protocol.runtime.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.agrona.concurrent.NanoClock;

/** The CPU time of a thread. It is not thread-safe, and a read is a system call. */
final class ThreadCpuClock implements NanoClock {
  private static final int CLOCK_THREAD_CPUTIME_ID = 3;
  private static final MethodHandle CLOCK_GETTIME =
      Libc.findFunction("clock_gettime", FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS));

  private final MemorySegment timespec = Arena.ofAuto().allocate(JAVA_LONG, 2);

  private final int clockId;

/** Measures the calling thread. */
ThreadCpuClock() {
clockId = CLOCK_THREAD_CPUTIME_ID;
}

/** Measures a thread of this process, with the id that pthread_getcpuclockid(3) computes. */
ThreadCpuClock(int threadId) {
clockId = ~threadId << 3 | 6;
}

@Override
public long nanoTime() {
    try {
      CLOCK_GETTIME.invokeExact(clockId, timespec);
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of clock_gettime failed", throwable);
    }
    return timespec.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + timespec.getAtIndex(JAVA_LONG, 1);
  }
}
