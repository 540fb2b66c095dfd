package dev.novara.replica.feed;

import dev.novara.platform.process.Counters;
import dev.novara.protocol.certificate.VoteSigner;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.net.ForwardingNetwork;
import dev.novara.protocol.net.MemberState;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.RevocationList;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.ForwardingDisk;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.agrona.LangUtil;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/** A replica's real storage and feed, with a voter that the test controls. */
final class ScriptedReplica implements VoterView {
  final SimulatedDisk disk = new SimulatedDisk(1);
  ReplicaState state = ReplicaState.SYNCED;
  boolean hasSequencer = true;
  boolean isHeartbeatExpired;
  long finalStep;
  int promisedEpoch = 9;
  MemberState memberState = MemberState.INITIAL;
  Map<Principal, Long> recordedKeySteps = Map.of();
  boolean areKeysConfirmed = true;
  boolean isLagging;
  boolean isPaused;
  boolean isReplayBlocked;
  boolean isApplierBlocked;

  /** Runs inside each access to the archive. Duty cycles that it runs skip the accessing agent. */
  Runnable onArchiveAccess = () -> {};

  /** As {@link #onArchiveAccess}, for each flush of an unfinished snapshot. */
  Runnable onSnapshotFlush = () -> {};

  FeedSettings settings;
  VoteSigner signer;
  ReplicaDirectory directory;
  FeedAgents feed;
  Counters counters;

  private final IntFunction<Network> networkFactory;
  private final NanoClock clock;
  private final ReplicaIdentity identity;
  private final List<Agent> agents = new ArrayList<>();
  private final Set<Agent> runningAgents = new HashSet<>();

  ScriptedReplica(
      int replicaIndex,
      IntFunction<Network> networkFactory,
      VoteSigner signer,
      FeedSettings settings,
      NanoClock clock) {
    this.networkFactory = networkFactory;
    this.signer = signer;
    this.settings = settings;
    this.clock = clock;
    identity = new ReplicaIdentity(signer.getClusterId(), replicaIndex, GeneratedLog.VENUE);
    ReplicaDirectory.format(disk, identity);
    start();
  }

  void start() {
    var observedDisk =
        new ForwardingDisk(disk) {
          @Override
          protected void beforeFlush(String name) {
            if (name.matches("\\d+\\.partial")) {
              onSnapshotFlush.run();
            }
          }

          @Override
          public void addToArchive(String name, String archivedName) {
            onArchiveAccess.run();
            super.addToArchive(name, archivedName);
          }

          @Override
          public Disk openArchive() {
            onArchiveAccess.run();
            Disk archive = super.openArchive();
            return archive == null
                ? null
                : new ForwardingDisk(archive) {
                  @Override
                  public File open(String name, Mode mode) {
                    onArchiveAccess.run();
                    return super.open(name, mode);
                  }

                  @Override
                  protected void beforeClose(String name) {
                    onArchiveAccess.run();
                  }
                };
          }
        };
    directory = ReplicaDirectory.open(observedDisk, identity, StorageSettings.SMALL, clock);
    counters = Counters.createInMemory();
    finalStep = 0;
    feed =
        new FeedAgents(
            settings,
            GeneratedLog.VENUE,
            identity.replicaIndex(),
            directory,
            this,
            signer,
            incarnation -> new RevocationList(areKeysConfirmed ? incarnation : 0, recordedKeySteps),
            new ForwardingNetwork(networkFactory.apply(identity.replicaIndex())) {
              @Override
              public MemberState getMemberState() {
                return memberState;
              }
            },
            clock,
            counters);
    agents.addAll(feed.getAgents());
    agents.add(directory.getMaintenanceAgent());
  }

  void stop() {
    if (!agents.isEmpty()) {
      agents.clear();
      feed.close();
      directory.close();
    }
  }

  boolean isRunning() {
    return !agents.isEmpty() && !isPaused;
  }

  void flushBlocks(GeneratedLog source) {
    BlockLog log = directory.getLog();
    for (int index = (int) log.getFlushedBlockIndex(); index < source.blocks.size(); index++) {
      byte[] block = source.blocks.get(index);
      while (!log.append(new UnsafeBuffer(block), 0, block.length)) {
        log.flush();
      }
    }
    log.flush();
  }

  void finalizeBlocks(GeneratedLog source) {
    flushBlocks(source);
    directory.getLog().advanceFinalBlockIndex(source.blocks.size());
    finalStep = source.getLastStep();
  }

  void runDutyCycle() {
    try {
      if (isRunning()) {
        directory.getLog().rollIfRequested();
      }
      for (Agent agent : isPaused ? List.<Agent>of() : agents) {
        if (!(isReplayBlocked && agent.roleName().equals("feed-replayer"))
            && !(isApplierBlocked && agent.roleName().equals("applier"))
            && runningAgents.add(agent)) {
          try {
            agent.doWork();
          } finally {
            runningAgents.remove(agent);
          }
        }
      }
    } catch (Exception exception) {
      LangUtil.rethrowUnchecked(exception);
    }
  }

  /** Lets the replay run ahead of the server. */
  void runReplayer(int cycleCount) throws Exception {
    for (Agent agent : agents) {
      for (int cycle = 0; cycle < cycleCount && agent.roleName().equals("feed-replayer"); cycle++) {
        agent.doWork();
      }
    }
  }

  long getCounter(String name) {
    return counters.getCounter(name).get();
  }

  @Override
  public ReplicaState getState() {
    return state;
  }

  @Override
  public boolean isLagging() {
    return isLagging;
  }

  @Override
  public boolean hasRecentHeartbeat() {
    return hasSequencer();
  }

  @Override
  public long getHeartbeatExpiryNanos() {
    return clock.nanoTime() - (isHeartbeatExpired ? 1 : 0);
  }

  @Override
  public boolean hasSequencer() {
    return hasSequencer;
  }

  @Override
  public int getPromisedEpoch() {
    return promisedEpoch;
  }

  @Override
  public long getFinalStep() {
    return finalStep;
  }
}
