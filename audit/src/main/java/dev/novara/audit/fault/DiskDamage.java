package dev.novara.audit.fault;

import dev.novara.audit.check.ClusterCheck;
import dev.novara.protocol.feed.ReplicaState;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/**
 * Damages the directories of stopped replicas within the fault model: until they have caught up, at
 * most one replica is empty and at most one is rolled back. A flipped bit, or a copy from before
 * the first election, can amount to either.
 */
final class DiskDamage {
  static final List<FaultKind> KINDS =
      List.of(FaultKind.WIPE, FaultKind.ROLLBACK, FaultKind.CORRUPT);

  private final AuditCluster cluster;
  private final ClusterCheck check;
  private final Map<ManagedProcess, FaultKind> damageByReplica = new HashMap<>();
  private final Set<ManagedProcess> replicasWithInitialCopy = new HashSet<>();
  private final int firstDamagedIndex;

  /** The replicas before {@code firstDamagedIndex} keep their files. */
  DiskDamage(AuditCluster cluster, ClusterCheck check, int firstDamagedIndex) throws IOException {
    this.cluster = cluster;
    this.check = check;
    this.firstDamagedIndex = firstDamagedIndex;
    saveInitialCopies();
  }

  /** Keeps the formatted or restored directories as the first old copies. */
  void saveInitialCopies() throws IOException {
    damageByReplica.clear();
    for (ManagedProcess replica : cluster.replicas) {
      saveOldCopy(replica);
    }
    replicasWithInitialCopy.addAll(cluster.replicas);
  }

  /** Returns the replicas whose files are never damaged. */
  List<ManagedProcess> getSparedReplicas() {
    return cluster.replicas.subList(0, firstDamagedIndex);
  }

  boolean isPermitted(FaultKind requestedKind, ManagedProcess replica) {
    FaultKind kind = getEffect(requestedKind, replica);
    check
        .getStatuses()
        .forEach(
            (index, status) -> {
              if (status.state() == ReplicaState.SYNCED) {
                damageByReplica.remove(cluster.replicas.get(index));
              }
            });
    return !isDamaged(replica)
        && cluster.replicas.indexOf(replica) >= firstDamagedIndex
        && damageByReplica.values().stream()
            .allMatch(
                other -> other != kind && other != FaultKind.CORRUPT && kind != FaultKind.CORRUPT);
  }

  private FaultKind getEffect(FaultKind kind, ManagedProcess replica) {
    return kind == FaultKind.ROLLBACK && replicasWithInitialCopy.contains(replica)
        ? FaultKind.CORRUPT
        : kind;
  }

  private boolean isDamaged(ManagedProcess replica) {
    return damageByReplica.containsKey(replica);
  }

  void saveOldCopy(ManagedProcess replica) throws IOException {
    if (!isDamaged(replica)) {
      replaceDirectory(cluster.getReplicaDirectory(replica), getOldCopy(replica));
      replicasWithInitialCopy.remove(replica);
    }
  }

  /** Leaves an empty copy, because the saved one may be of another incarnation. */
  void discardOldCopy(ManagedProcess replica) throws IOException {
    IoUtil.delete(getOldCopy(replica).toFile(), false);
    Files.createDirectory(getOldCopy(replica));
    replicasWithInitialCopy.add(replica);
  }

  /** Applies WIPE, ROLLBACK or CORRUPT, and returns a description. */
  String damage(FaultKind kind, ManagedProcess replica, RandomGenerator random) throws IOException {
    damageByReplica.put(replica, getEffect(kind, replica));
    Path directory = cluster.getReplicaDirectory(replica);
    switch (kind) {
      case WIPE -> {
        IoUtil.delete(directory.toFile(), false);
        Files.createDirectory(directory);
      }
      case ROLLBACK -> replaceDirectory(getOldCopy(replica), directory);
      default -> {
        return replica.getName() + " " + flipBit(directory, random);
      }
    }
    return replica.getName();
  }

  private Path getOldCopy(ManagedProcess replica) {
    return cluster.getReplicaDirectory(replica).resolveSibling(replica.getName() + "-old");
  }

  private static String flipBit(Path directory, RandomGenerator random) throws IOException {
    List<Path> files =
        listTree(directory).stream()
            .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
            .toList();
    Path file = files.get(random.nextInt(files.size()));
    byte[] bytes = Files.readAllBytes(file);
    // A segment is preallocated, so most of it can be zeros that hold no block.
    int usedLength = bytes.length;
    while (usedLength > 1 && bytes[usedLength - 1] == 0) {
      usedLength--;
    }
    int offset = random.nextInt(usedLength);
    try (var output = new RandomAccessFile(file.toFile(), "rw")) {
      output.seek(offset);
      output.write(bytes[offset] ^ (1 << random.nextInt(8)));
    }
    return directory.relativize(file) + " at offset " + offset + " of " + usedLength;
  }

  static void replaceDirectory(Path source, Path destination) throws IOException {
    IoUtil.delete(destination.toFile(), false);
    for (Path path : listTree(source)) {
      Files.copy(path, destination.resolve(source.relativize(path)));
    }
  }

  private static List<Path> listTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted().toList();
    }
  }
}
