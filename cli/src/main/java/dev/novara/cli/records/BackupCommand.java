package dev.novara.cli.records;

import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.ConfigOption;
import dev.novara.cluster.config.Members;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.ReplicaQuorum;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.feed.StatusReply;
import dev.novara.protocol.net.MemberEntry;
import dev.novara.protocol.net.MemberList;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.storage.archive.DamagedFilesException;
import dev.novara.replica.storage.archive.ReplicaBackup;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.FileSystemDisk;
import dev.novara.replica.storage.disk.ForwardingDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = {
      "Copies a replica's log and snapshots, and verifies the copy. It never overwrites.",
      "It asks the running replicas, with this replica's key, and refuses if the copy could lack a final step.",
      "For a stopped cluster, all five replicas must be on this host, and four directories intact.",
      "The archive, the keys and the cluster file are not copied."
    })
public final class BackupCommand implements Runnable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  @Mixin private ConfigOption configOption = new ConfigOption();
  @Mixin private ReplicaDirectoryParameter directory = new ReplicaDirectoryParameter();

  @Option(
      names = {"-o", "--output"},
      paramLabel = "DIRECTORY",
      required = true,
      description = "The directory of the backup, which is created.")
  private Path outputDirectory = Path.of("");

  @Override
  public void run() {
    FileSystemDisk replica = directory.openDisk();
    ReplicaBackup.Origin origin = ReplicaBackup.readOrigin(replica);
    int replicaIndex = origin.identity().replicaIndex();
    ClusterConfig config = configOption.readConfig();
    FeedAccess access = FeedAccess.load(config, Principal.ofReplica(replicaIndex), STATUS_TIMEOUT);
    try {
      copyReplica(replica, queryFinality(replica, origin, config, access));
    } catch (DamagedFilesException exception) {
      throw replica.isLocked() ? requestRepair(access, replicaIndex, exception) : exception;
    }
  }

  /** A running replica reads a file only when it needs it, so it may not know of the damage. */
  private static NovaraException requestRepair(
      FeedAccess access, int replicaIndex, DamagedFilesException damage) {
    String advice =
        "replica%d now verifies and repairs its files, so repeat the backup later"
            .formatted(replicaIndex);
    try (FeedQueries queries = access.openQueries()) {
      queries.requestSnapshot(replicaIndex, 0);
    } catch (FeedException exception) {
      advice = "cannot tell the replica: " + exception.getMessage();
    }
    return new NovaraException(damage.getMessage() + "; " + advice, damage);
  }

  private void copyReplica(FileSystemDisk replica, ReplicaBackup.Finality finality) {
    long sizeBytes = measureBytes(replica);
    // The backup reads each byte to copy it, and then to verify the copy.
    var progress =
        ProgressReporter.start(
            "copying and verifying " + (sizeBytes >> 20) + " MiB", 2 * sizeBytes);
    ReplicaBackup.Contents contents =
        ReplicaBackup.createBackup(
            countReads(replica, progress),
            countReads(FileSystemDisk.openBackupTarget(outputDirectory), progress),
            finality);
    System.out.println(
        "Copied the log up to step " + contents.finalStep() + " to " + outputDirectory + ".");
  }

  /** A file that the running replica has deleted meanwhile has the length 0. */
  private static long measureBytes(Disk disk) {
    return FileNames.listStateFiles(disk).stream()
        .mapToLong(name -> Path.of(disk.getLocation(), name).toFile().length())
        .sum();
  }

  private static Disk countReads(Disk disk, ProgressReporter progress) {
    return new ForwardingDisk(disk) {
      @Override
      protected void afterRead(int byteCount) {
        progress.addProgress(byteCount);
      }
    };
  }

  private ReplicaBackup.Finality queryFinality(
      FileSystemDisk replica,
      ReplicaBackup.Origin origin,
      ClusterConfig config,
      FeedAccess access) {
    if (access.keys().getClusterId() != origin.identity().clusterId()) {
      throw new NovaraException(
          "%s belongs to another cluster than the keys of %s"
              .formatted(replica.getLocation(), configOption.getFile()));
    }
    var evaluator = new BackupFinality(origin);
    try (FeedQueries queries = access.openQueries()) {
      if (!replica.isLocked()) {
        ReplicaQuorum quorum = queries.getQuorum();
        MemberList members = access.keys().readMembers();
        for (int index = 0; index < config.replicas().size(); index++) {
          ClusterConfig.Replica peer = config.replicas().get(index);
          if (!quorum.hasReply(index)
              && isLocal(peer, members.getEntry(Principal.ofReplica(index)))) {
            ReplicaStatus status =
                evaluator.readStoredStatus(new FileSystemDisk(peer.directory()), index);
            quorum.putReply(index, new StatusReply(List.of(), status));
          }
        }
        return evaluator.evaluateStopped(quorum.getCountedStatuses());
      }
      // An idle replica learns of finality from a heartbeat.
      long deadlineNanos =
          System.nanoTime() + CATCH_UP_TIMEOUT.toNanos() + config.electionTimeoutNanos();
      do {
        ReplicaBackup.Finality finality =
            evaluator.evaluateRunning(queries.getQuorum().getCountedStatuses());
        if (finality != null) {
          return finality;
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      } while (System.nanoTime() - deadlineNanos < 0);
    }
    throw new NovaraException("cannot back up: " + evaluator.getFailure());
  }

  /** The cluster file can still name the host and directory from which a replica has moved. */
  static boolean isLocal(ClusterConfig.Replica replica, MemberEntry entry) {
    return Members.isLocalHost(replica.host())
        && (entry.addresses().isEmpty() || Members.isLocalHost(entry.addresses().getLast().host()));
  }
}
