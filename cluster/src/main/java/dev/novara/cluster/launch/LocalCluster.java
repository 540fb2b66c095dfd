package dev.novara.cluster.launch;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.ClusterFileWriter;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.PrivateDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** A cluster of real processes on this host. None of them outlives the launching process. */
public final class LocalCluster implements AutoCloseable {
  public static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  /**
   * Only ends a process that hangs. A stop takes as long as a handover and a running long order.
   */
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);

  /** A sequencer gives up its handover after this many election timeouts. */
  private static final int HANDOVER_TIMEOUTS = 20;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final ProcessSupervisor supervisor;
  private final Path configFile;
  private final ClusterConfig config;
  private final List<Member> members;
  private final Path logDirectory;
  private final ServerCommands serverCommands;
  private final List<Integer> allowedCpus = CpuAffinity.getAllowedCpus();
  private final Map<Member, ChildProcess> processes = new ConcurrentHashMap<>();

  private LocalCluster(
      ProcessSupervisor supervisor,
      Path configFile,
      Path logDirectory,
      ServerCommands serverCommands) {
    this.supervisor = supervisor;
    this.configFile = configFile;
    this.config = ClusterFile.read(configFile);
    members = Members.listCurrent(config);
    this.logDirectory = logDirectory;
    this.serverCommands = serverCommands;
  }

  /** Formats a new cluster in temporary directories, starts it and waits until it is ready. */
  public static LocalCluster start(LocalClusterOptions options) {
    return closeUnlessReady(launchProcesses(options));
  }

  /** As {@link #launchProcesses(Path, Path)}, and waits until the cluster is ready. */
  public static LocalCluster start(Path configFile, Path logDirectory) {
    return closeUnlessReady(launchProcesses(configFile, logDirectory));
  }

  private static LocalCluster closeUnlessReady(LocalCluster cluster) {
    try {
      cluster.waitUntilReady();
      return cluster;
    } catch (RuntimeException exception) {
      cluster.close();
      throw exception;
    }
  }

  /** Formats a new cluster in temporary directories, and starts its processes. */
  public static LocalCluster launchProcesses(LocalClusterOptions options) {
    String name = createUniqueName();
    Path dataDirectory = options.getParentDirectory().toAbsolutePath().normalize().resolve(name);
    Path memoryDirectory = SHARED_MEMORY_DIRECTORY.resolve(name);
    var supervisor =
        new ProcessSupervisor(
            options.isKeepingFiles()
                ? List.of(memoryDirectory)
                : List.of(memoryDirectory, dataDirectory));
    try {
      createPrivateDirectory(dataDirectory);
      createPrivateDirectory(memoryDirectory);
      ClusterConfig config = options.createConfig(dataDirectory, memoryDirectory);
      Path configFile = dataDirectory.resolve("cluster.toml");
      ClusterFileWriter.write(configFile, config);
      var cluster =
          new LocalCluster(supervisor, configFile, dataDirectory, options.getServerCommands());
      ClusterFormatter.formatCluster(cluster.config);
      TestingMarker.create(cluster.config);
      cluster.startAll();
      return cluster;
    } catch (RuntimeException exception) {
      supervisor.close();
      throw exception;
    }
  }

  /**
   * Starts every process of a formatted cluster. Lane and counters directories that did not exist
   * before are deleted when it stops.
   */
  public static LocalCluster launchProcesses(Path configFile, Path logDirectory) {
    ClusterConfig config = ClusterFile.read(configFile);
    List<Path> newDirectories =
        Stream.concat(
                config.sequencers().stream().map(ClusterConfig.Sequencer::laneDirectory),
                Stream.of(config.countersDirectory()))
            .filter(Files::notExists)
            .toList();
    var supervisor =
        new ProcessSupervisor(
            newDirectories,
            newDirectories.stream()
                .map(path -> path.resolveSibling(""))
                .filter(Files::notExists)
                .toList());
    try {
      createPrivateDirectory(logDirectory);
      var cluster =
          new LocalCluster(
              supervisor, configFile.toAbsolutePath(), logDirectory, ServerCommands.PRODUCTION);
      cluster.startAll();
      return cluster;
    } catch (RuntimeException exception) {
      supervisor.close();
      throw exception;
    }
  }

  /** Returns a directory name for a new cluster. */
  public static String createUniqueName() {
    return "novara-" + UUID.randomUUID().toString().substring(0, 8);
  }

  /** Waits until every process is ready, every replica is synced and a sequencer is active. */
  public void waitUntilReady() {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      for (Member member : members) {
        if (!getProcess(member).isAlive()) {
          throw new NovaraException(
              supervisor.isClosed()
                  ? "the cluster was stopped"
                  : getProcess(member).describeExit());
        }
      }
      List<String> pendingNames =
          members.stream().filter(member -> !isReady(member)).map(Member::getName).toList();
      if (pendingNames.isEmpty() && findActiveSequencer().isPresent()) {
        return;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new NovaraException(
            "the cluster is not ready after "
                + START_TIMEOUT.toSeconds()
                + " s: waiting for "
                + (pendingNames.isEmpty()
                    ? "an active sequencer"
                    : String.join(", ", pendingNames)));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Returns the counters of the member's current process, if it runs and has created them. */
  public Optional<Counters.Snapshot> readCounters(Member member) {
    Path path = config.getCountersPath(member.getName());
    OptionalLong processId = findProcessId(member);
    if (processId.isEmpty() || !Files.exists(path)) {
      return Optional.empty();
    }
    return Optional.of(Counters.read(path))
        .filter(snapshot -> snapshot.processId() == processId.getAsLong());
  }

  /** Returns the member's latest process, which may have exited. */
  public ChildProcess getProcess(Member member) {
    return Objects.requireNonNull(processes.get(member), member.getName());
  }

  /** Returns the directory of the log files. For a new cluster, it holds all its files on disk. */
  public Path getDirectory() {
    return logDirectory;
  }

  public ProcessSupervisor getSupervisor() {
    return supervisor;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /** Returns those that it has started, which omit the removed ones. */
  public List<Member> getMembers() {
    return members;
  }

  public Path getConfigFile() {
    return configFile;
  }

  /** Returns the id of the member's process, or empty if it is not running. */
  public OptionalLong findProcessId(Member member) {
    ChildProcess process = getProcess(member);
    return process.isAlive() ? OptionalLong.of(process.getProcess().pid()) : OptionalLong.empty();
  }

  /** Returns the index of the running, active sequencer with the highest epoch. */
  public OptionalInt findActiveSequencer() {
    OptionalInt activeIndex = OptionalInt.empty();
    long highestEpoch = 0;
    for (Member member : listByRole(Role.SEQUENCER)) {
      long epoch =
          readCounters(member)
              .filter(counters -> counters.getValue(CounterNames.ACTIVE) == 1)
              .map(counters -> counters.getValue(CounterNames.EPOCH))
              .orElse(0L);
      if (epoch > highestEpoch) {
        highestEpoch = epoch;
        activeIndex = OptionalInt.of(member.index());
      }
    }
    return activeIndex;
  }

  public void kill(Member member) {
    getProcess(member).kill();
  }

  /** Returns once every thread of the process has stopped. */
  public void pause(Member member) {
    getProcess(member).pause();
    getProcess(member).waitUntilPaused();
  }

  /** See {@link ChildProcess#getSignalNanos}. */
  public long getSignalNanos(Member member) {
    return getProcess(member).getSignalNanos();
  }

  public void resume(Member member) {
    getProcess(member).resume();
  }

  /** Starts a process that has exited, and returns without waiting for it to be ready. */
  public synchronized void restart(Member member) {
    if (getProcess(member).isAlive()) {
      throw new IllegalStateException(member.getName() + " is still running");
    }
    startProcess(member);
  }

  /**
   * Stops the gateways, the standbys, the active sequencer and then the replicas with SIGTERM, so
   * that nothing is revoked and the replicas' files show every final step as final.
   */
  public void stopInOrder() {
    processes.values().forEach(ChildProcess::resume);
    terminateAll(Role.GATEWAY);
    stopSequencers();
    terminateAll(Role.REPLICA);
  }

  /** Stops the standbys and then the active sequencer with SIGTERM, so that nothing is revoked. */
  public void stopSequencers() {
    Duration timeout = STOP_TIMEOUT.plusNanos(HANDOVER_TIMEOUTS * config.electionTimeoutNanos());
    int activeIndex = findActiveSequencer().orElse(-1);
    listByRole(Role.SEQUENCER).stream()
        .sorted(Comparator.comparing(member -> member.index() == activeIndex))
        .forEach(member -> getProcess(member).terminate(timeout));
  }

  private void terminateAll(Role role) {
    List<ChildProcess> children = listByRole(role).stream().map(this::getProcess).toList();
    children.forEach(child -> child.getProcess().destroy());
    children.forEach(child -> child.terminate(STOP_TIMEOUT));
  }

  /** Kills every process, and deletes the temporary directories. */
  @Override
  public void close() {
    supervisor.close();
  }

  private List<Member> listByRole(Role role) {
    return members.stream().filter(member -> member.role() == role).toList();
  }

  private void startAll() {
    if (config.commitTraceDirectory() != null) {
      createPrivateDirectory(config.commitTraceDirectory());
    }
    for (Member member : members) {
      startProcess(member);
    }
  }

  private void startProcess(Member member) {
    List<String> options =
        List.of("--config", configFile.toString(), "--index", Integer.toString(member.index()));
    processes.put(
        member,
        supervisor.start(
            member.getName(),
            serverCommands.createCommand(config, member, options),
            Members.getBackgroundCpus(config, member, allowedCpus),
            logDirectory.resolve(member.getName() + ".log")));
  }

  private boolean isReady(Member member) {
    return readCounters(member)
        .filter(counters -> counters.getValue(Counters.READY) == 1)
        .filter(
            counters ->
                member.role() != Role.REPLICA
                    || counters.getValue(CounterNames.REPLICA_STATE) == CounterNames.SYNCED)
        .isPresent();
  }

  private static void createPrivateDirectory(Path directory) {
    try {
      PrivateDirectories.createDirectories(directory);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot create " + directory, exception);
    }
  }
}
