package dev.novara.sequencer.replication;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.proposer.StepPipeline;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.sequencer.ingress.IngressExchange;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Predicate;
import org.agrona.BitUtil;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.ControlledMessageHandler;
import org.agrona.concurrent.ControlledMessageHandler.Action;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RecordDescriptor;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * All memory that the three threads of a sequencer share, apart from the step queue and the gate.
 * The methods of {@link StepPipeline} belong to the replication thread.
 *
 * <pre>
 * standby: replication --log ring--&gt; encoder --BookUpdateQueue--&gt; round
 * active:  round --StepQueue--&gt; encoder --sealed ring--&gt; replication
 * </pre>
 */
public final class PipelineQueues implements StepPipeline {
  static final int BLOCK_MESSAGE = 1;

  /** The snapshot is the next one of {@link #takeSnapshot}. */
  static final int SNAPSHOT_MESSAGE = 2;

  /** Holds the position of the epoch-start block. */
  static final int START_MESSAGE = 3;

  /** Follows the last sealed block of an epoch. */
  static final int END_MESSAGE = 4;

  /** An Agrona ring takes messages of up to an eighth of its capacity. */
  private static final int RING_MESSAGES = 8;

  private static final int WORDS_PER_PADDED_LINE = 16;

  /** A word with one writer, on a cache line of its own. */
  enum Word {
    STOP_REQUEST_EPOCH,
    BLOCK_REQUEST_COUNT,
    ACTIVE_EPOCH,
    /** The last epoch whose committed steps are all in the step queue. */
    STOPPED_EPOCH,
    APPLIED_STEP,
    /** The UTC time in microseconds that the active encoder would have logged recently. */
    LOG_TIME_MICROS,
    LOADING_SNAPSHOT,
    LOADED_SNAPSHOT_COUNT,
    ROUND_CYCLE_COUNT,
    ENCODER_CYCLE_COUNT;

    @SuppressWarnings("EnumOrdinal") // The layout is never stored.
    private final int index = (ordinal() + 1) * WORDS_PER_PADDED_LINE;
  }

  private final AtomicLongArray words =
      new AtomicLongArray((Word.values().length + 2) * WORDS_PER_PADDED_LINE);
  private final RingBuffer logRing;
  private final RingBuffer sealedRing;
  private final Queue<BookSnapshot> snapshots = new ConcurrentLinkedQueue<>();
  private final BookUpdateQueue bookUpdates;
  private final long stallNanos;

  /** Is longer, because a takeover revokes the answered steps that wait for the encoder. */
  private final long encoderStallNanos;

  private final UnsafeBuffer message = new UnsafeBuffer(new byte[LogPosition.BYTES]);
  private final BlockHeader header = new BlockHeader();
  private final ControlledMessageHandler sealedHandler = this::onSealedMessage;

  private Predicate<BlockHeader> sealedBlockConsumer = _ -> false;
  private @Nullable IngressExchange ingress;
  private int runningEpoch;
  private long offeredSnapshotCount;
  private long roundCycleCount;
  private long encoderCycleCount;
  private long advanceNanos;
  private long encoderAdvanceNanos;
  private long ingressAdvanceNanos;

  public PipelineQueues(ConsensusSettings settings, long nowNanos) {
    int maxMessageBytes = settings.getMaxBlockBytes() + RecordDescriptor.HEADER_LENGTH;
    int ringBytes =
        BitUtil.findNextPositivePowerOfTwo(RING_MESSAGES * maxMessageBytes)
            + RingBufferDescriptor.TRAILER_LENGTH;
    logRing = new OneToOneRingBuffer(new UnsafeBuffer(ByteBuffer.allocateDirect(ringBytes)));
    sealedRing = new OneToOneRingBuffer(new UnsafeBuffer(ByteBuffer.allocateDirect(ringBytes)));
    bookUpdates = new BookUpdateQueue(settings.maxBlockSteps());
    stallNanos = settings.electionTimeoutNanos() / 2;
    encoderStallNanos = Math.max(stallNanos, settings.getSettleNanos());
    advanceNanos = nowNanos - stallNanos - 1;
    encoderAdvanceNanos = nowNanos - encoderStallNanos - 1;
  }

  /** Makes an epoch's start and the progress check include the ingress threads. */
  public void setIngress(IngressExchange exchange) {
    ingress = exchange;
  }

  long getWord(Word word) {
    return words.getAcquire(word.index);
  }

  void setWord(Word word, long value) {
    words.setRelease(word.index, value);
  }

  void incrementWord(Word word) {
    words.setRelease(word.index, words.getPlain(word.index) + 1);
  }

  RingBuffer getLogRing() {
    return logRing;
  }

  RingBuffer getSealedRing() {
    return sealedRing;
  }

  BookSnapshot takeSnapshot() {
    return snapshots.remove();
  }

  BookUpdateQueue getBookUpdates() {
    return bookUpdates;
  }

  @Override
  public boolean offerBlock(BlockHeader block) {
    return logRing.write(BLOCK_MESSAGE, block.getBuffer(), block.getOffset(), block.getLength());
  }

  @Override
  public boolean offerSnapshot(BookSnapshot snapshot) {
    int claimIndex = logRing.tryClaim(SNAPSHOT_MESSAGE, 0);
    if (claimIndex < 0) {
      return false;
    }
    snapshots.add(snapshot);
    offeredSnapshotCount++;
    logRing.commit(claimIndex);
    return true;
  }

  @Override
  public boolean offerStart(LogPosition epochStart) {
    if (ingress != null && !ingress.isEpochEndAcknowledged()) {
      return false;
    }
    epochStart.encode(message, 0);
    if (!logRing.write(START_MESSAGE, message, 0, LogPosition.BYTES)) {
      return false;
    }
    runningEpoch = epochStart.epoch();
    return true;
  }

  @Override
  public void requestStop() {
    setWord(Word.STOP_REQUEST_EPOCH, runningEpoch);
  }

  @Override
  public void requestBlock() {
    incrementWord(Word.BLOCK_REQUEST_COUNT);
  }

  @Override
  public int pollSealedBlocks(Predicate<BlockHeader> consumer) {
    // The round thread reads this object in every cycle, so a store on each poll would stall it.
    if (!consumer.equals(sealedBlockConsumer)) {
      sealedBlockConsumer = consumer;
    }
    return sealedRing.controlledRead(sealedHandler);
  }

  private Action onSealedMessage(int type, MutableDirectBuffer buffer, int offset, int length) {
    if (type == END_MESSAGE) {
      runningEpoch = 0;
      return Action.CONTINUE;
    }
    return sealedBlockConsumer.test(header.wrap(buffer, offset)) ? Action.CONTINUE : Action.ABORT;
  }

  @Override
  public boolean isRunning() {
    return runningEpoch != 0;
  }

  @Override
  public long getAppliedStep() {
    return getWord(Word.LOADED_SNAPSHOT_COUNT) == offeredSnapshotCount
        ? getWord(Word.APPLIED_STEP)
        : 0;
  }

  /** Reads the threads' cycle counts. Each call costs both threads a cache miss. */
  void sampleCycleCounts(long nowNanos) {
    long roundCount = getWord(Word.ROUND_CYCLE_COUNT);
    long encoderCount = getWord(Word.ENCODER_CYCLE_COUNT);
    if (roundCount != roundCycleCount || getWord(Word.LOADING_SNAPSHOT) != 0) {
      roundCycleCount = roundCount;
      advanceNanos = nowNanos;
    }
    if (encoderCount != encoderCycleCount) {
      encoderCycleCount = encoderCount;
      encoderAdvanceNanos = nowNanos;
    }
    ingressAdvanceNanos = ingress == null ? nowNanos : ingress.sampleAdvanceNanos(nowNanos);
  }

  @Override
  public boolean isAdvancing(long nowNanos) {
    return nowNanos - advanceNanos <= stallNanos
        && nowNanos - ingressAdvanceNanos <= encoderStallNanos
        && nowNanos - encoderAdvanceNanos <= (isRunning() ? encoderStallNanos : stallNanos);
  }
}
