package dev.novara.gateway.link;

import dev.novara.protocol.ingress.IngressEndpoint;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets other threads use the endpoint of one shard, through a {@link RelayFirmLink}. */
public final class ShardPort {
  final IngressEndpoint endpoint;
  final TaskQueue tasks;
  private volatile boolean hasSequencer;
  private @Nullable IncarnationMonitor incarnationMonitor;

  /** {@code wakeUp} ends the running or the next wait of the endpoint's thread. */
  public ShardPort(IngressEndpoint endpoint, Runnable wakeUp) {
    this.endpoint = endpoint;
    tasks = new TaskQueue(wakeUp);
  }

  /** Call it before the endpoint's thread starts. The query returns the replicas' incarnation. */
  public void monitorIncarnation(Supplier<CompletableFuture<Long>> queryStarter) {
    incarnationMonitor = new IncarnationMonitor(endpoint, queryStarter, System.nanoTime());
  }

  /** The endpoint's thread calls it after each poll of the endpoint. Returns a work count. */
  public int poll() {
    if (incarnationMonitor != null) {
      incarnationMonitor.pollQuery(System.nanoTime());
    }
    boolean hasLeader = endpoint.getLeaderEpoch() != 0;
    if (hasLeader != hasSequencer) {
      hasSequencer = hasLeader;
    }
    return tasks.runTasks();
  }

  boolean hasSequencer() {
    return hasSequencer;
  }
}
