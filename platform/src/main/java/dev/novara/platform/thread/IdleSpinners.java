package dev.novara.platform.thread;

import static dev.novara.platform.thread.SchedulingAttributes.CURRENT_THREAD;
import static dev.novara.platform.thread.SchedulingAttributes.SCHED_IDLE;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.novara.protocol.runtime.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;

/**
 * Keeps CPUs from halting, with one {@code SCHED_IDLE} thread on each. A halted virtual CPU can
 * take milliseconds to wake. See journal/real-time-replicas.md.
 *
 * <p>The threads spin in the C library, on a lock that this object holds. A loop in Java would make
 * each safepoint wait until the kernel runs the thread with the lowest priority.
 */
public final class IdleSpinners implements AutoCloseable {
  static final String THREAD_NAME = "idle-spinner";

  /**
   * The idle policy yields only to the threads of its own session. A slice above the kernel's
   * default lets those of other sessions preempt it when they wake.
   */
  private static final long SLICE_NANOS = 6_000_000;

  private static final MethodHandle INITIALIZE =
      Libc.findFunction("pthread_spin_init", FunctionDescriptor.ofVoid(ADDRESS, JAVA_INT));
  private static final MethodHandle LOCK =
      Libc.findFunction("pthread_spin_lock", FunctionDescriptor.ofVoid(ADDRESS));
  private static final MethodHandle UNLOCK =
      Libc.findFunction("pthread_spin_unlock", FunctionDescriptor.ofVoid(ADDRESS));

  private final MemorySegment lock = Arena.ofAuto().allocate(128, 128);

  /** Starts a daemon thread on each of {@code cpus}. */
  public IdleSpinners(List<Integer> cpus) {
    invokeFunction(MethodHandles.insertArguments(INITIALIZE, 1, 0));
    // It also links the calls before a thread with the idle policy makes them.
    invokeFunction(LOCK);
    for (int cpu : cpus) {
      Thread.ofPlatform().name(THREAD_NAME).daemon().start(() -> spinOnCpu(cpu));
    }
  }

  /** Each thread exits when it next runs. */
  @Override
  public void close() {
    invokeFunction(UNLOCK);
  }

  private void spinOnCpu(int cpu) {
    CpuAffinity.pinCurrentThread(cpu);
    var attributes = new SchedulingAttributes();
    if (!attributes.readFromThread(CURRENT_THREAD)) {
      return;
    }
    // Only the normal policy takes a slice, and a later one keeps it.
    attributes.setSliceNanos(SLICE_NANOS);
    attributes.applyToThread(CURRENT_THREAD);
    attributes.setPolicy(SCHED_IDLE, 0);
    if (attributes.applyToThread(CURRENT_THREAD)) {
      invokeFunction(LOCK);
      invokeFunction(UNLOCK);
    }
  }

  private void invokeFunction(MethodHandle function) {
    try {
      function.invokeExact(lock);
    } catch (Throwable throwable) {
      throw new IllegalStateException("a downcall for a spin lock failed", throwable);
    }
  }
}
