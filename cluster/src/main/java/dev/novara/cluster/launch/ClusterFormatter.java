package dev.novara.cluster.launch;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.storage.FileSystemDisk;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates the keys and replica directories of a new cluster. It never overwrites a file. */
public final class ClusterFormatter {
  private ClusterFormatter() {}

  /** Returns true if this host has neither keys nor replica state of the cluster. */
  public static boolean isNewCluster(ClusterConfig config) {
    return !KeyDirectory.exists(config.keyDirectory())
        && config.replicas().stream().allMatch(replica -> isEmpty(replica.directory()));
  }

  /** Creates the keys and all five replica directories on this host. */
  public static void formatCluster(ClusterConfig config) {
    List<Path> directories =
        config.replicas().stream().map(ClusterConfig.Replica::directory).toList();
    if (directories.stream().distinct().count() < directories.size()) {
      throw new NovaraException(
          "the replicas are on separate hosts: run 'format --keys' once, then 'format --replica INDEX' on each host");
    }
    directories.forEach(ClusterFormatter::checkIsEmpty);
    createKeys(config);
    for (int index = 0; index < directories.size(); index++) {
      formatReplica(config, index);
    }
  }

  public static void createKeys(ClusterConfig config) {
    for (ClusterConfig.Sequencer sequencer : config.sequencers()) {
      // The epochs in an old control file would supersede those of the new cluster.
      if (Files.exists(LaneDirectory.getControlPath(sequencer.laneDirectory()))) {
        throw new NovaraException(
            "lane_directory "
                + sequencer.laneDirectory()
                + " belongs to an existing cluster; a new cluster needs an unused one");
      }
    }
    KeyDirectory.create(
            config.keyDirectory(), config.sequencers().size(), config.venue().laneCount())
        .issueKeys(
            IntStream.range(0, config.venue().firmCount()).mapToObj(Principal::ofFirm).toList(), 0);
  }

  /** Creates one replica directory, under the cluster id in the existing keys. */
  public static void formatReplica(ClusterConfig config, int index) {
    Path directory = config.replicas().get(index).directory();
    checkIsEmpty(directory);
    var identity =
        new ReplicaIdentity(
            KeyDirectory.open(config.keyDirectory()).getClusterId(), index, config.venue());
    ReplicaDirectory.format(new FileSystemDisk(directory), identity);
  }

  public static void checkIsEmpty(Path directory) {
    if (!isEmpty(directory)) {
      throw new NovaraException(
          "replica directory " + directory + " is not empty, and is never overwritten");
    }
  }

  /** The root of a new ext4 file system counts as empty, as does the lock of a failed command. */
  private static boolean isEmpty(Path directory) {
    if (Files.notExists(directory)) {
      return true;
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.allMatch(
          entry -> entry.endsWith("lost+found") || entry.endsWith(FileSystemDisk.LOCK_NAME));
    } catch (IOException exception) {
      throw IoErrors.createException("cannot list " + directory, exception);
    }
  }
}
