package dev.novara.cli.records;

import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.ConfigOption;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.net.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "prune",
    description = {
      "Moves old log segments to each running replica's archive directory. It deletes nothing.",
      "Only segments that the snapshots of three synced replicas cover leave the log.",
      "Each archive also gets the later segments, up to the newest snapshot of any replica.",
      "Feeds, certificates, 'trades' and 'export' still read the archived steps.",
      "Exits with 1 if a replica could not be pruned, or archived a damaged file."
    })
public final class PruneCommand implements Callable<Integer> {
  private static final int EXIT_INCOMPLETE = 1;
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  /** A replica first reads its whole snapshot, to check that it is intact. */
  private static final Duration PRUNE_TIMEOUT = Duration.ofMinutes(1);

  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(names = "--dry-run", description = "Prints the position, and changes nothing.")
  private boolean isDryRun;

  @Override
  public Integer call() {
    FeedAccess access =
        FeedAccess.load(configOption.readConfig(), Principal.OPERATOR, STATUS_TIMEOUT);
    List<FeedQueries.StatusResult> results = queryStatuses(access);
    ReplicaStatus limit = findQuorumSnapshot(results);
    System.out.printf(
        "a quorum has snapshots at or after step %d (block %d)%n",
        limit.snapshotStep(), limit.snapshotBlockIndex());
    if (isDryRun) {
      return 0;
    }
    var prunedIndexes = new ArrayList<Integer>();
    int completeCount = 0;
    try (FeedQueries queries = access.withTimeout(PRUNE_TIMEOUT).openQueries()) {
      for (FeedQueries.StatusResult result : results) {
        if (pruneReplica(queries, result, limit.snapshotBlockIndex())) {
          prunedIndexes.add(result.replicaIndex());
        }
      }
      // Snapshots that were taken meanwhile can have replaced those of the first statuses.
      var allResults = new ArrayList<>(results);
      allResults.addAll(queryStatuses(access));
      long newestSnapshotStep = listSnapshotStatuses(allResults).getFirst().snapshotStep();
      // This closes a segment, which a full disk can do only after the step above.
      for (int index : prunedIndexes) {
        completeCount += extendArchive(queries, index, newestSnapshotStep) ? 1 : 0;
      }
    }
    return completeCount == results.size() ? 0 : EXIT_INCOMPLETE;
  }

  private static List<FeedQueries.StatusResult> queryStatuses(FeedAccess access) {
    try (FeedQueries queries = access.openQueries()) {
      return queries.getStatuses();
    }
  }

  /** Returns the status of the synced replica with the third-newest snapshot. */
  static ReplicaStatus findQuorumSnapshot(List<FeedQueries.StatusResult> results) {
    List<ReplicaStatus> statuses = listSnapshotStatuses(results);
    if (statuses.size() < Limits.QUORUM_SIZE) {
      throw new NovaraException(
          "cannot prune: %d synced replicas report a snapshot, but %d are required; run 'novara snapshot'"
              .formatted(statuses.size(), Limits.QUORUM_SIZE));
    }
    return statuses.get(Limits.QUORUM_SIZE - 1);
  }

  /** Returns the statuses of the synced replicas that have a snapshot, newest snapshot first. */
  private static List<ReplicaStatus> listSnapshotStatuses(List<FeedQueries.StatusResult> results) {
    return results.stream()
        .map(FeedQueries.StatusResult::status)
        .filter(Objects::nonNull)
        .filter(status -> status.state() == ReplicaState.SYNCED)
        .filter(status -> status.snapshotBlockIndex() > 0)
        .sorted(Comparator.comparingLong(ReplicaStatus::snapshotBlockIndex).reversed())
        .toList();
  }

  /** A replacement starts at a peer's snapshot, so each archive must reach the newest of them. */
  private static boolean extendArchive(FeedQueries queries, int replicaIndex, long step) {
    try {
      int segmentCount = queries.copySegmentsToArchive(replicaIndex, step);
      if (segmentCount > 0) {
        System.out.printf(
            "replica%d: archived segments that also stay in the log: %d%n",
            replicaIndex, segmentCount);
      }
      return true;
    } catch (FeedException exception) {
      System.err.printf(
          "novara: the archive of replica%d may lack steps up to %d; repeat the prune once it is healthy: %s%n",
          replicaIndex, step, exception.getMessage());
      return false;
    }
  }

  private static boolean pruneReplica(
      FeedQueries queries, FeedQueries.StatusResult result, long blockIndex) {
    if (result.status() == null) {
      System.err.println("novara: skipped " + result.failure());
      return false;
    }
    try {
      int segmentCount = queries.pruneSegments(result.replicaIndex(), blockIndex);
      System.out.println(
          "replica" + result.replicaIndex() + ": archived segments: " + segmentCount);
      return true;
    } catch (FeedException exception) {
      System.err.println("novara: " + exception.getMessage());
      return false;
    }
  }
}
