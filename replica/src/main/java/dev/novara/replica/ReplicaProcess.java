package dev.novara.replica;

import dev.novara.consensus.AsyncEventLog;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.warmup.ElectionWarmUp;
import dev.novara.platform.file.BlockDevices;
import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.IdleSpinners;
import dev.novara.platform.thread.RealTimePriority;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.MemberListCopy;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import dev.novara.protocol.runtime.IdleMode;
import dev.novara.protocol.runtime.KernelBootId;
import dev.novara.protocol.runtime.PrivateDirectories;
import dev.novara.protocol.runtime.ResourceStack;
import dev.novara.replica.feed.ApplierWarmUp;
import dev.novara.replica.feed.FeedAgents;
import dev.novara.replica.feed.LongOrderWarmUp;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.UnaryOperator;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemEpochMicroClock;
import org.agrona.concurrent.SystemNanoClock;

/** A running replica, with its directory, ports and threads. */
public final class ReplicaProcess implements AutoCloseable {
  /**
   * Spinners spare the wake-up of a halted virtual CPU, and with them late notices fell most. They
   * are off because the round applied a third to a half less beside them on one host. Turn them on
   * for replicas on virtual machines of their own. See journal/real-time-replicas.md.
   */
  private static final boolean HAS_SPINNERS = Boolean.getBoolean("novara.replica.spinners");

  /** In 10 ms, which is 1M steps/s. */
  private static final long BURST_STEP_COUNT = 10_000;

  private final ResourceStack resources = new ResourceStack();

  private ReplicaProcess() {}

  /**
   * Recovers the directory of replica {@code index}, and starts to serve.
   *
   * @param lastLostStep the last of the skipped steps that the operator gives up, or 0
   */
  public static ReplicaProcess start(
      ClusterConfig config,
      int index,
      long lastLostStep,
      UnaryOperator<Network> networkDecorator,
      UnaryOperator<Disk> diskDecorator) {
    var process = new ReplicaProcess();
    process.resources.closeOnFailure(
        () -> process.open(config, index, lastLostStep, networkDecorator, diskDecorator));
    return process;
  }

  private void open(
      ClusterConfig config,
      int index,
      long lastLostStep,
      UnaryOperator<Network> networkDecorator,
      UnaryOperator<Disk> diskDecorator) {
    NanoClock clock = SystemNanoClock.INSTANCE;
    KeyDirectory keys = KeyDirectory.open(config.keyDirectory());
    Path path = config.replicas().get(index).directory();
    var memberListCopy = new MemberListCopy(config.keyDirectory(), path);
    memberListCopy.restoreList();
    Credentials credentials = keys.loadCredentials(Principal.ofReplica(index));
    credentials.setReplacementHandler(
        cause -> AgentThreads.haltProcess(Thread.currentThread(), cause));
    var identity = new ReplicaIdentity(keys.getClusterId(), index, config.venue());
    if (Files.notExists(path)) {
      keys.checkRootIsOwner(index);
    }
    var fileSystemDisk = new FileSystemDisk(path);
    Disk disk = diskDecorator.apply(fileSystemDisk);
    StorageSettings settings = selectStorageSettings(config.replicas().get(index));
    ReplicaDirectory directory =
        resources.add(ReplicaDirectory.open(disk, identity, settings, clock));
    if (lastLostStep != 0) {
      directory.acceptLostSteps(lastLostStep);
    }
    fileSystemDisk.createSpareArchive();
    memberListCopy.followList(credentials);
    if (config.idleMode() == IdleMode.SPIN) {
      directory.enableZeroedFiles(path.toFile()::getUsableSpace, BURST_STEP_COUNT);
    }
    // A hung archive must not delay the start.
    Thread.ofPlatform().name("archive-mode").daemon().start(() -> protectArchive(path));
    Counters counters = Counters.create(config.getCountersPath("replica" + index));
    AsyncEventLog eventLog = resources.add(new AsyncEventLog(ReplicaProcess.class));
    Network network =
        resources.add(networkDecorator.apply(new TcpNetwork(credentials, TcpSettings.REPLICATION)));
    ReplicaNode node =
        resources.add(
            new ReplicaNode(
                ConsensusSettings.from(config),
                index,
                new SecureRandom().nextLong(),
                clock,
                new SystemEpochMicroClock(),
                network,
                directory,
                HostRecordFile.open(
                    config.countersDirectory().resolve("replica" + index + ".host-record"),
                    KernelBootId.read(),
                    keys.getClusterId()),
                counters,
                eventLog));
    FeedAgents feed =
        resources.add(
            FeedAgents.create(
                config, credentials, directory, node.getVoterView(), counters, networkDecorator));
    node.setApplier(feed.getApplier());
    node.enableBackfill(
        ConsensusSettings.from(config).getMaxReplaySteps(),
        () -> networkDecorator.apply(new TcpNetwork(credentials, TcpSettings.BACKFILL)));
    AgentThreads threads = resources.add(new AgentThreads());
    node.startThreads(threads, enableRealTime(config, index, counters));
    feed.startThreads(threads);
    // The name gives it a low priority.
    Thread.ofPlatform().name("applier-warm-up").daemon().start(() -> warmUp(config));
    counters.markReady();
  }

  /** Returns whether the voter and flush threads get real-time priority. */
  private boolean enableRealTime(ClusterConfig config, int index, Counters counters) {
    if (config.idleMode() != IdleMode.SPIN) {
      return false;
    }
    boolean isPermitted = RealTimePriority.isPermitted();
    counters.getCounter("real_time").set(isPermitted ? 1 : 0);
    if (!isPermitted) {
      System.getLogger(ReplicaProcess.class.getName())
          .log(
              Level.WARNING,
              "real-time priority is not permitted, so more finality notices are late: raise RLIMIT_RTPRIO to 2");
    } else if (HAS_SPINNERS) {
      // Without the priority, spinners would only compete with the voter and flush threads.
      resources.add(new IdleSpinners(selectSpinnerCpus(config.replicas(), index)));
    }
    return isPermitted;
  }

  /** Divides each configured CPU among the replicas that share it, so that it has one spinner. */
  static List<Integer> selectSpinnerCpus(List<ClusterConfig.Replica> replicas, int index) {
    ClusterConfig.Replica own = replicas.get(index);
    return own.cpus().stream()
        .filter(
            cpu -> {
              List<ClusterConfig.Replica> users =
                  replicas.stream()
                      .filter(
                          other -> other.host().equals(own.host()) && other.cpus().contains(cpu))
                      .toList();
              return users.get(cpu % users.size()).equals(own);
            })
        .toList();
  }

  private static StorageSettings selectStorageSettings(ClusterConfig.Replica replica) {
    long deviceUnitBytes = BlockDevices.readWriteUnitBytes(replica.directory());
    StorageSettings settings =
        StorageSettings.DEFAULT.raiseWriteUnit(Math.max(deviceUnitBytes, replica.writeUnitBytes()));
    if (!settings.equals(StorageSettings.DEFAULT)) {
      System.getLogger(ReplicaProcess.class.getName())
          .log(
              deviceUnitBytes > settings.writeUnitBytes() ? Level.WARNING : Level.INFO,
              "the log uses a write unit of %d bytes, and its device reports %d"
                  .formatted(settings.writeUnitBytes(), deviceUnitBytes));
    }
    return settings;
  }

  /** Covers files that are already archived. Each archival repeats it, and fails if it cannot. */
  private static void protectArchive(Path replicaDirectory) {
    Path archive = replicaDirectory.resolve(FileSystemDisk.ARCHIVE_NAME);
    try {
      if (Files.isDirectory(archive)) {
        PrivateDirectories.removeOthersPermissions(archive);
        new FileSystemDisk(replicaDirectory).markExternalArchive();
      }
    } catch (IOException | NovaraException exception) {
      System.getLogger(ReplicaProcess.class.getName())
          .log(Level.WARNING, "cannot protect the archive: " + exception.getMessage());
    }
  }

  private static void warmUp(ClusterConfig config) {
    if (config.idleMode() == IdleMode.SPIN) {
      ElectionWarmUp.run();
      ApplierWarmUp.run();
    }
    if (!config.gateways().isEmpty()) {
      LongOrderWarmUp.run();
    }
  }

  /** Stops the threads, flushes the log and releases the directory. */
  @Override
  public void close() {
    resources.close();
  }
}
