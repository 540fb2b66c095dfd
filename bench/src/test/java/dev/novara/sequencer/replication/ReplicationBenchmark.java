package dev.novara.sequencer.replication;

import dev.novara.bench.component.StepTrace;
import dev.novara.book.VenueControls;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.proposer.ProposerEndpoint;
import dev.novara.consensus.proposer.QuorumClock;
import dev.novara.consensus.voter.HostRecord;
import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.DueCancels;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.FinalityRecord;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import dev.novara.protocol.runtime.IdleMode;
import dev.novara.protocol.runtime.ResourceStack;
import dev.novara.replica.ReplicaNode;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.disk.FileSystemDisk;
import dev.novara.sequencer.control.VenueController;
import dev.novara.sequencer.ingress.RecordExchange;
import dev.novara.sequencer.publish.EventPublisher;
import dev.novara.sequencer.publish.FinalityPublisher;
import dev.novara.sequencer.replication.PipelineQueues.Word;
import dev.novara.sequencer.round.AdmissionGate;
import dev.novara.sequencer.round.RegistrationGate;
import dev.novara.sequencer.round.StepQueue;
import dev.novara.sequencer.round.StepQueueWriter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.agrona.IoUtil;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemEpochMicroClock;
import org.agrona.concurrent.SystemNanoClock;

/**
 * Measures the path from committed steps to votes without lanes or books: encoding, admission, TCP
 * and the flushes of five replicas in this process. docs/protocol/replication.md has the command.
 */
final class ReplicationBenchmark {
  private static final VenueSettings VENUE = new VenueSettings(StepTrace.LANE_COUNT, 300, 200_000);
  private static final NanoClock CLOCK = SystemNanoClock.INSTANCE;
  private static final int FIRST_PORT = Integer.getInteger("port", 27_600);
  private static final double OFFERED_PER_SECOND = Integer.getInteger("rate_millions", 40) * 1e6;
  private static final long SEAL_MICROS = Long.getLong("seal_us", 1000);
  private static final int BLOCK_STEPS = Integer.getInteger("block_steps", 8192);

  /** If not 0, the limit of all that the sequencer sends, which also delays it by 1.5 ms. */
  private static final int UPLINK_MEGABYTES = Integer.getInteger("uplink_mb", 0);

  private static final long UPLINK_DELAY_NANOS = 1_500_000;
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MEASURED_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int TRACE_STEPS = 1 << 20;
  private static final int CHUNK_STEPS = 128;

  private final ConsensusSettings settings = createSettings();
  private final StepQueue stepQueue = new StepQueue(StepQueue.DEFAULT_CAPACITY);
  private final AdmissionGate gate = new AdmissionGate();
  private final PipelineQueues queues = new PipelineQueues(settings, CLOCK.nanoTime());
  private final EventFiles files =
      EventFiles.allocate(Arena.global(), new EventSettings(VENUE.laneCount(), 1, 8, 8));
  private final Counters replicaCounters = Counters.createInMemory();
  private final List<long[]> chunks = createChunks();
  private final LongArrayQueue commitNanos = new LongArrayQueue(1 << 16, Long.MIN_VALUE);
  private long chunkCount;

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "novara-replication");
    try (var resources = new ResourceStack()) {
      resources.add(() -> IoUtil.delete(directory.toFile(), false));
      var benchmark = new ReplicationBenchmark();
      benchmark.startNodes(directory, resources);
      benchmark.offerSteps(WARM_UP_NANOS);
      benchmark.measure();
    }
  }

  static ConsensusSettings createSettings() {
    return new ConsensusSettings(
        VENUE,
        IntStream.range(FIRST_PORT, FIRST_PORT + Limits.REPLICA_COUNT)
            .mapToObj(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
            .toList(),
        1,
        ClusterConfig.DEFAULT_ELECTION_TIMEOUT_NANOS,
        0,
        ClusterConfig.DEFAULT_FINALITY_BOUND_NANOS,
        TimeUnit.MICROSECONDS.toNanos(SEAL_MICROS),
        BLOCK_STEPS,
        ConsensusSettings.DEFAULT_TAIL_BYTES);
  }

  private static List<long[]> createChunks() {
    long[] words = StepTrace.generateSteps(TRACE_STEPS, 1, 0).getWords();
    int chunkWords = CHUNK_STEPS * StepBatch.WORDS_PER_STEP;
    return IntStream.range(0, TRACE_STEPS / CHUNK_STEPS)
        .mapToObj(index -> Arrays.copyOfRange(words, index * chunkWords, (index + 1) * chunkWords))
        .toList();
  }

  private void startNodes(Path directory, ResourceStack resources) {
    KeyDirectory.create(directory.resolve("keys"), 1, 1);
    KeyDirectory keys = KeyDirectory.open(directory.resolve("keys"));
    List<ReplicaNode> replicas = new ArrayList<>();
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      var disk = new FileSystemDisk(directory.resolve("replica" + index));
      var identity = new ReplicaIdentity(keys.getClusterId(), index, VENUE);
      ReplicaDirectory.format(disk, identity);
      replicas.add(
          new ReplicaNode(
              settings,
              index,
              index,
              CLOCK,
              new SystemEpochMicroClock(),
              resources.add(openNetwork(keys, Principal.ofReplica(index))),
              resources.add(ReplicaDirectory.open(disk, identity, StorageSettings.DEFAULT, CLOCK)),
              HostRecord.createInMemory(),
              index == 0 ? replicaCounters : Counters.createInMemory(),
              EventLog.DISABLED));
    }
    Network network = resources.add(openNetwork(keys, Principal.ofSequencer(0)));
    if (UPLINK_MEGABYTES > 0) {
      network = new ThrottledNetwork(network, UPLINK_MEGABYTES * 1e6, UPLINK_DELAY_NANOS);
    }
    AgentThreads threads = resources.add(new AgentThreads());
    replicas.forEach(replica -> replica.startThreads(threads, true));
    for (Agent agent : createSequencerAgents(network)) {
      threads.start(agent, IdleMode.SPIN.createIdleStrategy(), CpuAffinity.UNPINNED);
    }
  }

  private static Network openNetwork(KeyDirectory keys, Principal principal) {
    return new TcpNetwork(keys.loadCredentials(principal), TcpSettings.REPLICATION);
  }

  private List<Agent> createSequencerAgents(Network network) {
    Counters counters = Counters.createInMemory();
    var laneSettings =
        new LaneSettings(
            VENUE,
            1,
            ClusterConfig.DEFAULT_BOUND_NANOS,
            ClusterConfig.DEFAULT_FINALITY_BOUND_NANOS);
    var endpoint = new ProposerEndpoint(settings, 0, CLOCK, network, queues, EventLog.DISABLED);
    return List.of(
        new EncoderAgent(
            settings,
            stepQueue,
            new RecordExchange(0, 0, 0),
            new EventPublisher(files, 0),
            queues,
            CLOCK,
            new SystemEpochMicroClock(),
            new QuorumClock(EventLog.DISABLED),
            new SecureRandom(),
            counters),
        new ReplicationAgent(
            settings,
            CLOCK,
            network,
            endpoint,
            queues,
            gate,
            new FinalityPublisher(files, 0),
            new VenueController(
                Map.of(),
                new VenueControls(VENUE),
                _ -> true,
                new RegistrationGate(),
                endpoint.getProposer(),
                (_, _, _, _) -> {},
                files,
                new DueCancels(
                    SharedMemory.DIRECT,
                    Arena.global().allocate(DueCancels.SIZE_BYTES, Long.BYTES).address()),
                laneSettings,
                counters),
            new LaneMonitor(_ -> 0, _ -> true, 0),
            new ClientMonitor(0, 0, _ -> 0, _ -> 0, _ -> false, 0),
            _ -> {},
            counters));
  }

  /** Commits the chunks that the gate admits, and returns the finality latency of each. */
  private Histogram offerSteps(long durationNanos) {
    var latencies = new Histogram(TimeUnit.MINUTES.toNanos(1), 3);
    FinalityRecord finality = files.getFinalityRecord(0);
    long startNanos = CLOCK.nanoTime();
    long offeredCount = 0;
    for (long now = startNanos; now - startNanos < durationNanos; now = CLOCK.nanoTime()) {
      queues.incrementWord(Word.ROUND_CYCLE_COUNT);
      if (queues.getBookUpdates().peekUpdate() != null) {
        queues.getBookUpdates().releaseUpdate();
      }
      if (offeredCount * 1e9 < (now - startNanos) * OFFERED_PER_SECOND) {
        offeredCount += CHUNK_STEPS;
        long[] chunk = chunks.get((int) (chunkCount % chunks.size()));
        if ((chunkCount + 1) * CHUNK_STEPS <= gate.getStepLimit()
            && StepQueueWriter.tryWrite(stepQueue, chunk, CHUNK_STEPS)) {
          chunkCount++;
          commitNanos.addLong(now);
        }
      }
      while (commitNanos.size() > chunkCount - finality.getFinalStep() / CHUNK_STEPS) {
        latencies.recordValue(now - commitNanos.pollLong());
      }
    }
    return latencies;
  }

  private void measure() {
    long initialBytes = replicaCounters.getCounter("log_bytes").get();
    Histogram latencies = offerSteps(MEASURED_NANOS);
    double stepCount = (double) latencies.getTotalCount() * CHUNK_STEPS;
    long onTimeCount = latencies.getCountBetweenValues(0, settings.finalityBoundNanos());
    System.out.printf(
        "%.1fM steps/s, %.2f B/step on disk, finality p50 %.1f p99 %.1f max %.1f ms, %.3f%% late,"
            + " longest flush %.1f ms%n",
        stepCount * 1e3 / MEASURED_NANOS,
        (replicaCounters.getCounter("log_bytes").get() - initialBytes) / stepCount,
        latencies.getValueAtPercentile(50) / 1e6,
        latencies.getValueAtPercentile(99) / 1e6,
        latencies.getMaxValue() / 1e6,
        100 - 100.0 * onTimeCount / latencies.getTotalCount(),
        replicaCounters.getCounter("flush_max_nanos").get() / 1e6);
  }
}
