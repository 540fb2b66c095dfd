package dev.novara.simulator;

import dev.novara.simulator.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;

/**
 * Destroys stored data within the fault model. At most two replicas are suspect at a time, and both
 * can have lost data without knowing it. A run that prunes logs never harms the last replica, so
 * that one copy of the whole history remains for the feed.
 */
final class DiskFaultInjector {
  private static final int MAX_SUSPECT_COUNT = 2;

  private record SavedImage(ReplicaService replica, SimulatedDisk.Image image) {}

  private final Environment environment;
  private final List<ReplicaService> replicas;
  private final boolean isPruning;
  private final List<SavedImage> images = new ArrayList<>();

  DiskFaultInjector(Cluster cluster, boolean isPruning) {
    this.isPruning = isPruning;
    environment = cluster.environment;
    replicas = cluster.replicas;
    replicas.forEach(this::saveImage);
  }

  void saveRandomImage() {
    saveImage(replicas.get(environment.random().nextInt(replicas.size())));
  }

  boolean tryLoseData(Fault fault, ReplicaService replica) {

    if (!isWithinModel(replica)
        || (fault == Fault.FORMAT_DISK && replica.getHost().hasDiskFault())) {
      return false;
    }
    if (fault == Fault.WIPE_DISK) {
      replica.wipeDisk();
    } else if (fault == Fault.FORMAT_DISK) {
      replica.formatDisk();
    } else if (fault == Fault.FLIP_BIT) {
      if (environment.drawChance(0.5)) {
        replica.kill();
      }
      replica.flipRandomBit();
    } else {
      List<SavedImage> candidates =
          images.stream().filter(saved -> saved.replica == replica).toList();
      replica.restoreImage(candidates.get(environment.random().nextInt(candidates.size())).image);
    }
    rebootAtRandom(replica);
    return true;
  }

  /** A disk from another restore of the same backup can look like a rolled-back one. */
  boolean tryReturnOldDisk(ReplicaService replica, BackupStore backups) {
    List<BackupStore.OldDisk> disks = backups.getOldDisks(replica);
    if (disks.isEmpty()) {
      return false;
    }
    BackupStore.OldDisk disk = disks.get(environment.random().nextInt(disks.size()));
    if (!isWithinModel(replica)) {
      return false;
    }
    replica.returnOldDisk(disk.image(), disk.generation() >= backups.getRestoredGeneration());
    rebootAtRandom(replica);
    return true;
  }

  /** Without its host record, a replica cannot detect that its disk is an old one. */
  private void rebootAtRandom(ReplicaService replica) {
    if (replica.getProcess() == null && environment.drawChance(0.7)) {
      replica.losePower();
    }
  }

  private boolean isWithinModel(ReplicaService replica) {
    List<ReplicaService> others = replicas.stream().filter(other -> other != replica).toList();
    return !isProtected(replica)
        && !replica.hasOldDisk()
        && others.stream().filter(ReplicaService::isSuspect).count() < MAX_SUSPECT_COUNT;
  }

  boolean tryPruneLogs() {
    boolean isPruned = false;
    for (ReplicaService replica : replicas) {
      isPruned |=
          !isProtected(replica) && replica.tryPruneLog(replicas.getLast().getRecordedBlockIndex());
    }
    return isPruned;
  }

  private boolean isProtected(ReplicaService replica) {
    return isPruning && replica == replicas.getLast();
  }

  private void saveImage(ReplicaService replica) {
    if (!replica.hasOldDisk()) {
      images.add(new SavedImage(replica, replica.getDisk().copyImage()));
    }
  }
}
