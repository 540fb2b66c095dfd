package dev.novara.consensus.proposer;

import dev.novara.consensus.codec.ReplicaIdsDecoder;
import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.protocol.Limits;
import dev.novara.protocol.net.Network.Connection;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica that the operator has replaced out of every quorum, although it has its disk and
 * this sequencer still accepts its key. Each replica names the server id of every replica. This
 * needs no signature check, so it takes effect before the next message. See model/election.pml,
 * with the option REPLACEMENT.
 */
final class ReplacementFilter {
  private final ReplicaSession[] sessions;
  private final long[] highestIds = new long[Limits.REPLICA_COUNT];

  /** By replica: the ids that it has sent on its current connection. */
  private final long[][] sentIds = new long[Limits.REPLICA_COUNT][Limits.REPLICA_COUNT];

  private final @Nullable Connection[] idConnections = new Connection[Limits.REPLICA_COUNT];

  ReplacementFilter(ReplicaSession[] sessions) {
    this.sessions = sessions;
  }

  void onReplicaIds(int senderIndex, Connection connection, ReplicaIdsDecoder message) {
    idConnections[senderIndex] = connection;
    for (int index = 0; index < highestIds.length; index++) {
      sentIds[senderIndex][index] = message.ids(index);
      highestIds[index] = Math.max(highestIds[index], message.ids(index));
    }
  }

  /** Call it after each new id or status, before the proposer acts on it. */
  void closeOutdatedSessions(long nowNanos) {
    for (ReplicaSession session : sessions) {
      if (session.getConnection() != null) {
        closeIfOutdated(session, nowNanos);
      }
    }
  }

  /**
   * A replica that has lost its disk may have confirmed a replacement, and must have it again
   * before it votes.
   */
  private void closeIfOutdated(ReplicaSession session, long nowNanos) {
    int ownIndex = session.getReplicaIndex();
    if (idConnections[ownIndex] != session.getConnection()) {
      Arrays.fill(sentIds[ownIndex], 0);
    }
    if (sentIds[ownIndex][ownIndex] < highestIds[ownIndex]) {
      session.onClosed("the operator has replaced the server at this address", nowNanos);
    } else if (session.getReportedState() != ReplicaState.SYNCED
        && !Arrays.equals(sentIds[ownIndex], highestIds)) {
      session.onClosed("it lacks the current member list", nowNanos);
    }
  }
}
