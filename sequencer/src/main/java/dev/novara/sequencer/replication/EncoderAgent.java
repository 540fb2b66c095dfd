package dev.novara.sequencer.replication;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.proposer.QuorumClock;
import dev.novara.platform.process.Counters;
import dev.novara.platform.process.StageTimer;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.LogPosition;
import dev.novara.sequencer.ingress.RecordExchange;
import dev.novara.sequencer.publish.EventPublisher;
import dev.novara.sequencer.replication.PipelineQueues.Word;
import dev.novara.sequencer.round.StepQueue;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Publishes the events of committed steps, and then seals the steps into blocks. A block is sealed
 * when it is full, or one seal interval after the previous one, so a lone step does not wait. On a
 * standby it runs the {@link LogDecoder}.
 */
public final class EncoderAgent implements Agent {
  /** Each drain takes cache lines from the round thread, so drains are spaced. */
  private static final int DRAINS_PER_SEAL_INTERVAL = 32;

  private static final long TIME_PUBLICATION_INTERVAL_NANOS = 10_000_000;

  private final long sealNanos;
  private final StepQueue stepQueue;
  private final RecordExchange records;
  private final EventPublisher eventPublisher;
  private final PipelineQueues queues;
  private final NanoClock clock;
  private final StepClock stepClock;
  private final LogDecoder logDecoder;
  private final BlockEncoder encoder;
  private final StepBatch steps;
  private final EventBatch events;
  private final UnsafeBuffer block;
  private final StageTimer sealTimer;
  private final StageTimer encodeTimer;

  /** Is 0 on a standby. */
  private int epoch;

  /** The length of a sealed block for which the ring had no capacity, or 0. */
  private int unsentBytes;

  private long servedRequestCount;
  private long nextSealNanos;
  private long nextDrainNanos;
  private long nextTimeNanos;

  public EncoderAgent(
      ConsensusSettings settings,
      StepQueue stepQueue,
      RecordExchange records,
      EventPublisher eventPublisher,
      PipelineQueues queues,
      NanoClock clock,
      EpochMicroClock utcClock,
      QuorumClock quorumClock,
      RandomGenerator saltSource,
      Counters counters) {
    sealTimer = new StageTimer(counters, "seal", settings.finalityBoundNanos());
    encodeTimer = new StageTimer(counters, "encode", settings.finalityBoundNanos());
    this.stepQueue = stepQueue;
    this.eventPublisher = eventPublisher;
    this.records = records;
    this.queues = queues;
    this.clock = clock;
    stepClock = new StepClock(clock, utcClock, quorumClock);
    logDecoder = new LogDecoder(queues, this::startEpoch);
    sealNanos = settings.sealNanos();
    encoder = new BlockEncoder(settings.maxBlockSteps(), settings.venue().laneCount(), saltSource);
    steps = new StepBatch(settings.maxBlockSteps());
    events = new EventBatch(settings.maxBlockSteps());
    block = new UnsafeBuffer(new byte[settings.getMaxBlockBytes()]);
  }

  @Override
  public int doWork() {
    queues.incrementWord(Word.ENCODER_CYCLE_COUNT);
    if (epoch == 0) {
      stepClock.update();
      return logDecoder.decodeMessage();
    }
    if (unsentBytes > 0) {
      return sendBlock();
    }
    long nowNanos = clock.nanoTime();
    if (nowNanos - nextDrainNanos < 0) {
      return 0;
    }
    if (nowNanos - nextTimeNanos >= 0) {
      publishLogTime(nowNanos);
    }
    boolean isStopped = queues.getWord(Word.STOPPED_EPOCH) == epoch;
    int drainedCount = drainStepQueue(nowNanos);
    if (isSealDue(nowNanos, isStopped)) {
      return sealBlock(nowNanos);
    }
    if (steps.getCount() == 0) {
      records.requestStepIfDue(nowNanos);
    }
    if (isStopped
        && drainedCount == 0
        && queues.getSealedRing().write(PipelineQueues.END_MESSAGE, block, 0, 0)) {
      epoch = 0;
      return 1;
    }
    return drainedCount;
  }

  private void startEpoch(LogPosition epochStart) {
    epoch = epochStart.epoch();
    // The ingress threads have acknowledged the end of the epoch whose records this discards.
    records.drainRecords();
    encoder.getCursor().setPosition(epochStart);
    stepClock.startEpoch(epochStart.lastTimeMicros());
    eventPublisher.startEpoch(epoch, epochStart.lastStep() + 1);
    nextSealNanos = clock.nanoTime();
    nextDrainNanos = nextSealNanos;
    nextTimeNanos = nextSealNanos;
  }

  private void publishLogTime(long nowNanos) {
    stepClock.update();
    queues.setWord(Word.LOG_TIME_MICROS, stepClock.applyAsLong(0));
    nextTimeNanos = nowNanos + TIME_PUBLICATION_INTERVAL_NANOS;
  }

  private int drainStepQueue(long nowNanos) {
    eventPublisher.restartRepairedRings();
    int drainedCount = stepQueue.drain(steps, events);
    if (steps.getCount() < steps.getCapacity() && events.getCount() < events.getCapacity()) {
      nextDrainNanos = nowNanos + sealNanos / DRAINS_PER_SEAL_INTERVAL;
    }
    if (events.getCount() > 0) {
      eventPublisher.publish(events);
      events.setCount(0);
    }
    return drainedCount;
  }

  private boolean isSealDue(long nowNanos, boolean isStopped) {
    if (steps.getCount() == 0) {
      return queues.getWord(Word.BLOCK_REQUEST_COUNT) != servedRequestCount;
    }
    return isStopped || steps.getCount() == steps.getCapacity() || nowNanos - nextSealNanos >= 0;
  }

  private int sealBlock(long nowNanos) {
    servedRequestCount = queues.getWord(Word.BLOCK_REQUEST_COUNT);
    stepClock.update();
    int recordBytes = steps.getCount() == 0 ? 0 : records.drainRecords();
    unsentBytes =
        encoder.encodeSteps(
            steps, 0, steps.getCount(), stepClock, records.getSection(), recordBytes, block, 0);
    if (steps.getCount() > 0) {
      sealTimer.recordDuration(
          stepClock.computeAgeNanos(steps.getWords()[0] >>> StepBatch.TIMESTAMP_SHIFT));
      encodeTimer.recordDuration(clock.nanoTime() - nowNanos);
    }
    steps.setCount(0);
    nextSealNanos = nowNanos + sealNanos;
    return sendBlock();
  }

  private int sendBlock() {
    if (!queues.getSealedRing().write(PipelineQueues.BLOCK_MESSAGE, block, 0, unsentBytes)) {
      return 0;
    }
    unsentBytes = 0;
    return 1;
  }

  @Override
  public String roleName() {
    return "encoder";
  }
}
