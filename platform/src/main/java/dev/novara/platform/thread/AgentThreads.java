package dev.novara.platform.thread;

import dev.novara.platform.log.StandardError;
import dev.novara.protocol.NovaraException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/**
 * The threads of one process, one for each agent. An exception on any of them halts the process,
 * because the cluster tolerates a crash but not a process that continues with a broken invariant.
 */
public final class AgentThreads implements AutoCloseable {
  private static final int FAILURE_EXIT_CODE = 1;

  /** Is below the 15 s after which the systemd units send SIGKILL. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private final List<Thread> threads = new ArrayList<>();
  private @Nullable RealTimePriority realTimePriority;
  private volatile boolean isRunning = true;

  /**
   * Runs {@code agent} on a new thread that is named after its role.
   *
   * @param cpu a CPU index, or {@link CpuAffinity#UNPINNED}
   */
  public void start(Agent agent, IdleStrategy idleStrategy, int cpu) {
    startThread(agent, idleStrategy, () -> CpuAffinity.pinCurrentThread(cpu));
  }

  /** Runs an unpinned agent that sleeps often and must not wait for a CPU when it wakes. */
  public void startWithShortSlice(Agent agent, IdleStrategy idleStrategy) {
    startThread(agent, idleStrategy, ThreadPriority.URGENT::applyToCurrentThread);
  }

  /** As {@link #startWithShortSlice}, with {@link RealTimePriority} if the process may use it. */
  public void startWithRealTimePriority(Agent agent, IdleStrategy idleStrategy) {
    RealTimePriority priority = realTimePriority;
    if (priority == null) {
      priority = new RealTimePriority(SystemNanoClock.INSTANCE);
      realTimePriority = priority;
      // A thread with the normal policy could wait behind the one that it must limit.
      startThread(
          priority,
          new SleepingIdleStrategy(RealTimePriority.INTERVAL_NANOS),
          priority::applyToLimiterThread);
    }
    startThread(agent, idleStrategy, priority::applyToCurrentThread);
  }

  private void startThread(Agent agent, IdleStrategy idleStrategy, Runnable schedulingSetUp) {
    if (threads.isEmpty()) {
      // Start-up can leave the young generation almost full. The next small allocation would then
      // stop every thread for tens of milliseconds. See journal/process-launch.md.
      System.gc();
    }
    threads.add(
        Thread.ofPlatform()
            .name(agent.roleName())
            .uncaughtExceptionHandler(AgentThreads::haltProcess)
            .start(() -> runAgent(agent, idleStrategy, schedulingSetUp)));
  }

  /**
   * Stops all threads after their current duty cycle, and waits for their {@code onClose}. If one
   * is blocked, as by a hung file system, it halts the process: that thread could still use any
   * resource that the caller would release next.
   */
  @Override
  public void close() {
    isRunning = false;
    try {
      for (Thread thread : threads) {
        if (!thread.join(STOP_TIMEOUT)) {
          haltProcess(
              thread,
              new NovaraException(
                  "thread %s did not stop within %d s; check the file systems of this process"
                      .formatted(thread.getName(), STOP_TIMEOUT.toSeconds())));
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while agent threads are running", exception);
    }
  }

  private void runAgent(Agent agent, IdleStrategy idleStrategy, Runnable schedulingSetUp) {
    schedulingSetUp.run();
    agent.onStart();
    try {
      while (isRunning) {
        idleStrategy.idle(agent.doWork());
      }
    } catch (Exception exception) {
      haltProcess(Thread.currentThread(), exception);
    }
    agent.onClose();
  }

  /** Reports {@code failure} of {@code thread}, and halts the process. */
  public static void haltProcess(Thread thread, Throwable failure) {
    try {
      if (failure instanceof NovaraException) {
        System.err.println("novara: " + failure.getMessage());
      } else {
        System.getLogger(AgentThreads.class.getName())
            .log(Level.ERROR, "thread " + thread.getName() + " failed", failure);
        System.err.println("novara: thread " + thread.getName() + " failed: " + failure);
      }
      StandardError.drainBeforeExit();
    } finally {
      Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
    }
  }
}
