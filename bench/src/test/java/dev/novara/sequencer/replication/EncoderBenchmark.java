package dev.novara.sequencer.replication;

import dev.novara.bench.component.StepTrace;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.proposer.QuorumClock;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.BlockHash;
import dev.novara.protocol.block.LogPosition;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventRing;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.EventWords;
import dev.novara.sequencer.ingress.RecordExchange;
import dev.novara.sequencer.publish.EventPublisher;
import dev.novara.sequencer.round.StepQueue;
import dev.novara.sequencer.round.StepQueueWriter;
import java.lang.foreign.Arena;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import org.agrona.concurrent.SystemEpochMicroClock;
import org.agrona.concurrent.SystemNanoClock;

/**
 * Measures the encoder thread: draining, publishing fills and encoding. A second thread offers 40M
 * steps/s in place of the round, and a third reads the fills in place of the clients.
 */
public final class EncoderBenchmark implements DoubleSupplier {
  private static final long TURN_NANOS = 50_000_000;
  private static final long NANOS_PER_STEP = 25;
  private static final int TRACE_STEPS = 1 << 17;
  private static final int CHUNK_STEPS = 128;

  @SuppressWarnings("ArrayRecordComponent") // Chunks are never compared.
  private record Chunk(long[] words, EventBatch events) {}

  private final ConsensusSettings settings = ReplicationBenchmark.createSettings();
  private final StepQueue stepQueue = new StepQueue(StepQueue.DEFAULT_CAPACITY);
  private final PipelineQueues queues = new PipelineQueues(settings, System.nanoTime());
  private final EventFiles files =
      EventFiles.allocate(
          Arena.global(),
          new EventSettings(StepTrace.LANE_COUNT, 1, EventSettings.DEFAULT_RING_CAPACITY, 8));
  private final EncoderAgent encoder =
      new EncoderAgent(
          settings,
          stepQueue,
          new RecordExchange(0, 0, 0),
          new EventPublisher(files, 0),
          queues,
          SystemNanoClock.INSTANCE,
          new SystemEpochMicroClock(),
          new QuorumClock(EventLog.DISABLED),
          new SecureRandom(),
          Counters.createInMemory());
  private final List<Chunk> chunks = createChunks();
  private volatile boolean isRunning;
  private long chunkCount;

  public EncoderBenchmark() {
    queues.offerStart(new LogPosition(1, 0, 1, BlockHash.ZERO, 0));
  }

  public static void main(String[] arguments) {
    double[] nanos =
        DoubleStream.generate(new EncoderBenchmark()).skip(60).limit(100).sorted().toArray();
    System.out.printf(
        "ns a step: p10 %.1f, median %.1f, p90 %.1f%n", nanos[10], nanos[50], nanos[90]);
  }

  /** Runs one turn, and returns the time of the encoder's busy cycles for each step. */
  @Override
  public double getAsDouble() {
    long firstChunk = chunkCount;
    isRunning = true;
    Thread round = Thread.ofPlatform().start(this::offerSteps);
    Thread reader = Thread.ofPlatform().start(this::readOutput);
    long busyNanos = 0;
    for (long nowNanos = System.nanoTime(); round.isAlive(); ) {
      boolean isBusy = encoder.doWork() > 0;
      long endNanos = System.nanoTime();
      busyNanos += isBusy ? endNanos - nowNanos : 0;
      nowNanos = endNanos;
    }
    isRunning = false;
    while (reader.isAlive()) {
      Thread.onSpinWait();
    }
    return (double) busyNanos / ((chunkCount - firstChunk) * CHUNK_STEPS);
  }

  private void offerSteps() {
    long startNanos = System.nanoTime();
    for (long dueNanos = startNanos, now = startNanos;
        now - startNanos < TURN_NANOS;
        now = System.nanoTime()) {
      Chunk chunk = chunks.get((int) (chunkCount % chunks.size()));
      if (now - dueNanos >= 0
          && StepQueueWriter.tryWrite(stepQueue, chunk.words, CHUNK_STEPS, chunk.events)) {
        dueNanos += CHUNK_STEPS * NANOS_PER_STEP;
        chunkCount++;
      }
    }
  }

  private void readOutput() {
    long[] heads = new long[StepTrace.LANE_COUNT];
    Arrays.setAll(heads, lane -> files.getRing(lane, 0).getTail());
    while (isRunning) {
      queues.pollSealedBlocks(_ -> true);
      for (int lane = 0; lane < heads.length; lane++) {
        EventRing ring = files.getRing(lane, 0);
        for (long tail = ring.getTail(); heads[lane] < tail; heads[lane]++) {
          ring.getWord(heads[lane], EventWords.STEP);
        }
      }
    }
  }

  /** Each taker trades with two makers, as in the open. */
  private static List<Chunk> createChunks() {
    StepBatch steps = StepTrace.generateSteps(TRACE_STEPS, 1, 0);
    List<Chunk> chunks = new ArrayList<>();
    for (int first = 0; first < TRACE_STEPS; first += CHUNK_STEPS) {
      var events = new EventBatch(2 * CHUNK_STEPS);
      for (int index = first; index < first + CHUNK_STEPS; index++) {
        boolean isTaker =
            steps.getType(index) == OrderType.IOC || steps.getType(index) == OrderType.MARKET;
        for (int fill = 1; isTaker && fill <= 2; fill++) {
          int makerFirm = steps.getFirm((index + 997 * fill) % TRACE_STEPS);
          events.add(
              EventBatch.TRADE, index, steps.getFirm(index), index, makerFirm, fill, 0, 1, 1);
        }
      }
      int offset = first * StepBatch.WORDS_PER_STEP;
      chunks.add(
          new Chunk(
              Arrays.copyOfRange(
                  steps.getWords(), offset, offset + CHUNK_STEPS * StepBatch.WORDS_PER_STEP),
              events));
    }
    return chunks;
  }
}
