package dev.novara.cli.records;

import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.ConfigOption;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.net.Principal;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "snapshot",
    description = {
      "Makes each running replica close its log segment and take a snapshot, and waits for them.",
      "Exits with 1 if a running replica took none."
    })
public final class SnapshotCommand implements Callable<Integer> {
  private static final int EXIT_INCOMPLETE = 1;
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(names = "--timeout-ms", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int timeoutMillis = 120_000;

  private boolean isComplete = true;

  @Override
  public Integer call() throws InterruptedException {
    Ranges.checkMinimum("--timeout-ms", timeoutMillis, 1);
    FeedAccess access =
        FeedAccess.load(configOption.readConfig(), Principal.OPERATOR, QUERY_TIMEOUT);
    try (FeedQueries queries = access.openQueries()) {
      Map<Integer, Long> awaitedBlocks = requestSnapshots(queries);
      // A replica that does not answer delays each query, which must not count against the others.
      long deadlineNanos = System.nanoTime() + Duration.ofMillis(timeoutMillis).toNanos();
      for (boolean isLastPoll = false; !awaitedBlocks.isEmpty() && !isLastPoll; ) {
        Thread.sleep(POLL_INTERVAL);
        isLastPoll = System.nanoTime() - deadlineNanos >= 0;
        queries.getStatuses().forEach(result -> removeIfEnded(awaitedBlocks, result));
      }
      for (int index : awaitedBlocks.keySet()) {
        reportFailure(
            "replica%d has no snapshot after %d ms; raise --timeout-ms, or see the cause in its log"
                .formatted(index, timeoutMillis));
      }
    }
    return isComplete ? 0 : EXIT_INCOMPLETE;
  }

  /** Returns the least block index of each snapshot that has started, by replica index. */
  private Map<Integer, Long> requestSnapshots(FeedQueries queries) {
    long finalStep = queries.getFinalStep();
    Map<Integer, Long> blockIndexes = new TreeMap<>();
    for (FeedQueries.StatusResult result : queries.getStatuses()) {
      if (result.status() == null) {
        System.err.println("novara: skipped " + result.failure());
        continue;
      }
      try {
        blockIndexes.put(
            result.replicaIndex(), queries.requestSnapshot(result.replicaIndex(), finalStep));
      } catch (FeedException exception) {
        reportFailure(String.valueOf(exception.getMessage()));
      }
    }
    return blockIndexes;
  }

  private void removeIfEnded(Map<Integer, Long> awaitedBlocks, FeedQueries.StatusResult result) {
    Long blockIndex = awaitedBlocks.get(result.replicaIndex());
    ReplicaStatus status = result.status();
    if (blockIndex == null || (status != null && status.snapshotBlockIndex() < blockIndex)) {
      return;
    }
    awaitedBlocks.remove(result.replicaIndex());
    if (status == null) {
      reportFailure(result.failure());
    } else {
      System.out.println(
          "replica" + result.replicaIndex() + ": snapshot after step " + status.snapshotStep());
    }
  }

  private void reportFailure(String message) {
    isComplete = false;
    System.err.println("novara: " + message);
  }
}
