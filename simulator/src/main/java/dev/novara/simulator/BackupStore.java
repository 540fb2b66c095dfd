package dev.novara.simulator;

import dev.novara.protocol.Incarnations;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.replica.storage.archive.ReplicaBackup;
import dev.novara.simulator.Violation.Kind;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What outlives a simulated cluster: one backup, and images of the replicas' disks. */
final class BackupStore {
  /** {@code generation} is that of the replica's promise. */
  record OldDisk(int replicaIndex, int generation, SimulatedDisk.Image image) {}

  private static final double BACKUP_PROBABILITY = 0.3;

  private final List<OldDisk> oldDisks = new ArrayList<>();
  private final List<OldDisk> currentDisks = new ArrayList<>();
  private @Nullable SimulatedDisk backup;

  /** The final log of the cluster that was backed up, or null while that cluster runs. */
  private @Nullable List<BlockHeader> finalBlocks;

  private int restoredGeneration;

  boolean hasBackup() {
    return backup != null;
  }

  int getRestoredGeneration() {
    return restoredGeneration;
  }

  /** Returns the images of one replica from the earlier clusters. */
  List<OldDisk> getOldDisks(ReplicaService replica) {
    return oldDisks.stream()
        .filter(disk -> disk.replicaIndex == replica.getHost().getIndex())
        .toList();
  }

  /** Saves an image of a random replica. The first cluster may also back that replica up. */
  void sampleReplica(Cluster cluster) {
    Environment environment = cluster.environment;
    ReplicaService replica =
        cluster.replicas.get(environment.random().nextInt(cluster.replicas.size()));
    saveImage(replica);
    if (finalBlocks == null && (backup == null || environment.drawChance(BACKUP_PROBABILITY))) {
      tryCreateBackup(replica);
    }
  }

  /** The feed's subscriber needs every step, so a pruned log is not backed up. */
  void tryCreateBackup(ReplicaService replica) {
    if (!replica.isReady()
        || replica.isSuspect()
        || replica.getHost().hasDiskFault()
        || replica.getLog().getFirstBlockIndex() > 1) {
      return;
    }
    var source = new SimulatedDisk(0);
    source.restoreImage(replica.getDisk().copyImage());
    var copy = new SimulatedDisk(0);
    try {
      // As for a running replica that has reported no block, so the files decide what is final.
      ReplicaBackup.createBackup(
          source, copy, new ReplicaBackup.Finality(0, 0, OptionalLong.of(Long.MAX_VALUE)));
      backup = copy;
    } catch (NovaraException exception) {
      if (!String.valueOf(exception.getMessage()).endsWith("has not caught up")) {
        throw exception;
      }
    }
  }

  /** Makes the disks of a drained cluster old ones. */
  void retireCluster(Cluster cluster) {
    cluster.replicas.forEach(this::saveImage);
    oldDisks.addAll(currentDisks);
    currentDisks.clear();
    if (finalBlocks == null) {
      finalBlocks = cluster.finalLog.getBlocks();
    }
  }

  /** Restores every replica of a cluster that has not run, and gives it the inherited steps. */
  void restoreCluster(Cluster cluster) {
    SimulatedDisk source = Objects.requireNonNull(backup);
    List<BlockHeader> blocks = Objects.requireNonNull(finalBlocks);
    long blockCount = 0;
    for (ReplicaService replica : cluster.replicas) {
      blockCount = replica.restoreBackup(source).finalBlockIndex();
    }
    if (blockCount > blocks.size()) {
      throw new Violation(
          Kind.FINAL_CHANGED,
          "the restore keeps %d blocks, but only %d were final"
              .formatted(blockCount, blocks.size()));
    }
    cluster.environment.trace("the backup is restored up to block " + blockCount);
    cluster.environment.coverage().increment(Coverage.Event.RESTORES);
    List<BlockHeader> inherited = blocks.subList(0, (int) blockCount);
    restoredGeneration =
        1 + (inherited.isEmpty() ? 0 : Incarnations.getGeneration(inherited.getLast().getEpoch()));
    cluster.finalLog.inheritBlocks(inherited);
    cluster.feedObserver.skipInheritedSteps(cluster.finalLog);
    cluster.clients.forEach(client -> client.skipUsedOrderIds(cluster.finalLog));
  }

  private void saveImage(ReplicaService replica) {
    if (replica.isReady()) {
      currentDisks.add(
          new OldDisk(
              replica.getHost().getIndex(),
              Incarnations.getGeneration(replica.getPromisedEpoch()),
              replica.getDisk().copyImage()));
    }
  }
}
