package dev.novara.client;

import dev.novara.protocol.lane.SharedMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Runs actors under every schedule of their shared-memory accesses that has at most a given count
 * of preemptions, by depth-first search with replay.
 */
class InterleavingExplorer extends SharedMemory {
  /** One execution: actors that run concurrently, and a check that follows them. */
  record Execution(List<Runnable> actors, Runnable check) {}

  interface ExecutionFactory {
    Execution create(SharedMemory memory);
  }

  private final List<int[]> choices = new ArrayList<>();
  private final List<Semaphore> runnableActors = new ArrayList<>();
  private final Semaphore completion = new Semaphore(0);
  private Semaphore currentActor;
  private int choiceIndex;
  private int remainingPreemptions;

  /** Returns the count of executions. The first failure of an actor or a check is thrown. */
  int explore(int maxPreemptions, ExecutionFactory factory) {
    int executionCount = 0;
    do {
      choiceIndex = 0;
      remainingPreemptions = maxPreemptions;
      Execution execution = factory.create(this);
      runActors(execution.actors());
      execution.check().run();
      executionCount++;
    } while (advanceSchedule());
    return executionCount;
  }

  @Override
  public long getLong(long address) {
    offerPreemption();
    return super.getLong(address);
  }

  @Override
  public long getLongAcquire(long address) {
    offerPreemption();
    return super.getLongAcquire(address);
  }

  @Override
  public void putLong(long address, long value) {
    offerPreemption();
    super.putLong(address, value);
  }

  @Override
  public void putLongRelease(long address, long value) {
    offerPreemption();
    super.putLongRelease(address, value);
  }

  @Override
  public long compareAndExchange(long address, long expected, long value) {
    offerPreemption();
    return super.compareAndExchange(address, expected, value);
  }

  private void runActors(List<Runnable> actors) {
    var failure = new AtomicReference<Throwable>();
    for (Runnable actor : actors) {
      var permit = new Semaphore(0);
      runnableActors.add(permit);
      Thread.startVirtualThread(
          () -> {
            permit.acquireUninterruptibly();
            try {
              actor.run();
            } catch (RuntimeException | AssertionError exception) {
              failure.compareAndSet(null, exception);
            }
            runnableActors.remove(permit);
            resumeAnyActor();
          });
    }
    resumeAnyActor();
    completion.acquireUninterruptibly();
    if (failure.get() != null) {
      throw new AssertionError(failure.get());
    }
  }

  private void resumeAnyActor() {
    currentActor =
        runnableActors.isEmpty() ? null : runnableActors.get(choose(runnableActors.size()));
    (currentActor == null ? completion : currentActor).release();
  }

  private void offerPreemption() {
    if (currentActor == null || remainingPreemptions == 0) {
      return;
    }
    int offset = choose(runnableActors.size());
    if (offset != 0) {
      remainingPreemptions--;
      Semaphore self = currentActor;
      currentActor =
          runnableActors.get((runnableActors.indexOf(self) + offset) % runnableActors.size());
      currentActor.release();
      self.acquireUninterruptibly();
    }
  }

  private int choose(int optionCount) {
    if (choiceIndex == choices.size()) {
      choices.add(new int[] {0, optionCount});
    }
    return choices.get(choiceIndex++)[0];
  }

  private boolean advanceSchedule() {
    while (!choices.isEmpty() && ++choices.getLast()[0] == choices.getLast()[1]) {
      choices.removeLast();
    }
    return !choices.isEmpty();
  }
}
