package dev.novara.replica;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.voter.HostRecord;
import dev.novara.consensus.voter.Voter;
import dev.novara.consensus.voter.VoterEndpoint;
import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.platform.thread.WakeUpSignal;
import dev.novara.protocol.net.Network;
import dev.novara.replica.feed.Applier;
import dev.novara.replica.feed.VoterView;
import dev.novara.replica.storage.ReplicaDirectory;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.NoOpIdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.jspecify.annotations.Nullable;

/** The voting part of a replica: its agents, wired to a directory and a network. */
public final class ReplicaNode implements AutoCloseable {
  private static final long ARCHIVE_IDLE_NANOS = 1_000_000_000;

  private final ConsensusSettings settings;
  private final long idleNanos;
  private final WakeUpSignal flushSignal;
  private final WakeUpSignal readSignal;
  private final FlushAgent flushAgent;
  private final ReadAgent readAgent;
  private final WakeUpSignal archiveSignal = new WakeUpSignal(ARCHIVE_IDLE_NANOS);
  private final ReadAgent archiveReadAgent;
  private final FetchServer fetchServer;
  private final Voter voter;
  private final VoterAgent voterAgent;
  private final Agent maintenanceAgent;
  private final ReplicaDirectory directory;
  private final DiskVoterStorage storage;
  private final Function<Supplier<Network>, BackfillAgent> backfillFactory;
  private @Nullable BackfillAgent backfillAgent;

  /**
   * Listens on the replica's address, and starts no thread. The caller closes {@code network} and
   * {@code directory}.
   *
   * @param bootId differs from that of each earlier start of this replica
   */
  public ReplicaNode(
      ConsensusSettings settings,
      int replicaIndex,
      long bootId,
      NanoClock clock,
      EpochMicroClock utcClock,
      Network network,
      ReplicaDirectory directory,
      HostRecord hostRecord,
      Counters counters,
      EventLog eventLog) {
    this.settings = settings;
    this.directory = directory;
    idleNanos = settings.getHeartbeatIntervalNanos();
    flushSignal = new WakeUpSignal(idleNanos);
    readSignal = new WakeUpSignal(idleNanos);
    maintenanceAgent = directory.getMaintenanceAgent();
    flushAgent = new FlushAgent(settings, directory, clock, network::wakeUp, counters, eventLog);
    readAgent = new ReadAgent("read", readSignal, network::wakeUp);
    archiveReadAgent = new ReadAgent("archive-read", archiveSignal, network::wakeUp);
    var rewriteLock = new LogRewriteLock();
    backfillFactory =
        networks -> new BackfillAgent(settings, replicaIndex, directory, networks, clock, eventLog);
    storage =
        new DiskVoterStorage(directory, settings.tailBytes(), flushAgent, flushSignal, rewriteLock);
    fetchServer =
        new FetchServer(
            directory, storage.getTail(), settings.getBatchBytes(), readAgent, rewriteLock);
    fetchServer.setArchiveServer(
        new ArchiveServer(directory, settings.getBatchBytes(), archiveReadAgent));
    var endpoint =
        new VoterEndpoint(
            settings,
            replicaIndex,
            bootId,
            clock,
            utcClock,
            network,
            storage,
            hostRecord,
            fetchServer,
            eventLog);
    voter = endpoint.getVoter();
    voterAgent = new VoterAgent(settings, network, endpoint, storage, fetchServer, counters);
    eventLog.log(
        "%s at step %d: %s",
        voter.getState(),
        storage.getFlushedPosition().lastStep(),
        directory.getRecoveryReport().description());
  }

  /** Returns the voter, flush, read and maintenance agents, for a caller that runs them itself. */
  public List<Agent> getAgents() {
    return List.of(voterAgent, flushAgent, readAgent, maintenanceAgent);
  }

  /** Returns the agent that reads archived files for peers, for such a caller. */
  public Agent getArchiveReadAgent() {
    return archiveReadAgent;
  }

  /**
   * Lets sequencers that start get a fresh snapshot, and the votes report the lag of {@code
   * applier}. Call it before the agents run.
   */
  public void setApplier(Applier applier) {
    storage.setApplierReport(applier);
    fetchServer.setRefresher(new SnapshotRefresher(settings.getSnapshotCostSteps(), applier));
  }

  /**
   * Lets an empty replica start at a peer's newest snapshot. Call it before the agents run.
   *
   * @param maxCopiedSteps the longest log that the replica copies whole before it votes
   * @param networkFactory creates a network with this replica's key, which need not listen
   * @return the agent that fetches the earlier blocks, for a caller that runs the agents itself
   */
  public Agent enableBackfill(long maxCopiedSteps, Supplier<Network> networkFactory) {
    storage.setMaxCopiedSteps(maxCopiedSteps);
    backfillAgent = backfillFactory.apply(networkFactory);
    return backfillAgent;
  }

  /** Returns whether the host record vouches for the disk. Call it on the voter's thread. */
  public boolean isVerified() {
    return voter.isVerified();
  }

  public VoterView getVoterView() {
    return voterAgent;
  }

  /** Starts one unpinned thread per agent. None of them spins. */
  public void startThreads(AgentThreads threads, boolean isRealTime) {
    if (isRealTime) {
      threads.startWithRealTimePriority(voterAgent, NoOpIdleStrategy.INSTANCE);
      threads.startWithRealTimePriority(flushAgent, flushSignal);
    } else {
      threads.startWithShortSlice(voterAgent, NoOpIdleStrategy.INSTANCE);
      threads.startWithShortSlice(flushAgent, flushSignal);
    }
    threads.start(readAgent, readSignal, CpuAffinity.UNPINNED);
    threads.start(archiveReadAgent, archiveSignal, CpuAffinity.UNPINNED);
    Agent cleanupAgent = directory.detachCleanupAgent();
    threads.start(cleanupAgent, new SleepingIdleStrategy(idleNanos), CpuAffinity.UNPINNED);
    threads.start(maintenanceAgent, new SleepingIdleStrategy(idleNanos), CpuAffinity.UNPINNED);
    if (backfillAgent != null) {
      threads.start(backfillAgent, backfillAgent.createIdleStrategy(), CpuAffinity.UNPINNED);
    }
  }

  /** Closes the files of open transfers. The agents must have stopped. */
  @Override
  public void close() {
    fetchServer.close();
    CloseHelper.close(backfillAgent);
  }
}
