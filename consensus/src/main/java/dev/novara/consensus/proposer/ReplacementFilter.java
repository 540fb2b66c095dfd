package dev.novara.consensus.proposer;

import dev.novara.consensus.codec.ReplicaIdsDecoder;
import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.protocol.Limits;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.ReplicaIdTable;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica that the operator has replaced out of every quorum, although it has its disk and
 * this sequencer still accepts its key. Each replica names the server id of every replica. This
 * needs no signature check, so it takes effect before the next message.
 */
final class ReplacementFilter {
  private final ReplicaSession[] sessions;
  private final ReplicaIdTable ids = new ReplicaIdTable();

  /** By replica: the connection on which it has sent its ids. */
  private final @Nullable Connection[] idConnections = new Connection[Limits.REPLICA_COUNT];

  ReplacementFilter(ReplicaSession[] sessions) {
    this.sessions = sessions;
  }

  void onReplicaIds(int senderIndex, Connection connection, ReplicaIdsDecoder message) {
    idConnections[senderIndex] = connection;
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      ids.putId(senderIndex, index, message.ids(index));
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

  private void closeIfOutdated(ReplicaSession session, long nowNanos) {
    int ownIndex = session.getReplicaIndex();
    if (idConnections[ownIndex] != session.getConnection()) {
      ids.clearSender(ownIndex);
    }
    if (ids.isReplaced(ownIndex)) {
      session.onClosed("the operator has replaced the server at this address", nowNanos);
    } else if (!ids.isCounted(ownIndex, session.getReportedState() == ReplicaState.SYNCED)) {
      session.onClosed("it lacks the current member list", nowNanos);
    }
  }
}
