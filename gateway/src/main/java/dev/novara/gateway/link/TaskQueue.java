package dev.novara.gateway.link;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** Passes tasks to one thread, and wakes it at most once between two of its passes. */
public final class TaskQueue {
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isSignaled = new AtomicBoolean();
  private final Runnable wakeUp;

  public TaskQueue(Runnable wakeUp) {
    this.wakeUp = wakeUp;
  }

  /** Any thread may call it. */
  public void addTask(Runnable task) {
    tasks.add(task);
    if (!isSignaled.get() && isSignaled.compareAndSet(false, true)) {
      wakeUp.run();
    }
  }

  /** Returns the count of tasks that it ran. */
  public int runTasks() {
    if (isSignaled.get()) {
      isSignaled.set(false);
    }
    int count = 0;
    for (Runnable task; (task = tasks.poll()) != null; count++) {
      task.run();
    }
    return count;
  }
}
