package dev.novara.sequencer.ingress;

import dev.novara.protocol.ingress.DueCancel;
import dev.novara.protocol.ingress.IngressShards;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * Passes {@link DueCancel}s between the replication thread, which calls the public methods, and the
 * ingress threads.
 */
public final class DueCancelExchange {
  private final IngressShards shards;
  private final Set<DueCancel> reportedCancels = ConcurrentHashMap.newKeySet();
  private final List<Queue<DueCancel>> endedCancelsByShard;
  private volatile Set<DueCancel> decidedCancels = Set.of();

  DueCancelExchange(IngressShards shards) {
    this.shards = shards;
    endedCancelsByShard =
        Stream.<Queue<DueCancel>>generate(ConcurrentLinkedQueue::new)
            .limit(shards.shardCount())
            .toList();
  }

  /** Replaces the decisions that each gateway must have with a copy of {@code cancels}. */
  public void publishDecidedCancels(Set<DueCancel> cancels) {
    decidedCancels = Set.copyOf(cancels);
  }

  /** Returns the modifiable set of the decisions that the gateways have reported. */
  public Set<DueCancel> getReportedCancels() {
    return reportedCancels;
  }

  /** Makes the gateways delete {@code cancel}, whose firm must be of a network lane. */
  public void endCancel(DueCancel cancel) {
    endedCancelsByShard.get(shards.findShard(cancel.firm())).add(cancel);
  }

  Set<DueCancel> getDecidedCancels() {
    return decidedCancels;
  }

  Queue<DueCancel> getEndedCancels(int shard) {
    return endedCancelsByShard.get(shard);
  }
}
