package dev.novara.replica.feed;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.feed.FeedRecord;

/** Joins a block's steps with their results, and appends the records to a ring. */
final class RecordWriter implements ResultSink {
  private final FeedRecordRing ring;
  private final ChunkWriter chunks;

  private StepBatch timedSteps = new StepBatch(0);
  private long[] stepWords = new long[0];
  private long firstStep;
  private long epoch;
  private long step;
  private long timeMicros;
  private long recordIndex;
  private int stepOffset;
  private int stepRemovedLevel;

  RecordWriter(FeedRecordRing ring) {
    this.ring = ring;
    chunks = new ChunkWriter(ring);
  }

  /** {@code steps} must have times when the first step is added. */
  void beginBlock(BlockHeader block, StepBatch steps) {
    timedSteps = steps;
    stepWords = steps.getWords();
    firstStep = block.getFirstStep();
    epoch = block.getEpoch();
    chunks.beginBlock(block);
  }

  /** Appends one chunk of the block's gateway records. Its first step appends all that remain. */
  boolean tryAppendChunk() {
    return chunks.tryAppendChunk(firstStep, timedSteps.getTimeMicros(0));
  }

  @Override
  public void addStep(int index, int resultCode, long resultDetail, int removedLevel) {
    while (index == 0 && tryAppendChunk()) {
      // The gateway records precede the block's first step.
    }
    long[] words = stepWords;
    int offset = index * StepBatch.WORDS_PER_STEP;
    step = firstStep + index;
    timeMicros = timedSteps.getTimeMicros(index);
    recordIndex = 0;
    stepOffset = offset;
    stepRemovedLevel = removedLevel;
    ring.append(
        step,
        FeedRecord.packStepHeader(words[offset], resultCode),
        words[offset + StepBatch.CLIENT_ORDER_ID_WORD],
        words[offset + StepBatch.TARGET_ORDER_ID_WORD],
        words[offset + StepBatch.PRICE_QUANTITY_WORD],
        resultDetail,
        (long) removedLevel << 32 | epoch,
        timeMicros);
  }

  @Override
  public void addEvent(long header, long takerOrderId, long makerOrderId, long priceQuantity) {
    boolean isResting =
        FeedRecord.unpackKind(header) == EventBatch.COMPLETE && priceQuantity >>> 32 != 0;
    long restingLevel = isResting ? getRestingLevel() : 0;
    ring.append(
        step,
        header,
        takerOrderId,
        makerOrderId,
        priceQuantity,
        ++recordIndex,
        restingLevel << 32 | epoch,
        timeMicros);
  }

  /** A replace rests on the side of its target. */
  private int getRestingLevel() {
    int side =
        stepRemovedLevel != 0
            ? FeedRecord.unpackLevelSide(stepRemovedLevel)
            : StepBatch.unpackFlags(stepWords[stepOffset]) & OrderFlags.SELL;
    return FeedRecord.packLevel(side, (int) stepWords[stepOffset + StepBatch.PRICE_QUANTITY_WORD]);
  }
}
