package dev.novara.bench.history;

import dev.novara.bench.history.LogAudit.Checkpoint;
import dev.novara.book.OrderBook;
import dev.novara.book.StepListener;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.ChainCursor;
import org.agrona.collections.LongArrayList;

/** Applies final blocks to a book of its own, and digests the results and events of each lane. */
final class LogReplay implements StepListener {

  private static final int CHECKPOINT_WORDS = 3;

  private final OrderBook book;
  private final HistoryDigests digests;
  private final BlockDecoder decoder = new BlockDecoder();
  private final StepBatch steps = new StepBatch(BlockHeader.MAX_STEPS);
  private final ChainCursor cursor = new ChainCursor();

  /** The three components of a checkpoint for each block with steps. A long run has millions. */
  private final LongArrayList checkpoints = new LongArrayList();

  private long logBytes;
  private long firstStep;
  private int epoch;

  /** {@code book} is empty. */
  LogReplay(OrderBook book, HistoryDigests digests) {
    this.book = book;
    this.digests = digests;
    addCheckpoint();
  }

  /** Applies a validated block. Returns false if it does not follow the last one. */
  boolean applyBlock(BlockHeader block) {
    if (!cursor.isFollowedBy(block)) {
      return false;
    }
    cursor.advanceTo(block);
    logBytes += block.getLength();
    if (block.getStepCount() > 0) {
      firstStep = block.getFirstStep();
      epoch = block.getEpoch();
      decoder.decodeSteps(block, steps);
      book.applyAll(steps, this);
      addCheckpoint();
    }
    return true;
  }

  long getLastBlockIndex() {
    return cursor.getBlockIndex();
  }

  long getLastStep() {
    return cursor.getLastStep();
  }

  /** Returns the state after the block that holds {@code step}, or after the last block. */
  Checkpoint findCheckpoint(long step) {
    int offset = 0;
    while (offset + CHECKPOINT_WORDS < checkpoints.size() && checkpoints.getLong(offset) < step) {
      offset += CHECKPOINT_WORDS;
    }
    return new Checkpoint(
        checkpoints.getLong(offset),
        checkpoints.getLong(offset + 1),
        (int) checkpoints.getLong(offset + 2));
  }

  @Override
  public void onStep(int index, int resultCode, long resultDetail) {
    long[] words = steps.getWords();
    int offset = index * StepBatch.WORDS_PER_STEP;
    digests.addStep(
        epoch,
        firstStep + index,
        words[offset],
        RejectionTag.toClientOrderId(steps.getType(index), steps.getClientOrderId(index)),
        words[offset + StepBatch.TARGET_ORDER_ID_WORD],
        words[offset + StepBatch.PRICE_QUANTITY_WORD],
        resultCode,
        resultDetail);
    onResume(index);
  }

  @Override
  public void onResume(int index) {
    digests.addEvents(epoch, book.getEvents());
  }

  private void addCheckpoint() {
    checkpoints.addLong(cursor.getLastStep());
    checkpoints.addLong(logBytes);
    checkpoints.addLong(book.getRestingOrderCount());
  }
}
