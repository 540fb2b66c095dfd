package dev.novara.consensus.catchup;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.FetchMode;
import dev.novara.consensus.codec.FetchRequestDecoder;
import dev.novara.consensus.codec.FetchResponseDecoder;
import dev.novara.consensus.codec.Flag;
import dev.novara.consensus.codec.SnapshotChunkDecoder;
import dev.novara.consensus.codec.SnapshotRequestDecoder;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.protocol.net.Network.Connection;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the fetch requests of a replica that reaches no useful peer to another replica, and the
 * responses back. A replica serves one request on a connection, so only an active sequencer relays,
 * which fetches nothing itself. Its request ids are negative, unlike those of a {@link LogFetcher}.
 */
public final class FetchRelay {
  /** The last request of one replica. */
  private static final class Transfer {
    @Nullable Connection requester;
    long requesterId;
    long firstBlockIndex;
    int sourceIndex;

    /** Is null once the last response has been forwarded. */
    @Nullable Connection source;

    long relayId;
    long requestNanos;
  }

  private final ConsensusSettings settings;
  private final ReplicaSession[] sessions;
  private final Transfer[] transfers;
  private final MessageWriter writer = new MessageWriter();
  private final FetchRequestDecoder fetchRequest = new FetchRequestDecoder();
  private final SnapshotRequestDecoder snapshotRequest = new SnapshotRequestDecoder();
  private final FetchResponseDecoder fetchResponse = new FetchResponseDecoder();
  private final SnapshotChunkDecoder snapshotChunk = new SnapshotChunkDecoder();
  private long lastRelayId;

  public FetchRelay(ConsensusSettings settings, ReplicaSession[] sessions) {
    this.settings = settings;
    this.sessions = sessions;
    transfers = Stream.generate(Transfer::new).limit(sessions.length).toArray(Transfer[]::new);
  }

  /** Without {@code isActive} or a source, the response has no blocks. */
  public void onFetchRequest(
      int replicaIndex,
      Connection requester,
      MessageReader reader,
      boolean isActive,
      long nowNanos) {
    reader.readFields(fetchRequest);
    Transfer transfer = transfers[replicaIndex];
    // A repeated request shows that the last source supplied nothing usable.
    boolean isRepeated = fetchRequest.firstBlockIndex() <= transfer.firstBlockIndex;
    transfer.requester = requester;
    transfer.requesterId = fetchRequest.requestId();
    transfer.firstBlockIndex = fetchRequest.firstBlockIndex();
    transfer.source = null;
    Connection source = isActive ? selectSource(replicaIndex, isRepeated, nowNanos) : null;
    if (source == null) {
      refuseRequest(requester, transfer.requesterId);
      return;
    }
    transfer.source = source;
    transfer.relayId = --lastRelayId;
    transfer.requestNanos = nowNanos;
    writer
        .beginFetchRequest()
        .requestId(transfer.relayId)
        .firstBlockIndex(transfer.firstBlockIndex)
        .mode(FetchMode.STORED)
        .snapshotPreferred(Flag.FALSE);
    writer.sendTo(source);
  }

  public void onSnapshotRequest(
      int replicaIndex,
      Connection requester,
      MessageReader reader,
      boolean isActive,
      long nowNanos) {
    long requestId = reader.readFields(snapshotRequest).requestId();
    Transfer transfer = transfers[replicaIndex];
    Connection source = transfer.source;
    if (!isActive
        || source == null
        || source != sessions[transfer.sourceIndex].getConnection()
        || requester != transfer.requester
        || requestId != transfer.requesterId) {
      refuseRequest(requester, requestId);
      return;
    }
    transfer.requestNanos = nowNanos;
    writer.beginSnapshotRequest().requestId(transfer.relayId);
    writer.sendTo(source);
  }

  /** Returns false if the response answers no relayed request. */
  public boolean tryForwardBlocks(Connection source, MessageReader reader) {
    Transfer transfer = findTransfer(source, reader.readFields(fetchResponse).requestId());
    if (transfer != null) {
      writer.beginFetchResponse(transfer.requesterId);
      forwardData(transfer, reader, true);
    }
    return transfer != null;
  }

  /**
   * As {@link #tryForwardBlocks}. A sequencer gets the newest snapshot, which can replace blocks
   * that were not pruned, so the source's log never counts as complete.
   */
  public boolean tryForwardChunk(Connection source, MessageReader reader) {
    Transfer transfer = findTransfer(source, reader.readFields(snapshotChunk).requestId());
    if (transfer != null) {
      boolean isLast = snapshotChunk.lastRaw() != Flag.FALSE.value();
      writer.beginSnapshotChunk(
          transfer.requesterId, isLast, false, snapshotChunk.finalBlockIndex());
      forwardData(transfer, reader, isLast);
    }
    return transfer != null;
  }

  private void forwardData(Transfer transfer, MessageReader reader, boolean isLast) {
    reader.beginData();
    reader.copyData(writer);
    if (isLast) {
      transfer.source = null;
    }
    if (transfer.requester != null) {
      writer.sendTo(transfer.requester);
    }
  }

  private @Nullable Transfer findTransfer(Connection source, long relayId) {
    for (Transfer transfer : transfers) {
      if (transfer.source == source && transfer.relayId == relayId) {
        return transfer;
      }
    }
    return null;
  }

  private @Nullable Connection selectSource(int replicaIndex, boolean isRepeated, long nowNanos) {
    Transfer transfer = transfers[replicaIndex];
    for (int count = 0; count < sessions.length; count++) {
      int index = (transfer.sourceIndex + count + (isRepeated ? 1 : 0)) % sessions.length;
      ReplicaSession session = sessions[index];
      Connection connection = session.getConnection();
      if (index != replicaIndex
          && connection != null
          && session.isPresent(nowNanos)
          && session.isMember()
          && session.getLastBlockIndex() >= transfer.firstBlockIndex
          && tryReserveSource(connection, nowNanos)) {
        transfer.sourceIndex = index;
        return connection;
      }
    }
    return null;
  }

  /** Ends another replica's transfer from {@code source}, unless that is in progress. */
  private boolean tryReserveSource(Connection source, long nowNanos) {
    for (Transfer other : transfers) {
      if (other.source == source) {
        if (nowNanos - other.requestNanos <= settings.getConnectionTimeoutNanos()) {
          return false;
        }
        other.source = null;
      }
    }
    return true;
  }

  private void refuseRequest(Connection requester, long requestId) {
    writer.beginFetchResponse(requestId);
    writer.sendTo(requester);
  }
}
