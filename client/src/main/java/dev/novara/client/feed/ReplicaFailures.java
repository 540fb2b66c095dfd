package dev.novara.client.feed;

import dev.novara.protocol.Limits;
import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.net.Principal;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Why each replica failed a subscription, since one last served it. */
final class ReplicaFailures {
  /** How many timeouts the other replicas get, once a quorum has refused permanently. */
  private static final int RECOVERY_TIMEOUTS = 10;

  private final String[] failures;
  private final BitSet refusingReplicas = new BitSet();
  private final BitSet unavailableArchives = new BitSet();
  private boolean isStepPruned;
  private final long timeoutNanos;
  private int failureCount;
  private String lastFailure = "";
  private long firstRefusalNanos;
  private int firstRefusalCount;

  ReplicaFailures(int replicaCount, long timeoutNanos) {
    failures = new String[replicaCount];
    this.timeoutNanos = timeoutNanos;
  }

  int getFailureCount() {
    return failureCount;
  }

  String getLastFailure() {
    return lastFailure;
  }

  void addFailure(int replicaIndex, String reason, boolean isPermanent, long nowNanos) {
    lastFailure = Principal.ofReplica(replicaIndex).getName() + ": " + reason;
    failures[replicaIndex] = lastFailure;
    if (refusingReplicas.isEmpty()) {
      firstRefusalNanos = nowNanos;
      firstRefusalCount = failureCount;
    }
    refusingReplicas.set(replicaIndex, isPermanent);
    failureCount++;
  }

  /** Records that a replica has served the subscription. */
  void recordSuccess() {
    failureCount = 0;
    clearRefusals();
  }

  void clearRefusals() {
    refusingReplicas.clear();
    unavailableArchives.clear();
    isStepPruned = false;
  }

  void recordError(int replicaIndex, FeedError error) {
    unavailableArchives.set(replicaIndex, error == FeedError.ARCHIVE_UNAVAILABLE);
    isStepPruned |= error == FeedError.PRUNED;
  }

  /** Returns whether the steps may be in the archive of a replica that cannot serve them now. */
  boolean hasUnavailableArchive() {
    return !unavailableArchives.isEmpty()
        || (isStepPruned && refusingReplicas.cardinality() < failures.length);
  }

  /**
   * Returns true if every replica has refused permanently, or if a quorum has, and the others have
   * failed in two rounds and for {@link #RECOVERY_TIMEOUTS}. Call it directly after a failure.
   */
  boolean isUnrecoverable(long nowNanos) {
    int refusalCount = refusingReplicas.cardinality();
    return refusalCount == failures.length
        || (refusalCount >= Limits.QUORUM_SIZE
            && failureCount - firstRefusalCount >= 2 * failures.length
            && nowNanos - firstRefusalNanos >= RECOVERY_TIMEOUTS * timeoutNanos);
  }

  /** Names the first permanent refusal, and each failure that is temporary. */
  String formatFailures() {
    return IntStream.range(0, failures.length)
        .filter(
            index ->
                index == refusingReplicas.nextSetBit(0)
                    || !refusingReplicas.get(index)
                    || unavailableArchives.get(index))
        .mapToObj(index -> failures[index])
        .filter(Objects::nonNull)
        .collect(Collectors.joining("; "));
  }
}
