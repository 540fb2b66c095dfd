package dev.novara.consensus;

import dev.novara.consensus.codec.ReplicaState;
import dev.novara.protocol.Limits;

/** Counts replicas by state, and decides whether their logs must include every final block. */
final class ElectionQuorum {
  private static final int TOLERATED_LOSS_COUNT = Limits.REPLICA_COUNT - Limits.QUORUM_SIZE;

  /** Disks that may be rolled back without a host record to show it. */
  private static final int MAX_HIDDEN_ROLLBACKS = 2;

  private int syncedCount;
  private int verifiedCount;
  private int restartedCount;
  private int emptyCount;
  private boolean isSuperseded;

  void clear() {
    syncedCount = 0;
    verifiedCount = 0;
    isSuperseded = false;
    restartedCount = 0;
    emptyCount = 0;
  }

  /** Counts a replica by its last status. One of a later generation counts as absent. */
  void add(ReplicaSession session) {
    isSuperseded |= session.getMembership() == ReplicaSession.Membership.SUPERSEDING;
    if (session.isMember() || session.getMembership() == ReplicaSession.Membership.OBSOLETE) {
      add(session.getState(), session.isVerified());
    }
  }

  void add(ReplicaState state, boolean isVerified) {
    switch (state) {
      case SYNCED -> syncedCount++;
      case RESTARTED -> {
        restartedCount++;
        verifiedCount += isVerified ? 1 : 0;
      }
      default -> emptyCount++;
    }
  }

  /**
   * A final block was on three replicas. Absent and empty replicas cannot show it, and neither can
   * two restarted ones whose disks were rolled back. Of the verified ones, one may have a stale
   * host record. With all five present, no copy is left to wait for. Two empty replicas and a
   * rollback, however, are three lost promises, which can give an epoch two winners.
   */
  boolean isSafe() {
    int unverifiedCount = restartedCount - verifiedCount;
    int suspectCount = Math.min(unverifiedCount + Math.min(verifiedCount, 1), MAX_HIDDEN_ROLLBACKS);
    if (isSuperseded && syncedCount < Limits.QUORUM_SIZE) {
      return false;
    }
    return getAbsentCount() == 0
        ? emptyCount + Math.min(unverifiedCount, 1) <= TOLERATED_LOSS_COUNT
        : getAbsentCount() + emptyCount + suspectCount <= TOLERATED_LOSS_COUNT;
  }

  /** With an operator's override, all five replicas in any state are sufficient. */
  boolean isSufficient(boolean acceptsDataLoss) {
    return isSafe() || (acceptsDataLoss && getAbsentCount() == 0);
  }

  int getSyncedCount() {
    return syncedCount;
  }

  /** Returns whether more replicas could not make the election any safer. */
  boolean isConclusive() {
    return syncedCount >= Limits.QUORUM_SIZE || getAbsentCount() == 0;
  }

  int getAbsentCount() {
    return Limits.REPLICA_COUNT - syncedCount - restartedCount - emptyCount;
  }

  @Override
  public String toString() {
    return "%d synced, %d restarted, %d empty and %d absent replicas"
        .formatted(syncedCount, restartedCount, emptyCount, getAbsentCount());
  }
}
