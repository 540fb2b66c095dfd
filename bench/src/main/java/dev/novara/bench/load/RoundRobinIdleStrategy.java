package dev.novara.bench.load;

import org.agrona.concurrent.IdleStrategy;

/**
 * Yields after every duty cycle, with or without work. Threads that share a CPU then take turns
 * within microseconds, and none uses up a time slice and is preempted before a publish.
 */
@SuppressWarnings("ThreadPriorityCheck")
final class RoundRobinIdleStrategy implements IdleStrategy {
  @Override
  public void idle(int workCount) {
    idle();
  }

  @Override
  public void idle() {
    Thread.yield();
  }

  @Override
  public void reset() {}
}
