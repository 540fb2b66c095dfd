package dev.novara.cluster.launch;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.runtime.PrivateDirectories;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Creates the keys and replica directories of a new cluster. It overwrites only what a killed call
 * has left, which a marker in the key directory shows.
 */
public final class ClusterFormatter {
  private static final String MARKER_NAME = "format.partial";
  private static final Pattern KEY_FILE_NAME =
      Pattern.compile("(operator|(replica|sequencer|gateway|lane|firm)[0-9]+)\\.key");

  /** The root of a new ext4 file system has the first, and a failed command leaves the others. */
  private static final Set<String> IGNORED_NAMES =
      Set.of("lost+found", FileSystemDisk.LOCK_NAME, "metadata.partial");

  private ClusterFormatter() {}

  /** Returns true if this host has no replica state of the cluster, and no complete keys. */
  public static boolean isNewCluster(ClusterConfig config) {
    return (isInterrupted(config) || !KeyDirectory.exists(config.keyDirectory()))
        && IntStream.range(0, config.replicas().size()).allMatch(index -> isUnused(config, index));
  }

  /** Creates the keys and all five replica directories on this host. */
  public static void formatCluster(ClusterConfig config) {
    List<Path> directories =
        config.replicas().stream().map(ClusterConfig.Replica::directory).toList();
    if (directories.stream().distinct().count() < directories.size()) {
      throw new NovaraException(
          "the replicas are on separate hosts: run 'format --keys' once, then 'format --replica INDEX' on each host");
    }
    for (int index = 0; index < directories.size(); index++) {
      if (!isInterrupted(config) || !isUnused(config, index)) {
        checkIsEmpty(directories.get(index));
      }
    }
    createKeysAndRun(
        config,
        () ->
            IntStream.range(0, directories.size()).forEach(index -> formatReplica(config, index)));
  }

  public static void createKeys(ClusterConfig config) {
    createKeysAndRun(config, () -> {});
  }

  private static void createKeysAndRun(ClusterConfig config, Runnable completion) {
    for (ClusterConfig.Sequencer sequencer : config.sequencers()) {
      // The epochs in an old control file would supersede those of the new cluster.
      if (Files.exists(LaneDirectory.getControlPath(sequencer.laneDirectory()))) {
        throw new NovaraException(
            "lane_directory "
                + sequencer.laneDirectory()
                + " belongs to an existing cluster; a new cluster needs an unused one");
      }
    }
    Path directory = config.keyDirectory();
    try {
      if (!isInterrupted(config)) {
        createMarker(directory);
      }
      if (!KeyDirectory.exists(directory)) {
        for (Path file : listKeyFiles(directory)) {
          Files.delete(file);
        }
        KeyDirectory.create(directory, config.sequencers().size(), config.venue().laneCount());
      }
      KeyDirectory keys = KeyDirectory.open(directory);
      if (!config.gateways().isEmpty()) {
        keys.addGatewayKeys(config.gateways().size());
      }
      keys.issueKeys(
          IntStream.range(0, config.venue().firmCount())
              .mapToObj(Principal::ofFirm)
              .filter(firm -> !Files.isRegularFile(keys.getKeyPath(firm)))
              .toList(),
          0);
      completion.run();
      Files.delete(directory.resolve(MARKER_NAME));
      new FileSystemDisk(directory).syncDirectory();
    } catch (IOException exception) {
      throw IoErrors.createException("cannot create keys in " + directory, exception);
    }
  }

  private static void createMarker(Path directory) throws IOException {
    Files.createDirectories(directory.toAbsolutePath().resolve("..").normalize());
    PrivateDirectories.createDirectories(directory);
    if (KeyDirectory.exists(directory) || !listKeyFiles(directory).isEmpty()) {
      throw new NovaraException("key directory " + directory + " already holds a cluster's keys");
    }
    Files.createFile(directory.resolve(MARKER_NAME));
    new FileSystemDisk(directory).syncDirectory();
  }

  private static List<Path> listKeyFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> KEY_FILE_NAME.matcher(directory.relativize(file).toString()).matches())
          .toList();
    }
  }

  private static boolean isInterrupted(ClusterConfig config) {
    return Files.exists(config.keyDirectory().resolve(MARKER_NAME));
  }

  /**
   * Creates one replica directory under the cluster id in the existing keys, unless that is done.
   */
  public static void formatReplica(ClusterConfig config, int index) {
    checkIsUnused(config, index);
    KeyDirectory.open(config.keyDirectory()).checkRootIsOwner(index);
    Path directory = config.replicas().get(index).directory();
    var disk = new FileSystemDisk(directory);
    if (isEmpty(directory)) {
      ReplicaDirectory.format(disk, readIdentity(config, index));
    }
    disk.syncDirectory();
  }

  /** Refuses a replica directory unless it is empty, or as {@link #formatReplica} has left it. */
  public static void checkIsUnused(ClusterConfig config, int index) {
    if (!isUnused(config, index)) {
      checkIsEmpty(config.replicas().get(index).directory());
    }
  }

  private static boolean isUnused(ClusterConfig config, int index) {
    Path directory = config.replicas().get(index).directory();
    return isEmpty(directory)
        || (KeyDirectory.exists(config.keyDirectory())
            && ReplicaDirectory.isNewlyFormatted(
                new FileSystemDisk(directory), readIdentity(config, index)));
  }

  private static ReplicaIdentity readIdentity(ClusterConfig config, int index) {
    return new ReplicaIdentity(
        KeyDirectory.open(config.keyDirectory()).getClusterId(), index, config.venue());
  }

  public static void checkIsEmpty(Path directory) {
    if (!isEmpty(directory)) {
      throw new NovaraException(
          "replica directory " + directory + " is not empty, and is never overwritten");
    }
  }

  private static boolean isEmpty(Path directory) {
    if (Files.notExists(directory)) {
      return true;
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.allMatch(entry -> IGNORED_NAMES.stream().anyMatch(entry::endsWith));
    } catch (IOException exception) {
      throw IoErrors.createException("cannot list " + directory, exception);
    }
  }
}
