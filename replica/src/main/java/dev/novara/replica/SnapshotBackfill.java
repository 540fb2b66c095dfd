package dev.novara.replica;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.catchup.LogFetcher;
import dev.novara.consensus.codec.FetchMode;
import dev.novara.consensus.codec.FetchResponseDecoder;
import dev.novara.consensus.codec.SnapshotChunkDecoder;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.protocol.Limits;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.storage.ReplicaDirectory;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Copies the peers' snapshots among the blocks that a backfill has added, from the oldest on, so
 * that a replay of an old step need not start at the log's first block. It asks each peer once.
 * After a restart, it continues after the last snapshot that is stored among those blocks.
 */
final class SnapshotBackfill implements Network.Handler, LogFetcher.Listener, AutoCloseable {
  private final ConsensusSettings settings;
  private final int replicaIndex;
  private final ReplicaDirectory directory;
  private final Network network;
  private final NanoClock clock;
  private final long endBlockIndex;
  private final MessageReader reader = new MessageReader();
  private final LogFetcher fetcher;
  private long nextBlockIndex;
  private int askedPeerCount;
  private @Nullable Connection connection;
  private boolean isConnected;
  private long activityNanos;
  private long nextRequestNanos;

  /** {@code endBlockIndex} is the last block of the snapshot at which the replica started. */
  SnapshotBackfill(
      ConsensusSettings settings,
      int replicaIndex,
      ReplicaDirectory directory,
      Network network,
      NanoClock clock,
      long endBlockIndex) {
    this.settings = settings;
    this.replicaIndex = replicaIndex;
    this.directory = directory;
    this.network = network;
    this.clock = clock;
    this.endBlockIndex = endBlockIndex;
    fetcher = new LogFetcher(settings, new MessageWriter(), this);
    // A request from block 1 on gets the newest snapshot.
    nextBlockIndex = Math.max(2, directory.getLog().getFirstBlockIndex());
    for (long blockIndex : directory.getSnapshots().listSnapshots()) {
      if (blockIndex < endBlockIndex) {
        nextBlockIndex = Math.max(nextBlockIndex, blockIndex + 1);
      }
    }
    nextRequestNanos = clock.nanoTime();
  }

  boolean hasEnded() {
    return connection == null && askedPeerCount == Limits.REPLICA_COUNT - 1;
  }

  int doWork() {
    int workCount = network.poll(this, 0);
    long nowNanos = clock.nanoTime();
    if (connection == null) {
      if (!hasEnded()) {
        int peerIndex = (replicaIndex + ++askedPeerCount) % Limits.REPLICA_COUNT;
        activityNanos = nowNanos;
        connection =
            network.connect(
                settings.replicaAddresses().get(peerIndex), Principal.ofReplica(peerIndex));
      }
    } else if (isConnected && fetcher.getSource() == null) {
      if (nowNanos - nextRequestNanos >= 0) {
        activityNanos = nowNanos;
        fetcher.requestBlocks(connection, nextBlockIndex, FetchMode.FINAL, true, nowNanos);
      }
    } else if (nowNanos - activityNanos > settings.getConnectionTimeoutNanos()) {
      leavePeer();
    }
    return workCount;
  }

  private void leavePeer() {
    fetcher.cancel();
    isConnected = false;
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  @Override
  public void onConnected(Connection opened) {
    isConnected |= opened == connection;
  }

  @Override
  public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
    if (source != connection) {
      return;
    }
    activityNanos = clock.nanoTime();
    try {
      switch (reader.wrap(buffer, offset, length)) {
        case FetchResponseDecoder.TEMPLATE_ID ->
            fetcher.onFetchResponse(source, reader, activityNanos);
        case SnapshotChunkDecoder.TEMPLATE_ID ->
            fetcher.onSnapshotChunk(source, reader, activityNanos);
        default -> throw reader.createUnexpectedMessageException();
      }
    } catch (MalformedDataException | UnsupportedVersionException _) {
      leavePeer();
    }
  }

  @Override
  public void onClosed(Connection closed, boolean isRefused) {
    if (closed == connection) {
      leavePeer();
    }
  }

  /** A peer sends blocks if no snapshot of it saves time. */
  @Override
  public boolean onFetchedBlock(BlockHeader block, long nowNanos) {
    return false;
  }

  @Override
  public boolean onSnapshotOffered(long blockIndex, boolean isLogComplete, long finalBlockIndex) {
    return blockIndex >= nextBlockIndex && blockIndex < endBlockIndex;
  }

  @Override
  public boolean onFetchedSnapshot(BookSnapshot snapshot) {
    if (!BackfillAgent.tryStoreSnapshot(directory, snapshot, endBlockIndex)) {
      return false;
    }
    nextBlockIndex = snapshot.position().blockIndex() + 1;
    long byteCount = snapshot.chunks().stream().mapToLong(chunk -> chunk.length).sum();
    nextRequestNanos =
        clock.nanoTime() + TimeUnit.SECONDS.toNanos(byteCount) / BackfillAgent.BYTES_PER_SECOND;
    return true;
  }

  @Override
  public void onFetchEnded(int byteCount, long nowNanos) {
    if (byteCount == 0) {
      leavePeer();
    }
  }

  @Override
  public void close() {
    network.close();
  }
}
