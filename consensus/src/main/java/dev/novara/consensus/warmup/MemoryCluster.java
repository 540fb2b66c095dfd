package dev.novara.consensus.warmup;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.codec.Stall;
import dev.novara.consensus.proposer.Proposer;
import dev.novara.consensus.proposer.ProposerEndpoint;
import dev.novara.consensus.voter.HostRecord;
import dev.novara.consensus.voter.VoterEndpoint;
import dev.novara.protocol.Limits;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Voters and two proposers on one thread and a virtual clock. It opens no socket and no file. */
class MemoryCluster {
  static final long CYCLE_NANOS = 1_000;
  static final int CYCLES_PER_TIMEOUT = 40;
  static final int TAIL_BYTES = 32 << 10;
  private static final int MAX_WAIT_CYCLES = 200 * CYCLES_PER_TIMEOUT;

  record Replica(MemoryNetwork network, MemoryStorage storage, VoterEndpoint endpoint) {}

  record Sequencer(MemoryNetwork network, MemoryPipeline pipeline, ProposerEndpoint endpoint) {
    Proposer getProposer() {
      return endpoint.getProposer();
    }
  }

  final ConsensusSettings settings =
      new ConsensusSettings(
          new VenueSettings(1, 1, 1),
          IntStream.range(0, Limits.REPLICA_COUNT)
              .mapToObj(index -> InetSocketAddress.createUnresolved("memory", index))
              .toList(),
          2,
          CYCLES_PER_TIMEOUT * CYCLE_NANOS,
          2 * CYCLES_PER_TIMEOUT * CYCLE_NANOS,
          10 * CYCLE_NANOS,
          CYCLE_NANOS,
          1,
          TAIL_BYTES);
  final SortedMap<Integer, Replica> replicas = new TreeMap<>();
  final SortedMap<Integer, Sequencer> sequencers = new TreeMap<>();

  final Map<InetSocketAddress, MemoryNetwork> listeners = new HashMap<>();
  final Map<Integer, HostRecord> hostRecords = new HashMap<>();
  private final EventLog eventLog;
  long nowNanos;

  MemoryCluster(EventLog eventLog) {
    this.eventLog = eventLog;
  }

  void startReplica(int index, MemoryStorage storage) {
    startReplica(index, storage, settings);
  }

  void startReplica(int index, MemoryStorage storage, ConsensusSettings ownSettings) {
    var network = new MemoryNetwork(Principal.ofReplica(index), listeners, this::isLinkUp);
    var endpoint =
        new VoterEndpoint(
            ownSettings,
            index,
            nowNanos,
            () -> nowNanos,
            () -> nowNanos / 1000,
            network,
            storage,
            hostRecords.computeIfAbsent(index, _ -> HostRecord.createInMemory()),
            storage,
            eventLog);
    replicas.put(index, new Replica(network, storage, endpoint));
  }

  Sequencer startSequencer(int index, MemoryPipeline pipeline) {
    return startSequencer(index, pipeline, settings);
  }

  Sequencer startSequencer(int index, MemoryPipeline pipeline, ConsensusSettings ownSettings) {
    var network = new MemoryNetwork(Principal.ofSequencer(index), listeners, this::isLinkUp);
    var endpoint =
        new ProposerEndpoint(ownSettings, index, () -> nowNanos, network, pipeline, eventLog);
    endpoint.getProposer().getOwnReport().setLanes(1, 1, Stall.NONE);
    var sequencer = new Sequencer(network, pipeline, endpoint);
    sequencers.put(index, sequencer);
    return sequencer;
  }

  /** Returns whether frames pass now from {@code sender} to {@code receiver}. */
  boolean isLinkUp(Principal sender, Principal receiver) {
    return true;
  }

  /** Returns whether a replica's writes complete now. */
  boolean isDiskRunning(int replicaIndex) {
    return true;
  }

  void runCycle() {
    nowNanos += CYCLE_NANOS;
    replicas.forEach(
        (index, replica) -> {
          if (isDiskRunning(index)) {
            replica.storage.flush();
          }
          replica.network.poll(replica.endpoint, 0);
          replica.endpoint.doWork();
        });
    for (Sequencer sequencer : sequencers.values()) {
      sequencer.network.poll(sequencer.endpoint, 0);
      sequencer.endpoint.doWork(nowNanos);
    }
  }

  void runUntil(BooleanSupplier condition) {
    for (int cycleCount = 0; !condition.getAsBoolean(); cycleCount++) {
      if (cycleCount == MAX_WAIT_CYCLES) {
        throw new IllegalStateException("the condition is false after " + cycleCount + " cycles");
      }
      runCycle();
    }
  }
}
