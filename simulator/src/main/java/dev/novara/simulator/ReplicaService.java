package dev.novara.simulator;

import static java.util.Objects.requireNonNull;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.voter.HostRecord;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.certificate.VoteSigner;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.RevocationList;
import dev.novara.replica.ReplicaNode;
import dev.novara.replica.feed.FeedAgents;
import dev.novara.replica.feed.FeedSettings;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.archive.LogArchive;
import dev.novara.replica.storage.archive.ReplicaBackup;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.replica.storage.log.LogReader;
import dev.novara.simulator.Violation.Kind;
import dev.novara.simulator.disk.SimulatedDisk;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.CompositeAgent;
import org.jspecify.annotations.Nullable;

/** A production replica with its feed, on a simulated disk. */
final class ReplicaService extends Service {
  private static final long SNAPSHOT_INTERVAL_NANOS = 100 * Profile.MILLISECOND;

  private static final long CLUSTER_ID = 1;
  private static final Set<String> POLLING_AGENTS = Set.of("voter", "flush");

  private record Instance(
      ReplicaDirectory directory, ReplicaNode node, FeedAgents feed, LogReader reader) {}

  private final Host host;
  private final ConsensusSettings settings;
  private final InetSocketAddress feedAddress;
  private final FinalLog finalLog;
  private final QuorumCheck quorumCheck;
  private final ReplicaIdentity identity;
  private final long diskSeed;
  private final SimulatedDisk disk;
  private HostRecord hostRecord = HostRecord.createInMemory();
  private @Nullable Instance instance;
  private long recordedBlockIndex;
  private long extraFlushNanos;
  private int bootCount;

  /** The first boot that follows the last loss of data, or 0 once such a boot has become synced. */
  private int firstRepairingBoot;

  /** Whether no reboot or loss of data has occurred since the replica was synced. */
  private boolean mustBeVerified;

  private boolean hasOldDisk;
  private boolean isOldDiskOfSameBackup;
  private boolean isRefused;
  private boolean isFlushFailurePending;
  private boolean isBackfillPaused;
  private int hangCount;

  private final class PausableAgent implements Agent {
    private final Agent backfill;

    PausableAgent(Agent backfill) {
      this.backfill = backfill;
    }

    @Override
    public int doWork() throws Exception {
      return isBackfillPaused ? 0 : backfill.doWork();
    }

    @Override
    public String roleName() {
      return backfill.roleName();
    }
  }

  ReplicaService(
      Environment environment,
      SimulatedNetwork network,
      Host host,
      ConsensusSettings settings,
      InetSocketAddress feedAddress,
      FinalLog finalLog,
      QuorumCheck quorumCheck) {
    super(environment, network, "replica" + host.getIndex());
    this.host = host;
    this.settings = settings;
    this.feedAddress = feedAddress;
    this.finalLog = finalLog;
    this.quorumCheck = quorumCheck;
    identity = new ReplicaIdentity(CLUSTER_ID, host.getIndex(), settings.venue());
    diskSeed = environment.random().nextLong();
    disk = new SimulatedDisk(diskSeed);
    ReplicaDirectory.format(disk, identity);
  }

  @Override
  Host getHost() {
    return host;
  }

  @Override
  String describeState() {
    Instance current = requireNonNull(instance);
    BlockLog log = current.directory.getLog();
    return "%s, promised epoch %d, flushed block %d, final block %d, applied step %d"
        .formatted(
            current.node.getVoterView().getState(),
            getPromisedEpoch(),
            log.getFlushedBlockIndex(),
            log.getFinalBlockIndex(),
            current.feed.getApplier().getAppliedStep());
  }

  @Override
  void runMain(SimulatedProcess process) {
    bootCount++;
    process.addExitAction(disk::crashProcess);
    var preemptibleDisk =
        new PreemptibleDisk(
            disk,
            process,
            this::drawFlushNanos,
            this::injectFlushFailure,
            () -> hangCount > 0,
            environment.coverage());
    // The pool's timers are sized for seconds, and a run lasts a fraction of one.
    int clockFactor = environment.hasZeroedFiles() ? 100 : 1;
    ReplicaDirectory directory =
        ReplicaDirectory.open(
            preemptibleDisk,
            identity,
            StorageSettings.SIMULATION,
            () -> clockFactor * process.nanoTime());
    if (environment.hasZeroedFiles()) {
      directory.enableZeroedFiles(() -> Long.MAX_VALUE, 1);
    }
    int index = host.getIndex();
    Counters counters = Counters.createInMemory();
    Principal principal = Principal.ofReplica(index);
    long bootId = environment.random().nextLong();
    EventLog eventLog = createEventLog();
    var node =
        new ReplicaNode(
            settings,
            index,
            bootId,
            process,
            host::getUtcMicros,
            createNetwork(process, principal),
            directory,
            hostRecord,
            counters,
            (format, arguments) -> {
              observeEvent(format);
              eventLog.log(format, arguments);
            });
    Network feedNetwork = createNetwork(process, principal);
    feedNetwork.listen(feedAddress);
    var feed =
        new FeedAgents(
            FeedSettings.createSmall(
                environment.profile().snapshotIntervalSteps(), SNAPSHOT_INTERVAL_NANOS),
            settings.venue(),
            index,
            directory,
            node.getVoterView(),
            new VoteSigner(CLUSTER_ID, index, new byte[32]),
            incarnation -> new RevocationList(incarnation, Map.of()),
            feedNetwork,
            process,
            counters);
    if (environment.profile().snapshotIntervalSteps() != Integer.MAX_VALUE) {
      node.setApplier(feed.getApplier());
    }
    instance = new Instance(directory, node, feed, directory.getLog().newReader());
    process.addExitAction(this::closeInstance);
    long maxCopiedSteps = environment.profile().skipsShortLogs() ? 0 : settings.getMaxReplaySteps();
    var backfill =
        new PausableAgent(
            node.enableBackfill(maxCopiedSteps, () -> createNetwork(process, principal)));
    for (Agent agent : node.getAgents()) {
      // A thread of its own would change the schedule of each seed, also without a backfill.
      boolean isMaintenance = agent.equals(directory.getMaintenanceAgent());
      startAgent(
          process,
          isMaintenance ? new CompositeAgent(agent, backfill, node.getArchiveReadAgent()) : agent);
    }
    // As above, a thread of its own would change the schedule of each seed.
    startAgent(process, new CompositeAgent(feed.getApplier(), feed.getSnapshotWriteAgent()));
    // No simulated client sends PRUNE or requests a certificate.
    feed.getAgents().stream()
        .filter(
            agent ->
                !agent.equals(feed.getApplier()) && !agent.equals(feed.getSnapshotWriteAgent()))
        .filter(agent -> !agent.roleName().equals("feed-archive"))
        .forEach(agent -> startAgent(process, agent));
  }

  /** Loses the unflushed writes and the shared memory. The process must have been killed. */
  void losePower() {
    disk.losePower();
    hostRecord = HostRecord.createInMemory();
    mustBeVerified = false;
  }

  /** Returns whether the replica is restarted, and a fault explains that it is not verified. */
  boolean isUnverified() {
    return hasState(ReplicaState.RESTARTED)
        && !requireNonNull(instance).node.isVerified()
        && !mustBeVerified;
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  boolean hasState(ReplicaState state) {
    return instance != null && instance.node.getVoterView().getState() == state;
  }

  boolean hasKnownDamage() {
    return requireNonNull(instance).directory.getDamagedBlockIndex() > 0 || isBackfilling();
  }

  /**
   * Returns whether the running replica lacks the blocks before the snapshot that it started at.
   */
  boolean isBackfilling() {
    return instance != null && instance.directory.getSkippedBlockIndex() > 0;
  }

  /** Returns whether the running replica has yet to fetch blocks into its log or its archive. */
  boolean isFetchingOldBlocks() {
    return instance != null && instance.directory.getBackfillBlockIndex() > 0;
  }

  /** Returns the directory of the running process. */
  ReplicaDirectory getDirectory() {
    return requireNonNull(instance).directory;
  }

  boolean hasDiskOfEarlierRestore() {
    return hasOldDisk && isOldDiskOfSameBackup;
  }

  int getPromisedEpoch() {
    return requireNonNull(instance).node.getVoterView().getPromisedEpoch();
  }

  /** Returns the log of the running process. */
  BlockLog getLog() {
    return requireNonNull(instance).directory.getLog();
  }

  /** Returns the last final block that was seen on this replica. */
  long getRecordedBlockIndex() {
    return recordedBlockIndex;
  }

  /** Passes the newest final blocks to the final log. The hash chain covers the earlier ones. */
  void recordFinalBlocks() {
    if (instance == null || hasOldDisk) {
      return;
    }
    if (bootCount >= firstRepairingBoot && hasState(ReplicaState.SYNCED)) {
      firstRepairingBoot = 0;
      mustBeVerified = !isSuspect();
    }
    long finalIndex = getLog().getFinalBlockIndex();
    recordArchivedBlocks(
        instance.directory, Math.min(finalIndex, getLog().getFirstBlockIndex() - 1));
    LogReader reader = instance.reader;
    if (finalIndex == 0
        || finalIndex == recordedBlockIndex
        || !reader.seekBlock(Math.min(finalIndex, finalLog.getLastBlockIndex() + 1))) {
      return;
    }
    try {
      for (BlockHeader block = reader.readFinalBlock();
          block != null;
          block = reader.readFinalBlock()) {
        finalLog.recordBlock(block, getName());
        recordedBlockIndex = block.getBlockIndex();
      }
    } catch (LogDamageException exception) {
      if (!disk.hasFlippedBit()) {
        throw exception;
      }
    }
  }

  /**
   * An adopted disk of an earlier restore can have pruned blocks that this cluster never logged.
   */
  private void recordArchivedBlocks(ReplicaDirectory directory, long lastBlockIndex) {
    if (finalLog.getLastBlockIndex() >= lastBlockIndex) {
      return;
    }
    try (var reader = directory.getArchive().newReader()) {
      while (finalLog.getLastBlockIndex() < lastBlockIndex) {
        BlockHeader block = findArchivedBlock(reader, finalLog.getLastBlockIndex() + 1);
        if (block == null) {
          // This replica installed a snapshot. checkPrunedBlocks covers the blocks that it pruned.
          return;
        }
        finalLog.recordBlock(block, getName());
      }
    }
  }

  /** Requires that the archive supplies the blocks from {@code firstIndex} to the log's start. */
  private void checkPrunedBlocks(ReplicaDirectory directory, long firstIndex) {
    try (var reader = directory.getArchive().newReader()) {
      for (long index = firstIndex; index < getLog().getFirstBlockIndex(); index++) {
        BlockHeader block = findArchivedBlock(reader, index);
        if (block == null && !disk.hasFlippedBit()) {
          throw new Violation(
              Kind.FINAL_CHANGED,
              "%s has pruned block %d, but its archive lacks it".formatted(getName(), index));
        }
        if (block != null && !hasOldDisk && index <= finalLog.getLastBlockIndex()) {
          finalLog.recordBlock(block, getName());
        }
      }
    }
  }

  /** Returns null if the archive has no intact copy. */
  private static @Nullable BlockHeader findArchivedBlock(
      LogArchive.Reader reader, long blockIndex) {
    try {
      return reader.readBlock(blockIndex);
    } catch (MalformedDataException _) {
      return null;
    }
  }

  void recordFlush() {
    if (instance != null && !hasOldDisk) {
      quorumCheck.recordFlush(host.getIndex(), getLog().getFlushedPosition());
    }
  }

  boolean isDrained(long lastStep) {
    return instance != null
        && hasState(ReplicaState.SYNCED)
        && !hasKnownDamage()
        && !isFetchingOldBlocks()
        && getLog().getFlushedPosition().lastStep() == lastStep
        && getLog().getFinalBlockIndex() == finalLog.getLastBlockIndex()
        && instance.feed.getApplier().getAppliedStep() == lastStep;
  }

  void checkDrained() {
    if (!finalLog.hasSameState(requireNonNull(instance).feed.getApplier().getBook())) {
      throw new Violation(
          Kind.DIVERGENCE, "the book of " + getName() + " differs from a replay of the final log");
    }
  }

  /** A flipped bit can stay undetected, so its replica is suspect until the disk is replaced. */
  boolean isSuspect() {
    return firstRepairingBoot > 0 || disk.hasFlippedBit();
  }

  void wipeDisk() {
    kill();
    disk.wipe();
    hasOldDisk = false;
    recordDataLoss("is wiped");
  }

  void formatDisk() {
    kill();
    disk.wipe();
    ReplicaDirectory.format(disk, identity);
    recordDataLoss("is formatted");
  }

  ReplicaBackup.Contents restoreBackup(Disk backup) {
    kill();
    disk.wipe();
    return ReplicaBackup.restoreBackup(
        backup,
        List.of(new ReplicaBackup.Target(disk, identity, diskSeed)),
        OptionalLong.empty(),
        StorageSettings.SIMULATION,
        () -> 0);
  }

  /** Replaces the disk with one of an earlier incarnation. */
  void returnOldDisk(SimulatedDisk.Image image, boolean isOfSameBackup) {
    isOldDiskOfSameBackup = isOfSameBackup;
    kill();
    disk.restoreImage(image);
    recordDataLoss("is replaced by an old one");
    hasOldDisk = true;
  }

  /** Returns whether the disk is of an earlier incarnation, and the replica has not joined. */
  boolean hasOldDisk() {
    return hasOldDisk;
  }

  /** Returns whether the running process has refused a sequencer of another incarnation. */
  boolean isRefused() {
    return isRefused && instance != null;
  }

  /** Returns whether the running replica's last step is missing from the final log. */
  boolean hasStepOutsideFinalLog() {
    long lastStep = getLog().getFlushedPosition().lastStep();
    return getLog().getEpochHistory().entries().reversed().stream()
        .filter(entry -> entry.firstStep() <= lastStep)
        .limit(1)
        .anyMatch(entry -> !finalLog.containsStep(entry.epoch(), lastStep));
  }

  /** Returns whether the directory is as a format or a restore left it. */
  boolean isUnused() {
    return hasState(ReplicaState.RESTARTED) && Incarnations.isInitialPromise(getPromisedEpoch());
  }

  boolean hasStartedIncarnation() {
    return instance != null
        && getLog().getEpochHistory().findFirstEntry(Incarnations.getGeneration(getPromisedEpoch()))
            != null;
  }

  private void observeEvent(String format) {
    if (format.startsWith("not voting in epoch")) {
      isRefused = true;
    } else if (format.startsWith("joined")) {
      isRefused = false;
      hasOldDisk = false;
    }
  }

  void restoreImage(SimulatedDisk.Image image) {
    kill();
    disk.restoreImage(image);
    recordDataLoss("is rolled back");
  }

  /** Damage in the last flush group passes for a torn write, which is a rollback. */
  void flipRandomBit() {
    recordDataLoss("has a flipped bit in " + disk.flipRandomBit());
  }

  void flipBit(String fileName, long bitIndex) {
    disk.flipBit(fileName, bitIndex);
    recordDataLoss("has a flipped bit in " + fileName);
  }

  /** Fills the disk after {@code operationCount} more writes, flushes or directory changes. */
  void fillDisk(int operationCount) {
    host.setDiskFault(true);
    disk.fillAfter(operationCount);
  }

  /** Frees the disk, and cancels a flush failure that has not occurred yet. */
  void repairDisk() {
    isFlushFailurePending = false;
    disk.setFull(false);
  }

  void failNextFlush() {
    host.setDiskFault(true);
    isFlushFailurePending = true;
  }

  /** Blocks each write and flush until as many calls of {@link #resumeDisk}. */
  void hangDisk() {
    environment.trace("the disk of " + getName() + " hangs");
    hangCount++;
  }

  void resumeDisk() {
    environment.trace("the disk of " + getName() + " resumes");
    hangCount--;
  }

  /** A backfill of a long log can outlast any other event. */
  void setBackfillPaused(boolean isPaused) {
    isBackfillPaused = isPaused;
  }

  void setExtraFlushNanos(long durationNanos) {
    extraFlushNanos = durationNanos;
  }

  /** Archives the segments up to {@code blockIndex} that a snapshot covers. */
  boolean tryPruneLog(long blockIndex) {
    SimulatedProcess process = getProcess();
    // A suspended thread may hold a lock that archiving waits for.
    if (instance == null
        || process == null
        || process.isSuspended()
        || host.hasDiskFault()
        || hasKnownDamage()) {
      return false;
    }
    long firstIndex = getLog().getFirstBlockIndex();
    int segmentCount = instance.directory.archiveSegments(blockIndex);
    checkPrunedBlocks(instance.directory, firstIndex);
    return segmentCount > 0;
  }

  private void recordDataLoss(String description) {
    environment.trace("the disk of " + getName() + " " + description);
    firstRepairingBoot = bootCount + 1;
    mustBeVerified = false;
    isRefused = false;
  }

  private void injectFlushFailure() {
    if (isFlushFailurePending) {
      isFlushFailurePending = false;
      disk.failNextFlush();
    }
  }

  private long drawFlushNanos() {
    recordFlush();
    return environment.drawNanos(environment.profile().maxFlushNanos()) + extraFlushNanos;
  }

  private void startAgent(SimulatedProcess process, Agent agent) {
    boolean isPolling = POLLING_AGENTS.contains(agent.roleName());
    process.startDutyCycle(
        () -> {
          int workCount = SimulatedProcess.runAgent(agent);
          if (workCount > 0) {
            recordFlush();
          }
          return workCount;
        },
        isPolling ? SimulatedProcess.POLLING_NANOS : SimulatedProcess.SLEEPING_NANOS);
  }

  private void closeInstance() {
    recordFlush();
    Instance closed = requireNonNull(instance);
    instance = null;
    try {
      closed.feed.close();
    } catch (Scheduler.AbortError expected) {
      // The memory is freed. A killed process cannot delete its unfinished snapshot.
    }
  }
}
