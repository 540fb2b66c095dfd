package dev.novara.replica;

import dev.novara.consensus.catchup.ArchiveHandler;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.archive.LogArchive;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Answers the requests of peers for archived files on the network thread. It reads through a thread
 * of its own, because an archive can hang.
 */
final class ArchiveServer implements ArchiveHandler {
  private static final class Client {
    final Connection connection;
    final ArchiveTransfer transfer;
    boolean isReadQueued;
    volatile boolean isClosed;

    Client(Connection connection, ArchiveTransfer transfer) {
      this.connection = connection;
      this.transfer = transfer;
    }
  }

  private final ReplicaDirectory directory;
  private final LogArchive.Reader reader;
  private final int batchBytes;
  private final ReadAgent readAgent;
  private final Map<Connection, Client> clients = new HashMap<>();
  private final Queue<Client> answeredClients = new ConcurrentLinkedQueue<>();

  ArchiveServer(ReplicaDirectory directory, int batchBytes, ReadAgent readAgent) {
    this.directory = directory;
    this.batchBytes = batchBytes;
    this.readAgent = readAgent;
    reader = directory.getArchive().newReader();
  }

  @Override
  public void onArchiveRequest(Connection connection, long firstBlockIndex, long lastBlockIndex) {
    submitRead(connection, transfer -> transfer.offerFiles(firstBlockIndex, lastBlockIndex));
  }

  @Override
  public void onFileRequest(Connection connection, int fileIndex, long position) {
    submitRead(connection, transfer -> transfer.readChunk(fileIndex, position));
  }

  void onClosed(Connection connection) {
    Client client = clients.remove(connection);
    if (client != null) {
      client.isClosed = true;
    }
  }

  /** Sends the finished reads. */
  void doWork() {
    for (Client client = answeredClients.poll(); client != null; client = answeredClients.poll()) {
      client.isReadQueued = false;
      client.transfer.getResponse().sendTo(client.connection);
    }
  }

  private void submitRead(Connection connection, Consumer<ArchiveTransfer> read) {
    Client client =
        clients.computeIfAbsent(
            connection,
            _ -> new Client(connection, new ArchiveTransfer(directory, reader, batchBytes)));
    if (client.isReadQueued) {
      connection.close();
      return;
    }
    client.isReadQueued = true;
    readAgent.submitRead(
        () -> {
          if (!client.isClosed) {
            read.accept(client.transfer);
            answeredClients.add(client);
          }
          return true;
        });
  }
}
