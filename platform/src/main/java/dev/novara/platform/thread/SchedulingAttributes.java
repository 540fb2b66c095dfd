package dev.novara.platform.thread;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.protocol.runtime.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/** The first version of Linux's {@code struct sched_attr}. See sched_setattr(2). */
final class SchedulingAttributes {
  static final long CURRENT_THREAD = 0;
  static final int SCHED_OTHER = 0;
  static final int SCHED_FIFO = 1;
  static final int SCHED_IDLE = 5;

  /**
   * The number of {@code sched_setattr}, which glibc wraps only from version 2.41 on, or 0. {@code
   * sched_getattr} has the next number.
   */
  private static final long SET_NUMBER =
      Map.of("amd64", 314L, "aarch64", 274L).getOrDefault(System.getProperty("os.arch"), 0L);

  private static final int BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int FLAGS_OFFSET = 8;
  private static final int NICE_OFFSET = 16;
  private static final int PRIORITY_OFFSET = 20;
  private static final int RUNTIME_OFFSET = 24;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;
  private static final MethodHandle SYSCALL =
      Libc.findFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private final MemorySegment memory = Arena.ofAuto().allocate(BYTES, Long.BYTES);

  /** Returns false if the kernel refuses, or the thread has exited. */
  boolean readFromThread(long threadId) {
    return invokeSystemCall(SET_NUMBER + 1, threadId, BYTES);
  }

  /** Returns false if the kernel refuses. It allocates nothing. */
  boolean applyToThread(long threadId) {
    return invokeSystemCall(SET_NUMBER, threadId, 0);
  }

  int getPolicy() {
    return memory.get(JAVA_INT, POLICY_OFFSET);
  }

  /** {@code priority} must be 0 unless {@code policy} is {@code SCHED_FIFO}. */
  void setPolicy(int policy, int priority) {
    memory.set(JAVA_INT, POLICY_OFFSET, policy);
    memory.set(JAVA_INT, PRIORITY_OFFSET, priority);
  }

  /** Threads that the thread starts then inherit no real-time policy. */
  void setResetOnFork() {
    memory.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
  }

  void raiseNiceValue(int minNiceValue) {
    memory.set(JAVA_INT, NICE_OFFSET, Math.max(memory.get(JAVA_INT, NICE_OFFSET), minNiceValue));
  }

  /** A {@code sliceNanos} of 0 selects the kernel's default. */
  void setSliceNanos(long sliceNanos) {
    memory.set(JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
  }

  private boolean invokeSystemCall(long number, long threadId, long sizeOrFlags) {
    try {
      return SET_NUMBER != 0
          && (long) SYSCALL.invokeExact(number, threadId, memory, sizeOrFlags, 0L) == 0;
    } catch (Throwable throwable) {
      throw new IllegalStateException(
          "the downcall of system call " + number + " failed", throwable);
    }
  }
}
