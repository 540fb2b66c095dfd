package dev.novara.consensus.election;

import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.log.LogEnd;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.consensus.voter.FencingTokens;
import dev.novara.protocol.Limits;

/** Counts replicas by state, and decides whether their logs must include every final block. */
public final class ElectionQuorum {
  private static final int TOLERATED_LOSS_COUNT = Limits.REPLICA_COUNT - Limits.QUORUM_SIZE;

  /** Disks that may be rolled back without a host record to show it. */
  private static final int MAX_HIDDEN_ROLLBACKS = 2;

  /** The first {@link #verifiedCount} are those of the verified replicas. */
  private final FencingTokens[] verifiedTokens = new FencingTokens[Limits.REPLICA_COUNT];

  /** The first {@link #formerEndCount} are those of the counted members. */
  private final LogEnd[] formerEnds = new LogEnd[Limits.REPLICA_COUNT];

  private int formerEndCount;
  private int highestEpoch;
  private long highestBlockIndex;
  private long fencingToken;
  private int syncedCount;
  private int verifiedCount;
  private int restartedCount;
  private int emptyCount;
  private boolean isSuperseded;

  void clear() {
    formerEndCount = 0;
    highestEpoch = 0;
    highestBlockIndex = 0;
    fencingToken = 0;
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
      add(session.getState(), session.isVerified(), session.getFencingTokens());
    }
    if (session.isMember()) {
      addLog(
          session.getHistory().getLastEpoch(), session.getLastBlockIndex(), session.getFormerEnd());
    }
  }

  /** Adds the log of a counted member. {@code formerEnd} is unknown unless that one is empty. */
  void addLog(int lastEpoch, long lastBlockIndex, LogEnd formerEnd) {
    formerEnds[formerEndCount++] = formerEnd;
    if (LogEnd.isAhead(lastEpoch, lastBlockIndex, highestEpoch, highestBlockIndex)) {
      highestEpoch = lastEpoch;
      highestBlockIndex = lastBlockIndex;
    }
  }

  void add(ReplicaState state, boolean isVerified, FencingTokens tokens) {
    fencingToken = Math.max(fencingToken, tokens.highest());
    switch (state) {
      case SYNCED -> syncedCount++;
      case RESTARTED -> {
        restartedCount++;
        if (isVerified) {
          verifiedTokens[verifiedCount++] = tokens;
        }
      }
      default -> emptyCount++;
    }
  }

  /**
   * A final block was on three replicas. Absent and empty replicas cannot show it, and neither can
   * two restarted ones whose disks were rolled back. Of the verified ones, each outdated one, and
   * in any case one, may have a stale host record. With all five present, no copy is left to wait
   * for. Two empty replicas and a rollback, however, are three lost promises, which can give an
   * epoch two winners. A damaged replica has its promise, and counts as an unverified one if
   * another log is as high as its own was.
   */
  boolean isSafe() {
    int unverifiedCount = restartedCount - verifiedCount;
    int staleCount = Math.max(countOutdatedRecords(), Math.min(verifiedCount, 1));
    int suspectCount = Math.min(unverifiedCount + staleCount, MAX_HIDDEN_ROLLBACKS);
    if (isSuperseded && syncedCount < Limits.QUORUM_SIZE) {
      return false;
    }
    int coveredCount = countCoveredLogs();
    return getAbsentCount() == 0
        ? emptyCount - coveredCount + Math.min(unverifiedCount + coveredCount, 1)
            <= TOLERATED_LOSS_COUNT
        : getAbsentCount() + emptyCount + suspectCount <= TOLERATED_LOSS_COUNT;
  }

  private int countCoveredLogs() {
    int count = 0;
    for (int index = 0; index < formerEndCount; index++) {
      count += formerEnds[index].isAheadOf(highestEpoch, highestBlockIndex) ? 0 : 1;
    }
    return count;
  }

  private int countOutdatedRecords() {
    int count = 0;
    for (int index = 0; index < verifiedCount; index++) {
      count += verifiedTokens[index].isOutdated(fencingToken) ? 1 : 0;
    }
    return count;
  }

  /** Returns the highest token of the counted replicas. */
  long getFencingToken() {
    return fencingToken;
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
