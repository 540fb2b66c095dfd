package dev.novara.client.feed;

import dev.novara.protocol.Incarnations;

/**
 * Decides whether a client that knows no history takes that of a replica without a sequencer. Such
 * a replica may have missed a restore, so each other one is asked first.
 */
final class FirstReplicaFilter {
  enum Decision {
    ACCEPT,
    /** The replica can serve later, if no other has a sequencer. */
    SKIP,
    /** Another replica has shown a later generation. */
    REFUSE
  }

  private final int replicaCount;
  private int skipCount;
  private int highestGeneration;

  FirstReplicaFilter(int replicaCount) {
    this.replicaCount = replicaCount;
  }

  /** {@code failureCount} counts the replicas that have failed before this one. */
  Decision checkReplica(int lastEpoch, int failureCount) {
    int generation = Incarnations.getGeneration(lastEpoch);
    highestGeneration = Math.max(highestGeneration, generation);
    if (generation < highestGeneration) {
      return Decision.REFUSE;
    }
    if (skipCount + failureCount >= replicaCount - 1) {
      return Decision.ACCEPT;
    }
    skipCount++;
    return Decision.SKIP;
  }
}
