package dev.novara.consensus.proposer;

import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import java.util.function.Predicate;

/**
 * The sequencer's book and block encoder, as the proposer sees them. No method waits. An {@code
 * offer} method returns false while its queue is full, and offers take effect in their order.
 */
public interface StepPipeline {
  /** Queues the next block of the log for the book. */
  boolean offerBlock(BlockHeader block);

  /** Queues a snapshot that replaces the state of the book. */
  boolean offerSnapshot(BookSnapshot snapshot);

  /** Starts to serve requests, and to seal blocks that follow the epoch-start block. */
  boolean offerStart(LogPosition epochStart);

  /** Stops serving requests. The steps that were committed are still sealed. */
  void requestStop();

  /** Seals a block soon, even if there is no step. */
  void requestBlock();

  /** Passes sealed blocks to {@code consumer} until it refuses one, and returns their count. */
  int pollSealedBlocks(Predicate<BlockHeader> consumer);

  /** Returns true from a start until the last block of that epoch has been polled. */
  boolean isRunning();

  /**
   * Returns the last step of the offered blocks that the book has applied, or 0 until it has loaded
   * each offered snapshot.
   */
  long getAppliedStep();

  /** Returns false if the round thread or the encoder thread is stuck. */
  boolean isAdvancing(long nowNanos);
}
