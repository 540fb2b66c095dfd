package dev.novara.simulator;

import static java.util.Objects.requireNonNull;

import java.util.PriorityQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in the order of their virtual due times. A task can suspend itself in the middle of a
 * call: its thread then blocks with its stack intact, and a new thread continues the event loop.
 * Exactly one thread runs at any moment, so a run depends only on its seed.
 */
final class Scheduler {
  /** A unit of work that is queued at most once at a time. */
  abstract static class Task implements Comparable<Task> {
    private long dueNanos;
    private long sequence;
    private @Nullable Suspension suspension;

    abstract void run();

    /** Called when the task is due. If it returns false, the task is dropped from the queue. */
    boolean tryStart() {
      return true;
    }

    final boolean isSuspended() {
      return suspension != null;
    }

    @Override
    public final int compareTo(Task other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  /** Unwinds the stack of a task whose process was killed. */
  static final class AbortError extends Error {
    private static final long serialVersionUID = 1;

    AbortError() {
      super("simulated kill", null, false, false);
    }
  }

  private static final class Suspension {
    final Semaphore resumed = new Semaphore(0);
    final Semaphore unwound = new Semaphore(0);
  }

  private final PriorityQueue<Task> queue = new PriorityQueue<>();
  private final Semaphore loopEnded = new Semaphore(0);
  private long nowNanos;
  private long nextSequence;
  private long deadlineNanos;
  private BooleanSupplier condition = () -> false;
  private @Nullable Task currentTask;
  private @Nullable Suspension abortedSuspension;
  private @Nullable Error failure;

  long getNowNanos() {
    return nowNanos;
  }

  void advanceClock(long durationNanos) {
    nowNanos += durationNanos;
  }

  @Nullable Task getCurrentTask() {
    return currentTask;
  }

  void schedule(Task task, long delayNanos) {
    task.dueNanos = nowNanos + delayNanos;
    task.sequence = nextSequence++;
    queue.add(task);
  }

  void scheduleAction(long delayNanos, Runnable action) {
    schedule(
        new Task() {
          @Override
          void run() {
            action.run();
          }
        },
        delayNanos);
  }

  void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /**
   * Runs tasks until {@code stopCondition} holds or the timeout ends, and returns the condition.
   */
  boolean runUntil(BooleanSupplier stopCondition, long timeoutNanos) {
    condition = stopCondition;
    deadlineNanos = nowNanos + timeoutNanos;
    Thread.startVirtualThread(this::runLoop);
    loopEnded.acquireUninterruptibly();
    if (failure != null) {
      throw failure;
    }
    boolean isSatisfied = stopCondition.getAsBoolean();
    if (!isSatisfied) {
      nowNanos = Math.max(nowNanos, deadlineNanos);
    }
    return isSatisfied;
  }

  /** Blocks the current task for {@code durationNanos}, while all other tasks run. */
  void suspendCurrentTask(long durationNanos) {
    Task task = requireNonNull(currentTask);
    var suspension = new Suspension();
    task.suspension = suspension;
    schedule(task, durationNanos);
    currentTask = null;
    Thread.startVirtualThread(this::runLoop);
    suspension.resumed.acquireUninterruptibly();
    task.suspension = null;
    if (abortedSuspension != null) {
      throw new AbortError();
    }
  }

  /**
   * Unwinds {@code task} if it is suspended. Its {@code tryStart} must return false from now on.
   */
  void abortTask(Task task) {
    Suspension suspension = task.suspension;
    if (suspension != null) {
      abortedSuspension = suspension;
      suspension.resumed.release();
      suspension.unwound.acquireUninterruptibly();
      abortedSuspension = null;
    }
  }

  private void runLoop() {
    try {
      while (!condition.getAsBoolean()
          && !queue.isEmpty()
          && queue.peek().dueNanos <= deadlineNanos) {
        Task task = queue.remove();
        nowNanos = Math.max(nowNanos, task.dueNanos);
        if (!task.tryStart()) {
          continue;
        }
        currentTask = task;
        if (task.suspension != null) {
          // The resumed thread continues its own loop after the task ends.
          task.suspension.resumed.release();
          return;
        }
        task.run();
        if (abortedSuspension != null) {
          break;
        }
        currentTask = null;
      }
    } catch (RuntimeException | Error thrown) {
      if (abortedSuspension == null) {
        failure =
            thrown instanceof Violation violation
                ? violation
                : new Violation(Violation.Kind.EXCEPTION, thrown.toString(), thrown);
      }
    }
    if (abortedSuspension != null) {
      abortedSuspension.unwound.release();
    } else {
      currentTask = null;
      loopEnded.release();
    }
  }
}
