package dev.novara.consensus.warmup;

import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.election.KeptStepSelector;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.consensus.voter.Voter;
import dev.novara.protocol.Limits;
import dev.novara.protocol.block.LogPosition;
import dev.novara.protocol.net.Principal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** A cluster in memory whose links, disks and processes a test controls. */
final class ScriptedCluster extends MemoryCluster {
  private record Link(Principal sender, Principal receiver) {}

  final List<String> messages;
  final Set<Integer> stalledDisks = new HashSet<>();

  /** By replica, the cycles that one flush takes. */
  final Map<Integer, Integer> flushCycles = new HashMap<>();

  private int cycleCount;
  private final Set<Link> heldLinks = new HashSet<>();
  private final Map<Link, Integer> frameBudgets = new HashMap<>();

  private ScriptedCluster(List<String> messages) {
    super((format, arguments) -> messages.add(format.formatted(arguments)));
    this.messages = messages;
  }

  /** Returns five formatted replicas and no sequencer. */
  static ScriptedCluster createFormatted() {
    var cluster = new ScriptedCluster(new ArrayList<>());
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      cluster.startReplica(index, new MemoryStorage(TAIL_BYTES, false));
    }
    return cluster;
  }

  /** Returns a cluster in which sequencer 0 serves epoch 1, and all replicas are synced. */
  static ScriptedCluster createServing() {
    ScriptedCluster cluster = createFormatted();
    cluster.startSequencer(0);
    cluster.runUntil(() -> cluster.getProposer(0).getSyncedReplicaCount() == Limits.REPLICA_COUNT);
    cluster.runTimeouts(1);
    return cluster;
  }

  @Override
  boolean isLinkUp(Principal sender, Principal receiver) {
    var link = new Link(sender, receiver);
    Integer budget = frameBudgets.computeIfPresent(link, (_, count) -> count - 1);
    return !heldLinks.contains(link) && (budget == null || budget >= 0);
  }

  @Override
  boolean isDiskRunning(int replicaIndex) {
    return !stalledDisks.contains(replicaIndex)
        && cycleCount % flushCycles.getOrDefault(replicaIndex, 1) == 0;
  }

  @Override
  void runCycle() {
    cycleCount++;
    super.runCycle();
  }

  void holdRequests(int sequencerIndex, int... replicaIndexes) {
    for (int index : replicaIndexes) {
      heldLinks.add(new Link(Principal.ofSequencer(sequencerIndex), Principal.ofReplica(index)));
    }
  }

  /** Holds the sequencer's frames to the replica after the next {@code frameCount}. */
  void limitRequests(int sequencerIndex, int replicaIndex, int frameCount) {
    frameBudgets.put(
        new Link(Principal.ofSequencer(sequencerIndex), Principal.ofReplica(replicaIndex)),
        frameCount);
  }

  void holdResponses(int sequencerIndex, int... replicaIndexes) {
    for (int index : replicaIndexes) {
      heldLinks.add(new Link(Principal.ofReplica(index), Principal.ofSequencer(sequencerIndex)));
    }
  }

  void partition(int sequencerIndex, int... replicaIndexes) {
    holdRequests(sequencerIndex, replicaIndexes);
    holdResponses(sequencerIndex, replicaIndexes);
  }

  void healLinks() {
    heldLinks.clear();
    frameBudgets.clear();
  }

  Proposer startSequencer(int index) {
    return startSequencer(index, new MemoryPipeline()).getProposer();
  }

  void killSequencer(int index) {
    sequencers.remove(index).network().close();
  }

  /** Returns the state that survives. */
  MemoryStorage killReplica(int index) {
    Replica replica = replicas.remove(index);
    replica.network().close();
    return replica.storage().copyDurableState(TAIL_BYTES);
  }

  void restartReplica(int index) {
    startReplica(index, killReplica(index));
  }

  /** Kills the replica and clears its host record. Returns the state that survives. */
  MemoryStorage cutPower(int index) {
    MemoryStorage storage = killReplica(index);
    hostRecords.remove(index);
    return storage;
  }

  MemoryStorage copyDisk(int index) {
    return replicas.get(index).storage().copyDurableState(TAIL_BYTES);
  }

  /** Starts a sequencer with {@code --accept-data-loss}. */
  Proposer startForcedSequencer(int index, OptionalLong keptStep) {
    Proposer proposer = startSequencer(index);
    proposer.acceptDataLoss(KeptStepSelector.createForOption(keptStep));
    return proposer;
  }

  void wipeReplica(int index) {
    killReplica(index);
    startReplica(index, new MemoryStorage(TAIL_BYTES, true));
  }

  void addSteps(int sequencerIndex, int stepCount) {
    for (int count = 0; count < stepCount; count++) {
      sequencers.get(sequencerIndex).pipeline().addStep();
      runCycle();
    }
  }

  void runTimeouts(int timeoutCount) {
    for (int count = 0; count < timeoutCount * CYCLES_PER_TIMEOUT; count++) {
      runCycle();
    }
  }

  long getNowNanos() {
    return cycleCount * CYCLE_NANOS;
  }

  Proposer getProposer(int index) {
    return sequencers.get(index).getProposer();
  }

  long getFinalStep(int sequencerIndex) {
    return getProposer(sequencerIndex).getLog().getFinalStep();
  }

  Voter getVoter(int index) {
    return replicas.get(index).endpoint().getVoter();
  }

  boolean isSynced(int index) {
    return getVoter(index).getState() == ReplicaState.SYNCED;
  }

  LogPosition getFlushedPosition(int index) {
    return replicas.get(index).storage().getFlushedPosition();
  }
}
