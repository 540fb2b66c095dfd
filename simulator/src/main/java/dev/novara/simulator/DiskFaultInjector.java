package dev.novara.simulator;

import dev.novara.simulator.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;

/**
 * Destroys stored data within the fault model. At most two replicas are suspect at a time, and at
 * most one of them can have lost data without knowing it. A run that prunes logs never harms the
 * last replica, so that one copy of the whole history remains for the feed.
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
    List<ReplicaService> others = replicas.stream().filter(other -> other != replica).toList();
    if (isProtected(replica)
        || others.stream().filter(ReplicaService::isSuspect).count() >= MAX_SUSPECT_COUNT
        || (fault != Fault.WIPE_DISK
            && others.stream().anyMatch(ReplicaService::mayBeRolledBack))) {
      return false;
    }
    if (fault == Fault.WIPE_DISK) {
      replica.wipeDisk();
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
    return true;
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
    images.add(new SavedImage(replica, replica.getDisk().copyImage()));
  }
}
