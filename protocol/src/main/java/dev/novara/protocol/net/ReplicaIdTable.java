package dev.novara.protocol.net;

import dev.novara.protocol.Limits;
import java.util.Arrays;

/**
 * Decides which replicas count for a quorum, from the server ids that each names with its answer.
 * Three other replicas have the id of a successor before that starts, so every quorum names it. See
 * model/election.pml, with the option REPLACEMENT. It does not allocate.
 */
public final class ReplicaIdTable {
  private final long[] highestIds = new long[Limits.REPLICA_COUNT];

  /** By the index of the replica that has named them. */
  private final long[][] sentIds = new long[Limits.REPLICA_COUNT][Limits.REPLICA_COUNT];

  /** Records that replica {@code senderIndex} has named {@code id} for replica {@code index}. */
  public void putId(int senderIndex, int index, long id) {
    sentIds[senderIndex][index] = id;
    addKnownId(index, id);
  }

  /** Records an id of the caller's own member list. */
  public void addKnownId(int index, long id) {
    highestIds[index] = Math.max(highestIds[index], id);
  }

  /** The highest ids stay. */
  public void clearSender(int senderIndex) {
    Arrays.fill(sentIds[senderIndex], 0);
  }

  public boolean isReplaced(int senderIndex) {
    return sentIds[senderIndex][senderIndex] < highestIds[senderIndex];
  }

  /** A replica that is not synced may have lost a confirmed id with its disk, so it needs all. */
  public boolean isCounted(int senderIndex, boolean isSynced) {
    return isSynced ? !isReplaced(senderIndex) : Arrays.equals(sentIds[senderIndex], highestIds);
  }
}
