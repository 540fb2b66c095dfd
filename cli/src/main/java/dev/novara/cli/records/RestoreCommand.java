package dev.novara.cli.records;

import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.ConfigOption;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.archive.ReplicaBackup;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileSystemDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Creates replica directories from a backup of any one replica. It never overwrites.",
      "Restore all five before you start any. Every step after the backup is lost.",
      "To replace one replica, do not restore: start it on an empty directory."
    })
public final class RestoreCommand implements Runnable {
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  @Mixin private ConfigOption configOption = new ConfigOption();

  @Parameters(paramLabel = "BACKUP", description = "A directory that 'novara backup' wrote.")
  private Path backupDirectory = Path.of("");

  @Option(
      names = "--replica",
      paramLabel = "INDEX",
      description = "Creates this replica's directory. Default: all five, on this host.")
  private List<Integer> replicaIndexes = new ArrayList<>();

  @Option(
      names = "--keep-through-step",
      paramLabel = "STEP",
      description =
          "The last step to keep, if the files do not show whether their last steps became final."
              + " Use the same on each host.")
  private @Nullable Long keptStep;

  @Override
  public void run() {
    ClusterConfig config = configOption.readConfig();
    Disk backup = ReplicaDirectoryParameter.openDisk(backupDirectory);
    List<Integer> indexes =
        replicaIndexes.isEmpty()
            ? IntStream.range(0, Limits.REPLICA_COUNT).boxed().toList()
            : replicaIndexes;
    indexes.forEach(index -> Members.getMember(config, Role.REPLICA, index));
    checkDirectories(config, indexes);
    FeedAccess access =
        FeedAccess.load(config, Principal.ofReplica(indexes.getFirst()), PEER_TIMEOUT);
    indexes.forEach(access.keys()::checkRootIsOwner);
    checkNoReplicaRuns(access);
    checkNoLaneDirectoryExists(config);
    var targets = new ArrayList<ReplicaBackup.Target>();
    for (int index : indexes) {
      targets.add(
          new ReplicaBackup.Target(
              new FileSystemDisk(config.replicas().get(index).directory()),
              new ReplicaIdentity(access.keys().getClusterId(), index, config.venue())));
    }
    ReplicaBackup.Contents contents =
        ReplicaBackup.restoreBackup(
            backup,
            targets,
            keptStep == null ? OptionalLong.empty() : OptionalLong.of(keptStep),
            StorageSettings.DEFAULT,
            SystemNanoClock.INSTANCE);
    for (int index : indexes) {
      System.out.printf(
          "Restored %s up to step %d.%n",
          config.replicas().get(index).directory(), contents.finalStep());
    }
    if (contents.lastStep() > contents.finalStep()) {
      System.out.printf(
          "Steps %d to %d are omitted%s. 'novara export %s --from %d' prints them.%n",
          contents.finalStep() + 1,
          contents.lastStep(),
          keptStep == null ? ": they were not final when the backup began" : "",
          backupDirectory,
          contents.finalStep() + 1);
    }
    clearKeyConfirmation(config.keyDirectory(), ReplicaBackup.readRestoredGeneration(backup));
    System.out.println(
        "Run `novara key confirm` once the cluster serves; until then, firms get no feed.");
  }

  /** An election can adopt the first epoch of an earlier restore, and so its incarnation id. */
  private static void clearKeyConfirmation(Path keyDirectory, int generation) {
    KeyDirectory keys = KeyDirectory.open(keyDirectory);
    if (Incarnations.getGenerationOfId(keys.getRevocations().confirmedIncarnation())
        != generation) {
      return;
    }
    try {
      keys.checkOwnership();
      keys.clearConfirmation();
    } catch (NovaraException exception) {
      throw new NovaraException(
          "before you start a replica, delete an earlier restore's line confirmed_incarnation from %s: %s"
              .formatted(
                  keyDirectory.resolve(KeyDirectory.PUBLIC_FILE_NAME), exception.getMessage()),
          exception);
    }
  }

  private static void checkDirectories(ClusterConfig config, List<Integer> indexes) {
    List<Path> directories =
        indexes.stream().map(index -> config.replicas().get(index).directory()).toList();
    if (directories.stream().distinct().count() < directories.size()) {
      throw new NovaraException(
          "the replicas are on separate hosts: run 'restore --replica INDEX' on each");
    }
    for (Path directory : directories) {
      if (!Files.isDirectory(directory)
          || !ReplicaBackup.hasRestoreResidue(new FileSystemDisk(directory))) {
        ClusterFormatter.checkIsEmpty(directory);
      }
    }
  }

  private static void checkNoLaneDirectoryExists(ClusterConfig config) {
    for (ClusterConfig.Sequencer sequencer : config.sequencers()) {
      if (Files.exists(LaneDirectory.getControlPath(sequencer.laneDirectory()))) {
        throw new NovaraException(
            "lane_directory %s holds epochs of the lost history: stop the sequencers and guards, and delete it"
                .formatted(sequencer.laneDirectory()));
      }
    }
  }

  /** A running replica would be of the previous incarnation. */
  private static void checkNoReplicaRuns(FeedAccess access) {
    try (FeedQueries queries = access.openQueries()) {
      for (FeedQueries.StatusResult result : queries.getStatuses()) {
        if (result.status() != null) {
          throw new NovaraException(
              "cannot restore while replica%d runs; to replace one replica, start it on an empty directory instead"
                  .formatted(result.replicaIndex()));
        }
      }
    }
  }
}
