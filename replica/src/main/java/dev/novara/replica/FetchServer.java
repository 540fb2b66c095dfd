package dev.novara.replica;

import dev.novara.consensus.catchup.FetchHandler;
import dev.novara.consensus.log.LogTail;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.storage.ReplicaDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Answers fetch requests on the network thread: from memory, or through the read thread. */
final class FetchServer implements FetchHandler, AutoCloseable {
  private sealed interface Request {}

  private record BlockRequest(
      long requestId, long firstBlockIndex, boolean isFinalOnly, boolean isSnapshotPreferred)
      implements Request {}

  private record ChunkRequest(long requestId) implements Request {}

  private static final class Client {
    final Connection connection;
    final DiskTransfer transfer;

    /** Linking it when the connection closes would delay the pre-vote of the first failover. */
    final BooleanSupplier closeTask;

    @Nullable Request waitingRequest;
    boolean isReadQueued;
    volatile boolean isReadComplete;

    Client(Connection connection, DiskTransfer transfer) {
      this.connection = connection;
      this.transfer = transfer;
      closeTask =
          () -> {
            transfer.close();
            return true;
          };
    }
  }

  private final ReplicaDirectory directory;
  private final LogTail tail;
  private final int batchBytes;
  private final ReadAgent readAgent;
  private final LogRewriteLock rewriteLock;
  private final MessageWriter writer = new MessageWriter();
  private final List<Client> clients = new ArrayList<>();
  private @Nullable SnapshotRefresher refresher;
  private @Nullable ArchiveServer archiveServer;

  FetchServer(
      ReplicaDirectory directory,
      LogTail tail,
      int batchBytes,
      ReadAgent readAgent,
      LogRewriteLock rewriteLock) {
    this.directory = directory;
    this.tail = tail;
    this.batchBytes = batchBytes;
    this.readAgent = readAgent;
    this.rewriteLock = rewriteLock;
  }

  /** Call it before the network thread runs. */
  void setRefresher(SnapshotRefresher refresher) {
    this.refresher = refresher;
  }

  /** Call it before the network thread runs. */
  void setArchiveServer(ArchiveServer archiveServer) {
    this.archiveServer = archiveServer;
  }

  @Override
  public @Nullable ArchiveServer getArchiveHandler() {
    return archiveServer;
  }

  @Override
  public void onFetchRequest(
      Connection connection,
      long requestId,
      long firstBlockIndex,
      boolean isFinalOnly,
      boolean isSnapshotPreferred) {
    getClient(connection).waitingRequest =
        new BlockRequest(requestId, firstBlockIndex, isFinalOnly, isSnapshotPreferred);
  }

  @Override
  public void onSnapshotRequest(Connection connection, long requestId) {
    getClient(connection).waitingRequest = new ChunkRequest(requestId);
  }

  @Override
  public void onClosed(Connection connection) {
    if (archiveServer != null) {
      archiveServer.onClosed(connection);
    }
    Client client = findClient(connection);
    if (client != null) {
      clients.remove(client);
      readAgent.submitRead(client.closeTask);
    }
  }

  /** Sends the finished reads, and starts each waiting request that can be answered. */
  void doWork(long finalBlockIndex) {
    if (archiveServer != null) {
      archiveServer.doWork();
    }
    for (int index = 0; index < clients.size(); index++) {
      Client client = clients.get(index);
      if (client.isReadComplete) {
        client.isReadComplete = false;
        client.isReadQueued = false;
        client.transfer.getResponse().sendTo(client.connection);
      }
      Request request = client.waitingRequest;
      if (request != null && !client.isReadQueued && start(client, request, finalBlockIndex)) {
        client.waitingRequest = null;
      }
    }
  }

  private boolean start(Client client, Request request, long finalBlockIndex) {
    switch (request) {
      case BlockRequest blocks -> {
        if (blocks.isFinalOnly && blocks.firstBlockIndex > finalBlockIndex) {
          return false;
        }
        if (isRefused(client, blocks)) {
          writer.beginFetchResponse(blocks.requestId);
          writer.sendTo(client.connection);
          return true;
        }
        serveBlocks(
            client, blocks, blocks.isFinalOnly ? finalBlockIndex : tail.getLastBlockIndex());
      }
      case ChunkRequest chunk -> {
        client.isReadQueued = true;
        readAgent.submitRead(() -> readChunk(client, chunk.requestId));
      }
    }
    return true;
  }

  /**
   * A replica asks for final blocks only when it starts at a snapshot or backfills. It then counts
   * the peers that offer a snapshot, and an empty one must not count.
   */
  private boolean isRefused(Client client, BlockRequest request) {
    return request.isFinalOnly
        && client.connection.getPeer().role() == Principal.Role.REPLICA
        && directory.getMetadata().isEmpty();
  }

  private void serveBlocks(Client client, BlockRequest request, long lastBlockIndex) {
    boolean mayNeedSnapshot =
        request.isSnapshotPreferred
            && refresher != null
            && request.firstBlockIndex <= directory.getLog().getFlushedBlockIndex()
            && refresher.mayReplaceBlock(request.firstBlockIndex);
    if (!mayNeedSnapshot && request.firstBlockIndex >= tail.getBlocks().getFirstIndex()) {
      writer.beginFetchResponse(request.requestId);
      writer.addBlocks(tail.getBlocks(), request.firstBlockIndex, lastBlockIndex, batchBytes);
      writer.sendTo(client.connection);
    } else {
      client.isReadQueued = true;
      readAgent.submitRead(() -> readBlocks(client, request, lastBlockIndex));
    }
  }

  private boolean readBlocks(Client client, BlockRequest request, long lastBlockIndex) {
    // Any snapshot helps an empty book. For another one, its next block shows the steps to replay.
    boolean isForEmptyBook = request.isSnapshotPreferred && request.firstBlockIndex == 1;
    if (isForEmptyBook && refresher != null) {
      refresher.refreshIfUseful(0);
    }
    if (client.transfer.openSnapshot(request.firstBlockIndex, isForEmptyBook)) {
      return readChunk(client, request.requestId);
    }
    return rewriteLock.tryRun(
        () -> {
          boolean isReadable =
              client.transfer.readBlocks(
                  request.requestId,
                  request.firstBlockIndex,
                  lastBlockIndex,
                  rewriteLock.getRewriteCount());
          // If the block is damaged on every replica that has it, only a snapshot can bridge it.
          boolean needsSnapshot =
              !isReadable
                  || (request.isSnapshotPreferred
                      && checkSnapshotUseful(client.transfer.getStepBeforeResponse()));
          if (needsSnapshot && client.transfer.openSnapshot(request.firstBlockIndex, true)) {
            client.transfer.readSnapshotChunk(request.requestId);
          }
          client.isReadComplete = true;
        });
  }

  /** Returns whether the newest snapshot helps, and otherwise requests a new one if that would. */
  private boolean checkSnapshotUseful(long bookStep) {
    if (refresher == null || refresher.isSnapshotUseful(bookStep)) {
      return true;
    }
    refresher.refreshIfUseful(bookStep);
    return false;
  }

  private static boolean readChunk(Client client, long requestId) {
    client.transfer.readSnapshotChunk(requestId);
    client.isReadComplete = true;
    return true;
  }

  private Client getClient(Connection connection) {
    Client client = findClient(connection);
    if (client == null) {
      boolean isReplica = connection.getPeer().role() == Principal.Role.REPLICA;
      client = new Client(connection, new DiskTransfer(directory, batchBytes, isReplica));
      clients.add(client);
    }
    return client;
  }

  private @Nullable Client findClient(Connection connection) {
    for (int index = 0; index < clients.size(); index++) {
      if (clients.get(index).connection == connection) {
        return clients.get(index);
      }
    }
    return null;
  }

  /** Closes the open files. The read thread must have stopped. */
  @Override
  public void close() {
    clients.forEach(client -> client.transfer.close());
  }
}
