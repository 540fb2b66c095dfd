package dev.novara.platform.thread;

import static dev.novara.platform.thread.SchedulingAttributes.CURRENT_THREAD;
import static dev.novara.platform.thread.SchedulingAttributes.SCHED_FIFO;
import static dev.novara.platform.thread.SchedulingAttributes.SCHED_OTHER;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/**
 * Runs threads under {@code SCHED_FIFO} while each leaves a quarter of a CPU to others. One that
 * uses more has the normal policy until it uses less again, so it starves nothing.
 *
 * <p>This agent measures them from its own thread, because a thread can also spin inside the JVM,
 * waiting for one that it has preempted. See journal/real-time-replicas.md.
 */
public final class RealTimePriority implements Agent {
  static final long INTERVAL_NANOS = 4_000_000;

  /** The lowest real-time priority, which is below that of the kernel's own threads. */
  private static final int AGENT_PRIORITY = 1;

  /** With an equal priority, it could not preempt threads that spin on all of its CPUs. */
  private static final int LIMITER_PRIORITY = 2;

  private static final class LimitedThread {
    final int threadId;
    final int priority;
    final NanoClock cpuClock;
    final SchedulingAttributes attributes;
    long cpuNanos;

    LimitedThread(int threadId, int priority, NanoClock cpuClock, SchedulingAttributes attributes) {
      this.priority = priority;
      this.threadId = threadId;
      this.cpuClock = cpuClock;
      this.attributes = attributes;
      cpuNanos = cpuClock.nanoTime();
    }
  }

  private final NanoClock clock;
  private volatile LimitedThread[] threads = {};
  private long checkNanos;

  RealTimePriority(NanoClock clock) {
    this.clock = clock;
    checkNanos = clock.nanoTime();
  }

  /** Returns whether this process has {@code CAP_SYS_NICE} or an {@code RLIMIT_RTPRIO} above 1. */
  public static boolean isPermitted() {
    return CompletableFuture.supplyAsync(
            () -> {
              var attributes = new SchedulingAttributes();
              attributes.setPolicy(SCHED_FIFO, LIMITER_PRIORITY);
              return attributes.applyToThread(CURRENT_THREAD);
            },
            task -> Thread.ofPlatform().daemon().start(task))
        .join();
  }

  /** Without the privilege, the thread is only {@link ThreadPriority#URGENT}. */
  void applyToCurrentThread() {
    applyToCurrentThread(new ThreadCpuClock(CpuAffinity.getCurrentThreadId()));
  }

  void applyToCurrentThread(NanoClock cpuClock) {
    applyToCurrentThread(cpuClock, AGENT_PRIORITY);
  }

  /** Call it on the thread that runs this agent. */
  void applyToLimiterThread() {
    applyToCurrentThread(new ThreadCpuClock(CpuAffinity.getCurrentThreadId()), LIMITER_PRIORITY);
  }

  private synchronized void applyToCurrentThread(NanoClock cpuClock, int priority) {
    ThreadPriority.URGENT.applyToCurrentThread();
    var attributes = new SchedulingAttributes();
    if (attributes.readFromThread(CURRENT_THREAD) && attributes.getPolicy() == SCHED_OTHER) {
      var thread =
          new LimitedThread(CpuAffinity.getCurrentThreadId(), priority, cpuClock, attributes);
      attributes.setResetOnFork();
      attributes.setPolicy(SCHED_FIFO, priority);
      if (attributes.applyToThread(CURRENT_THREAD)) {
        LimitedThread[] extended = Arrays.copyOf(threads, threads.length + 1);
        extended[threads.length] = thread;
        threads = extended;
      }
    }
  }

  /** Call it once in each {@link #INTERVAL_NANOS}. */
  @Override
  public int doWork() {
    long nowNanos = clock.nanoTime();
    for (LimitedThread thread : threads) {
      long cpuNanos = thread.cpuClock.nanoTime();
      boolean isBusy = 4 * (cpuNanos - thread.cpuNanos) > 3 * (nowNanos - checkNanos);
      thread.cpuNanos = cpuNanos;
      int policy = isBusy ? SCHED_OTHER : SCHED_FIFO;
      if (policy != thread.attributes.getPolicy()) {
        thread.attributes.setPolicy(policy, isBusy ? 0 : thread.priority);
        thread.attributes.applyToThread(thread.threadId);
      }
    }
    checkNanos = nowNanos;
    return 0;
  }

  @Override
  public String roleName() {
    return "real-time-limit";
  }
}
