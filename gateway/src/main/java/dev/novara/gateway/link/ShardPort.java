package dev.novara.gateway.link;

import dev.novara.protocol.ingress.IngressEndpoint;

/** Lets other threads use the endpoint of one shard, through a {@link RelayFirmLink}. */
public final class ShardPort {
  final IngressEndpoint endpoint;
  final TaskQueue tasks;
  private volatile boolean hasSequencer;

  /** {@code wakeUp} ends the running or the next wait of the endpoint's thread. */
  public ShardPort(IngressEndpoint endpoint, Runnable wakeUp) {
    this.endpoint = endpoint;
    tasks = new TaskQueue(wakeUp);
  }

  /** The endpoint's thread calls it after each poll of the endpoint. Returns a work count. */
  public int poll() {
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
