package dev.novara.bench.command;

import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.ClusterConfig;
import dev.novara.replica.storage.disk.FileSystemDisk;
import java.io.File;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.agrona.IoUtil;

/**
 * Prunes one local replica's log in the background, and deletes what the replica archived. A prune
 * verifies its segments, so five in turn would be slower than the logs grow.
 */
final class ReplicaPruner implements AutoCloseable {
  private static final Duration PRUNE_TIMEOUT = Duration.ofMinutes(1);

  private final int replicaIndex;
  private final File archiveDirectory;
  private final FeedQueries queries;
  private final Consumer<String> progress;
  private CompletableFuture<Void> prune = CompletableFuture.completedFuture(null);

  ReplicaPruner(ClusterConfig config, int replicaIndex, Consumer<String> progress) {
    this.replicaIndex = replicaIndex;
    this.progress = progress;
    archiveDirectory =
        config
            .replicas()
            .get(replicaIndex)
            .directory()
            .resolve(FileSystemDisk.ARCHIVE_NAME)
            .toFile();
    queries = ReplicaProbe.createQueries(config, PRUNE_TIMEOUT);
  }

  /** Starts a prune through {@code blockIndex}, unless the previous one is still running. */
  void startPrune(long blockIndex) {
    if (blockIndex > 0 && prune.isDone()) {
      prune.join();
      prune =
          CompletableFuture.runAsync(
              () -> pruneSegments(blockIndex), Thread.ofPlatform().daemon().name("prune")::start);
    }
  }

  /** Waits for the running prune. */
  @Override
  public void close() {
    try (queries) {
      prune.join();
    }
  }

  private void pruneSegments(long blockIndex) {
    try {
      if (queries.pruneSegments(replicaIndex, blockIndex) > 0) {
        IoUtil.delete(archiveDirectory, false);
      }
    } catch (FeedException exception) {
      progress.accept("cannot prune replica" + replicaIndex + " now: " + exception.getMessage());
    }
  }
}
