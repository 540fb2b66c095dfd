package dev.novara.replica.feed;

import dev.novara.book.BatchListener;
import dev.novara.book.OrderBook;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.ChainCursor;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.archive.LogArchive;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.LogReader;
import org.jspecify.annotations.Nullable;

/** A book that follows the final blocks of the log and writes their records to a ring. */
final class BookFollower implements AutoCloseable {
  private static final int MAX_PART_STEPS = 256;

  /** The work budget of a part is its step count, and bounds its events. */
  private static final int RING_RECORDS_PER_PART_STEP = 32;

  private final ReplicaDirectory directory;
  private final FeedRecordRing ring;
  private final OrderBook book;
  private final LogReader reader;
  private final LogArchive.Reader archiveReader;
  private final BlockDecoder decoder = new BlockDecoder();
  private final ChainCursor cursor = new ChainCursor();
  private final RecordWriter writer;
  private final ResultRecorder recorder;
  private final BatchListener partPublisher = new PartPublisher();
  private BlockHeader block = new BlockHeader();
  private StepBatch steps = new StepBatch(0);
  private int nextStepIndex;
  private boolean hasTimes;
  private boolean isAtDisconnectCancel;

  BookFollower(VenueSettings venue, ReplicaDirectory directory, FeedRecordRing ring) {
    this.directory = directory;
    this.ring = ring;
    writer = new RecordWriter(ring);
    book = new OrderBook(venue);
    recorder = new ResultRecorder(book, writer);
    reader = directory.getLog().newReader();
    archiveReader = directory.getArchive().newReader();
  }

  OrderBook getBook() {
    return book;
  }

  /** Returns the end of the block that was read last. */
  LogPosition getPosition() {
    return cursor.getPosition();
  }

  /**
   * Sets the book to the newest snapshot at or before {@code maxStep}, or empties it if there is
   * none. Returns false if the blocks that follow were pruned.
   */
  boolean restoreBook(long maxStep) {
    return continueAfter(
        directory.getSnapshots().loadNewestAtOrBefore(maxStep, book::readSnapshot));
  }

  /** As {@link #restoreBook}, among the archived snapshots too. */
  void restoreArchivedBook(long maxStep) {
    continueAfter(directory.getArchive().loadNewestAtOrBefore(maxStep, book::readSnapshot));
  }

  private boolean continueAfter(@Nullable LogPrefix prefix) {
    if (prefix == null) {
      book.reset();
      prefix = LogPrefix.EMPTY;
    }
    cursor.setPosition(prefix.position());
    isAtDisconnectCancel = false;
    steps.setCount(0);
    nextStepIndex = 0;
    return seekNextBlock();
  }

  /** Positions the reader again, after a failed read. Returns false if the block was pruned. */
  boolean seekNextBlock() {
    return reader.seekBlock(cursor.getBlockIndex() + 1);
  }

  /** Returns whether only a later snapshot can continue, because the next block was pruned. */
  boolean isBeforeFirstBlock() {
    return reader.isBeforeFirstBlock();
  }

  /**
   * Decodes the next final block, and returns false if there is none yet.
   *
   * @throws LogDamageException if it cannot be read
   */
  boolean readBlock() {
    BlockHeader nextBlock = reader.readFinalBlock();
    if (nextBlock == null) {
      return false;
    }
    if (!cursor.isFollowedBy(nextBlock)) {
      throw new IllegalStateException(
          "final block " + nextBlock.getBlockIndex() + " does not follow " + cursor.getPosition());
    }
    beginBlock(nextBlock);
    return true;
  }

  /**
   * As {@link #readBlock}, for a block that {@link #isBeforeFirstBlock}.
   *
   * @throws MalformedDataException if the archive cannot supply it
   */
  boolean readArchivedBlock() {
    BlockHeader nextBlock = archiveReader.readBlock(cursor.getBlockIndex() + 1);
    if (!cursor.isFollowedBy(nextBlock)) {
      throw new MalformedDataException(
          "archived block "
              + nextBlock.getBlockIndex()
              + " does not follow "
              + cursor.getPosition());
    }
    beginBlock(nextBlock);
    seekNextBlock();
    return true;
  }

  private void beginBlock(BlockHeader nextBlock) {
    block = nextBlock;
    steps = decoder.decodeSteps(block);
    if (steps.getCount() > 0) {
      isAtDisconnectCancel = endsWithDisconnectCancel(steps);
    }
    writer.beginBlock(block, steps);
    cursor.advanceTo(block);
    hasTimes = false;
    nextStepIndex = 0;
  }

  /** Returns the block that {@link #readBlock} has just read. */
  BlockHeader getBlock() {
    return block;
  }

  long getBlockIndex() {
    return cursor.getBlockIndex();
  }

  int getEpoch() {
    return cursor.getEpoch();
  }

  long getBlockLastStep() {
    return cursor.getLastStep();
  }

  /** Returns whether the last step that was read is a cancel on disconnect. */
  boolean isAtDisconnectCancel() {
    return isAtDisconnectCancel;
  }

  /** {@code batch} must not be empty. */
  static boolean endsWithDisconnectCancel(StepBatch batch) {
    return batch.getType(batch.getCount() - 1) == OrderType.DISCONNECT_CANCEL;
  }

  boolean isBlockApplied() {
    return nextStepIndex == steps.getCount() && !book.isPending();
  }

  /** Applies the whole block without records. */
  void skipBlock() {
    book.applyAll(steps);
    nextStepIndex = steps.getCount();
  }

  /**
   * Applies and records the whole block, which may hold more records than the ring. It publishes
   * each part of a long step, so that subscribers can read it before it is overwritten.
   */
  void recordBlock() {
    decoder.decodeTimes(block, steps);
    recorder.reset(writer);
    book.applyInBatches(steps, partPublisher);
    nextStepIndex = steps.getCount();
    publishRecords();
  }

  /** Returns whether the block that was read last has a close. */
  boolean hasClose() {
    for (int index = 0; index < steps.getCount(); index++) {
      if (steps.getType(index) == OrderType.CONTROL
          && steps.getPrice(index) == ControlKind.CLOSE.getCode()) {
        return true;
      }
    }
    return false;
  }

  /** Applies the whole block, and passes its results to {@code sink} if there is one. */
  void applyBlock(@Nullable ResultSink sink) {
    recorder.reset(sink);
    book.applyInBatches(steps, recorder);
    nextStepIndex = steps.getCount();
  }

  /** Returns the count of trades in the last {@link #applyBlock}. */
  long getBlockTradeCount() {
    return recorder.getTradeCount();
  }

  long getBlockTradedQuantity() {
    return recorder.getTradedQuantity();
  }

  /**
   * Adds at most 18 records and a sixteenth of the ring: one chunk, one batch of steps, or one part
   * of a long order.
   */
  void recordPart() {
    recorder.reset(writer);
    if (book.isPending()) {
      book.resume();
      recorder.onResume(nextStepIndex - 1);
    } else {
      if (!hasTimes) {
        decoder.decodeTimes(block, steps);
        hasTimes = true;
      }
      if (nextStepIndex == 0 && writer.tryAppendChunk()) {
        return;
      }
      int maxCount = Math.min(MAX_PART_STEPS, ring.getCapacity() / RING_RECORDS_PER_PART_STEP);
      int count = Math.min(maxCount, steps.getCount() - nextStepIndex);
      book.getRecords().copyFromWords(steps.getWords(), nextStepIndex, count);
      int appliedCount = book.applyBatch(count, maxCount);
      recorder.onBatch(nextStepIndex, appliedCount);
      nextStepIndex += appliedCount;
      book.commit();
    }
    book.getEvents().setCount(0);
  }

  void publishRecords() {
    ring.publish(book.getLastStep() - (book.isPending() ? 1 : 0));
  }

  @Override
  public void close() {
    reader.close();
    archiveReader.close();
    book.close();
  }

  private final class PartPublisher implements BatchListener {
    @Override
    public void onBatch(int firstIndex, int stepCount) {
      recorder.onBatch(firstIndex, stepCount);
    }

    @Override
    public void onResume(int index) {
      recorder.onResume(index);
      publishRecords();
    }
  }
}
