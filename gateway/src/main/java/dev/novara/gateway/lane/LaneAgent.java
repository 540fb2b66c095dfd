package dev.novara.gateway.lane;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;

/**
 * The lane thread. It polls all lanes, also while the session thread waits for the disk. If that
 * thread hangs, it could not notice a disconnect, so the lanes' heartbeats stop too, and the venue
 * cancels on disconnect.
 */
public final class LaneAgent implements Agent {
  private static final long MAX_SESSION_CYCLE_NANOS = 500_000_000;

  private final Map<Integer, LaneLink> linksByLane = new HashMap<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Thread thread;
  private volatile long sessionCycleNanos = System.nanoTime();

  /** Adds a lane, before the thread starts. */
  public void addLink(int lane, LaneLink link) {
    linksByLane.put(lane, link);
  }

  /** Runs {@code task} on this thread. */
  public void postToLane(int lane, Consumer<LaneLink> task) {
    LaneLink link = Objects.requireNonNull(linksByLane.get(lane));
    tasks.add(() -> task.accept(link));
    LockSupport.unpark(thread);
  }

  /** The session thread calls it in each duty cycle. */
  public void recordSessionCycle() {
    sessionCycleNanos = System.nanoTime();
  }

  @Override
  public void onStart() {
    thread = Thread.currentThread();
  }

  @Override
  public int doWork() {
    int workCount = 0;
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
      workCount++;
    }
    if (System.nanoTime() - sessionCycleNanos < MAX_SESSION_CYCLE_NANOS) {
      for (LaneLink link : linksByLane.values()) {
        workCount += link.poll();
      }
    }
    return workCount;
  }

  @Override
  public void onClose() {
    CloseHelper.closeAll(linksByLane.values());
  }

  @Override
  public String roleName() {
    return "fix-lanes";
  }
}
