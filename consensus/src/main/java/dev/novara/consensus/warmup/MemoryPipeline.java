package dev.novara.consensus.warmup;

import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.proposer.StepPipeline;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;

/** A pipeline without a book, which seals one block for each step. */
class MemoryPipeline implements StepPipeline {
  private final BlockEncoder encoder = new BlockEncoder(1);
  private final Queue<BlockHeader> sealedBlocks = new ArrayDeque<>();
  private boolean isStarted;
  private long appliedStep;

  /** Commits one step, unless the pipeline is stopped. */
  void addStep() {
    sealBlock(1);
  }

  private void sealBlock(int stepCount) {
    if (isStarted) {
      var steps = new StepBatch(1);
      steps.add(0, OrderType.LIMIT, 0, encoder.getCursor().getLastStep() + 1, 1, 1, 0);
      var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(1)]);
      encoder.encodeSteps(steps, 0, stepCount, buffer, 0);
      sealedBlocks.add(new BlockHeader().wrap(buffer, 0));
      appliedStep += stepCount;
    }
  }

  @Override
  public boolean offerBlock(BlockHeader block) {
    appliedStep = block.getLastStep();
    return true;
  }

  @Override
  public boolean offerSnapshot(BookSnapshot snapshot) {
    appliedStep = snapshot.position().lastStep();
    return true;
  }

  @Override
  public boolean offerStart(LogPosition epochStart) {
    encoder.getCursor().setPosition(epochStart);
    isStarted = true;
    return true;
  }

  @Override
  public void requestStop() {
    isStarted = false;
  }

  @Override
  public void requestBlock() {
    sealBlock(0);
  }

  @Override
  public int pollSealedBlocks(Predicate<BlockHeader> consumer) {
    int blockCount = 0;
    for (; !sealedBlocks.isEmpty() && consumer.test(sealedBlocks.element()); blockCount++) {
      sealedBlocks.remove();
    }
    return blockCount;
  }

  @Override
  public boolean isRunning() {
    return isStarted || !sealedBlocks.isEmpty();
  }

  @Override
  public long getAppliedStep() {
    return appliedStep;
  }

  @Override
  public boolean isAdvancing(long nowNanos) {
    return true;
  }
}
