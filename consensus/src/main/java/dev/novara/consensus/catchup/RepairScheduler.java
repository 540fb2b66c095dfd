package dev.novara.consensus.catchup;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.proposer.Replicator;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.protocol.Limits;
import dev.novara.protocol.net.Network.Connection;

/**
 * Decides when a replica repairs damage in its final blocks. It is empty until it has fetched them
 * again, so replicas that all did so at once would stop the cluster.
 */
public final class RepairScheduler {
  private final ConsensusSettings settings;
  private final ReplicaSession[] sessions;
  private final MessageWriter writer;
  private final EventLog eventLog;
  private long nextRequestNanos;

  /** The log's last block at the previous check. A replica without a vote for it lags. */
  private long checkedBlockIndex = Long.MAX_VALUE;

  public RepairScheduler(
      ConsensusSettings settings,
      ReplicaSession[] sessions,
      MessageWriter writer,
      EventLog eventLog,
      long nowNanos) {
    this.settings = settings;
    this.sessions = sessions;
    this.writer = writer;
    this.eventLog = eventLog;
    nextRequestNanos = nowNanos;
  }

  /** Starts one repair, if no replica is catching up and a quorum of others keeps voting. */
  public void doWork(Replicator replicator, long lastBlockIndex, long nowNanos) {
    if (nowNanos - nextRequestNanos < 0) {
      return;
    }
    nextRequestNanos = nowNanos + settings.electionTimeoutNanos();
    ReplicaSession damaged = null;
    ReplicaSession laggingDamaged = null;
    int voterCount = 0;
    long expectedIndex = checkedBlockIndex;
    checkedBlockIndex = lastBlockIndex;
    for (ReplicaSession session : sessions) {
      if (!session.isPresent(nowNanos)
          || !session.isMember()
          || session.isConflicting()
          || session.isDiskFull()) {
        continue;
      }
      if (session.getState() != ReplicaState.SYNCED) {
        return;
      }
      if (replicator.hasVotedFor(session.getReplicaIndex(), expectedIndex)) {
        voterCount++;
        // A repair cuts the log, whose later blocks the replicas with later damage can need.
        if (session.getDamagedBlockIndex()
            > (damaged == null ? 0 : damaged.getDamagedBlockIndex())) {
          damaged = session;
        }
      } else if (session.getDamagedBlockIndex() > 0
          // A replica with a blocked flush would act on the request at an unknown later time.
          && !replicator.isVoteOverdue(session.getReplicaIndex(), nowNanos)) {
        laggingDamaged = session;
      }
    }
    damaged = damaged == null ? laggingDamaged : damaged;
    if (damaged != null && voterCount > Limits.QUORUM_SIZE) {
      requestRepair(damaged, 0);
      // The replica closes its connections, and must be seen as empty before the next repair.
      nextRequestNanos = nowNanos + settings.getRepairTimeoutNanos();
    }
  }

  /** Makes the replicas give up their logs from a block on that each holder has failed to read. */
  public void abandonBlock(long blockIndex) {
    for (ReplicaSession session : sessions) {
      if (session.isMember() && session.getDamagedBlockIndex() >= blockIndex) {
        requestRepair(session, blockIndex);
      }
    }
  }

  private void requestRepair(ReplicaSession session, long lostBlockIndex) {
    Connection connection = session.getConnection();
    if (connection != null) {
      eventLog.log(
          "replica %d is to repair its damaged block %d",
          session.getReplicaIndex(), session.getDamagedBlockIndex());
      writer.beginRepairRequest().lostBlockIndex(lostBlockIndex);
      writer.sendTo(connection);
    }
  }
}
