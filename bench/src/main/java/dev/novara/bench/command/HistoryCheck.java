package dev.novara.bench.command;

import dev.novara.bench.Deadlines;
import dev.novara.bench.history.FeedAudit;
import dev.novara.bench.history.HistoryDigests;
import dev.novara.bench.history.LogAudit;
import dev.novara.bench.history.StoredLogAudit;
import dev.novara.bench.history.Violations;
import dev.novara.client.feed.FeedQueries;
import dev.novara.client.feed.FeedQueries.StatusResult;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.consensus.session.ClusterObserver;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileSystemDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;

/** Runs the replicas' side of the history check, and prunes the logs of a run that is too long. */
final class HistoryCheck implements AutoCloseable {
  private static final long CATCH_UP_TIMEOUT_NANOS = 60_000_000_000L;

  private static final long PRUNE_INTERVAL_NANOS = 1_000_000_000;

  private final RunSetup setup;
  private final FeedQueries queries;
  private final HistoryDigests clientDigests;
  private final HistoryDigests replayDigests;
  private final LogAudit audit;
  private final List<String> notes = new ArrayList<>();
  private CompletableFuture<Void> pruner = CompletableFuture.completedFuture(null);
  private long[] finalSteps = new long[Limits.REPLICA_COUNT];
  private volatile boolean isPruningStopped;

  /** Checks the steps after {@code baseStep}. */
  HistoryCheck(RunSetup setup, long baseStep) {
    this.setup = setup;
    ClusterConfig config = setup.cluster().config();
    queries = ReplicaProbe.createQueries(config);
    clientDigests =
        new HistoryDigests(
            setup.plan().workload().laneCount(), baseStep, setup.resources().expectedStepCount());
    replayDigests =
        new HistoryDigests(
            setup.plan().workload().laneCount(), baseStep, setup.resources().expectedStepCount());
    if (setup.options().via == Via.FIX) {
      replayDigests.limitToFixReports();
    }
    if (setup.cluster().processes() != null || areLogsReadable()) {
      List<Disk> disks =
          config.replicas().stream()
              .<Disk>map(replica -> new FileSystemDisk(replica.directory()))
              .toList();
      audit = new StoredLogAudit(disks, config.venue(), replayDigests);
    } else {
      audit =
          new FeedAudit(
              listener -> ReplicaProbe.createFeedClient(config, listener),
              queries,
              KeyDirectory.open(config.keyDirectory()),
              baseStep,
              replayDigests);
      notes.add(
          "the logs are remote or pruned, so results were compared with a replica's own replay, through its feed, and the logs by their signed hashes");
    }
  }

  HistoryDigests getClientDigests() {
    return clientDigests;
  }

  LogAudit getAudit() {
    return audit;
  }

  List<String> getNotes() {
    return notes;
  }

  void startPruningIfPlanned() {
    if (setup.resources().isPruning() && audit instanceof StoredLogAudit storedAudit) {
      notes.add(
          "the five logs were checked and pruned during the run, which cost CPU time and disk reads");
      pruner =
          CompletableFuture.runAsync(
              () -> auditAndPrune(storedAudit), Thread.ofPlatform().daemon().name("audit")::start);
    }
  }

  /** Waits until every log is repaired and final to {@code lastStep}, and notes any that lags. */
  void waitForReplicas(long lastStep) {
    isPruningStopped = true;
    pruner.join();

    Deadlines.waitUntil(
        () -> {
          ClusterObserver.View view = ReplicaProbe.readView(setup.cluster().config());
          List<StatusResult> results = queries.getStatuses();
          finalSteps = ReplicaProbe.getFinalSteps(results);

          return !ReplicaProbe.isRepairPending(view, results)
              && results.stream()
                  .allMatch(
                      result ->
                          result.status() == null
                              ? !isStarting(result.replicaIndex())
                              : finalSteps[result.replicaIndex()] >= lastStep);
        },
        CATCH_UP_TIMEOUT_NANOS);
    for (int index = 0; index < finalSteps.length; index++) {
      if (finalSteps[index] < lastStep) {
        notes.add(
            "replica"
                + index
                + " did not catch up: its log was checked to step "
                + finalSteps[index]
                + " of "
                + lastStep);
      }
    }
  }

  void auditLogs(Violations violations) {
    audit.finishAudit(finalSteps, violations);
  }

  /** Call it once the recordings were read and the logs were audited. */
  void compareDigests(Violations violations) {
    clientDigests.compareWithReplay(replayDigests, violations);
  }

  @Override
  public void close() {
    isPruningStopped = true;
    pruner.handle((_, _) -> 0).join();
    audit.close();
    queries.close();
  }

  /** Returns whether a replica that does not answer is one that a fault has just restarted. */
  private boolean isStarting(int replicaIndex) {
    LocalCluster cluster = setup.cluster().processes();
    return cluster != null
        && cluster.findProcessId(new Member(Role.REPLICA, replicaIndex)).isPresent();
  }

  private boolean areLogsReadable() {
    Set<String> localNames = ProcessProbe.readCounters(setup.cluster().config()).keySet();
    return IntStream.range(0, Limits.REPLICA_COUNT)
            .allMatch(index -> localNames.contains("replica" + index))
        && queries.getStatuses().stream()
            .map(StatusResult::status)
            .filter(Objects::nonNull)
            .anyMatch(status -> status.firstBlockIndex() <= 1);
  }

  private void auditAndPrune(StoredLogAudit storedAudit) {
    List<ReplicaPruner> pruners =
        IntStream.range(0, Limits.REPLICA_COUNT)
            .mapToObj(index -> new ReplicaPruner(setup.cluster().config(), index, setup.progress()))
            .toList();
    try {
      while (!isPruningStopped) {
        long deadlineNanos = System.nanoTime() + PRUNE_INTERVAL_NANOS;
        List<StatusResult> results = queries.getStatuses();
        storedAudit.advanceAudit(ReplicaProbe.getFinalSteps(results));
        long quorumBlock = findQuorumSnapshotBlock(results);
        for (StatusResult result : results) {
          if (result.status() != null) {
            long auditedBlock = storedAudit.getAuditedBlockIndex(result.replicaIndex());
            pruners.get(result.replicaIndex()).startPrune(Math.min(quorumBlock, auditedBlock));
          }
        }
        Deadlines.sleepUntil(deadlineNanos);
      }
    } finally {
      CloseHelper.closeAll(pruners);
    }
  }

  /** Returns the last block that the snapshots of a quorum cover. */
  private static long findQuorumSnapshotBlock(List<StatusResult> results) {
    long[] snapshotBlocks =
        results.stream()
            .map(StatusResult::status)
            .mapToLong(status -> status == null ? 0 : status.snapshotBlockIndex())
            .sorted()
            .toArray();
    return snapshotBlocks[Limits.REPLICA_COUNT - Limits.QUORUM_SIZE];
  }
}
