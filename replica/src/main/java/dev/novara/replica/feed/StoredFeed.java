package dev.novara.replica.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.book.OrderBook;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.ChainCursor;
import dev.novara.protocol.block.GatewayRecords;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.replica.storage.StoredLog;
import dev.novara.replica.storage.log.LogPrefix;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Derives the operator's feed records from a replica's files, without the replica. */
public final class StoredFeed implements AutoCloseable {
  private static final int RING_CAPACITY = 64;

  private final StoredLog log;
  private final boolean includesSteps;
  private final LongConsumer stepCounter;
  private final OrderBook book;
  private final FeedRecordRing ring = new FeedRecordRing(RING_CAPACITY);
  private final RecordWriter writer = new RecordWriter(ring);
  private final BlockDecoder decoder = new BlockDecoder();
  private final ChainCursor cursor = new ChainCursor();
  private final GatewayRecords records = new GatewayRecords();
  private GatewayRecordListener recordListener = (_, _, _, _, _, _) -> {};
  private boolean includesWriterSteps;

  /** As {@code FeedListener.onGatewayRecord}. */
  public interface GatewayRecordListener {
    void onGatewayRecord(
        long step, long timeMicros, int firm, DirectBuffer buffer, int offset, int length);
  }

  public StoredFeed(StoredLog log) {
    this(log, true, _ -> {});
  }

  /**
   * Loads no snapshot yet.
   *
   * @param includesSteps false passes only the events to a listener
   * @param stepCounter gets the count of each block's steps that are in the range
   */
  public StoredFeed(StoredLog log, boolean includesSteps, LongConsumer stepCounter) {
    this.log = log;
    this.includesSteps = includesSteps;
    this.stepCounter = stepCounter;
    book = new OrderBook(readVenueSettings(log));
  }

  /**
   * Passes the records of the steps in the range to {@code listener} until it returns false. After
   * a defect, results are unknown: steps then have the result code 0, and no events.
   *
   * @param firstStep at least {@link StoredLog#findFirstReplayableStep}
   */
  public void readRecords(
      long firstStep,
      long lastStep,
      Predicate<FeedRecord> listener,
      Consumer<String> defectListener) {
    if (firstStep > lastStep) {
      return;
    }
    LogPrefix prefix = log.loadNewestAtOrBefore(firstStep - 1, book::readSnapshot);
    if (prefix == null) {
      book.reset();
      prefix = LogPrefix.EMPTY;
    }
    cursor.setPosition(prefix.position());
    var pass = new Pass(firstStep, lastStep, listener, defectListener);
    if (log.visitArchivedBlocks(cursor.getBlockIndex(), pass, this::reportMissingSteps)) {
      log.visitBlocks(cursor.getBlockIndex(), pass);
    }
    if (pass.hasResults && pass.isListening && cursor.getLastStep() < lastStep) {
      throw new NovaraException(
          "the readable blocks end at step %d, before step %d"
              .formatted(cursor.getLastStep(), lastStep));
    }
  }

  /**
   * Makes {@link #readRecords} pass the gateway records of its range to {@code listener}, and
   * include the steps of the firms that have such records.
   */
  public void setGatewayRecordListener(GatewayRecordListener listener) {
    includesWriterSteps = true;
    recordListener = listener;
  }

  /** Returns a step that precedes the firm's gateway records among the steps read so far, or 0. */
  public long getFirstRecordStep(int firm) {
    return book.getControls().getFirstRecordStepOfFirm(firm);
  }

  @Override
  public void close() {
    ring.close();
    book.close();
  }

  /** Returns the settings in the metadata, the log or a snapshot. */
  public static VenueSettings readVenueSettings(StoredLog log) {
    VenueSettings settings = log.findVenueSettings();
    if (settings != null) {
      return settings;
    }
    var stored = new AtomicReference<VenueSettings>();
    if (log.loadNewestAtOrBefore(
            Long.MAX_VALUE, content -> stored.set(OrderBook.readSnapshotSettings(content)))
        == null) {
      throw new NovaraException("the files have no valid metadata, snapshot or start of an epoch");
    }
    return Objects.requireNonNull(stored.get());
  }

  private void reportMissingSteps(long lastMissingStep) {
    OptionalLong nextStep = log.findFirstReplayableStep(lastMissingStep);
    throw new NovaraException(
        "steps %d to %d are missing from the directory and its archive: put their files back, or add those of another replica%s"
            .formatted(
                cursor.getLastStep() + 1,
                lastMissingStep,
                nextStep.isPresent() ? ", or use --from " + nextStep.getAsLong() : ""));
  }

  private final class Pass implements StoredLog.Visitor, ResultSink {
    private final long firstStep;
    private final long lastStep;
    private final Predicate<FeedRecord> listener;
    private final Consumer<String> defectListener;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[FeedRecord.BYTES]);
    private final FeedStep step = new FeedStep();
    private final FeedEvent event = new FeedEvent();
    private final ResultRecorder recorder = new ResultRecorder(book, this);
    private boolean hasResults = true;
    private boolean isListening = true;

    Pass(
        long firstStep,
        long lastStep,
        Predicate<FeedRecord> listener,
        Consumer<String> defectListener) {
      this.firstStep = firstStep;
      this.lastStep = lastStep;
      this.listener = listener;
      this.defectListener = defectListener;
      step.wrap(buffer, 0);
      event.wrap(buffer, 0);
    }

    @Override
    public boolean onBlock(BlockHeader block) {
      if (hasResults && !cursor.isFollowedBy(block)) {
        throw new MalformedDataException("it does not follow block " + cursor.getBlockIndex());
      }
      cursor.advanceTo(block);
      StepBatch steps = decoder.decodeTimedSteps(block);
      writer.beginBlock(block, steps);
      for (records.wrap(block); block.getFirstStep() >= firstStep && records.tryAdvance(); ) {
        recordListener.onGatewayRecord(
            block.getFirstStep(),
            steps.getTimeMicros(0),
            records.getFirm(),
            records.getBuffer(),
            records.getOffset(),
            records.getLength());
      }
      if (!hasResults) {
        for (int index = 0; index < steps.getCount(); index++) {
          addStep(index, 0, 0, 0);
        }
      } else if (block.getLastStep() < firstStep) {
        book.applyAll(steps);
      } else {
        book.applyInBatches(steps, recorder);
      }
      long endStep = Math.min(lastStep, block.getLastStep());
      stepCounter.accept(Math.max(0, endStep + 1 - Math.max(firstStep, block.getFirstStep())));
      return isListening && block.getLastStep() < lastStep;
    }

    @Override
    public void onDefect(String description) {
      hasResults = false;
      defectListener.accept(description);
    }

    @Override
    public void addStep(int index, int resultCode, long resultDetail, int removedLevel) {
      writer.addStep(index, resultCode, resultDetail, removedLevel);
      if (includesSteps || (includesWriterSteps && getFirstRecordStep(readLastFirm()) != 0)) {
        passLastRecord(step);
      }
    }

    @Override
    public void addEvent(long header, long takerOrderId, long makerOrderId, long priceQuantity) {
      writer.addEvent(header, takerOrderId, makerOrderId, priceQuantity);
      passLastRecord(event);
    }

    private int readLastFirm() {
      return StepBatch.unpackFirm(
          ring.getWord(ring.getWritePosition() - 1, FeedRecord.HEADER_WORD));
    }

    private void passLastRecord(FeedRecord flyweight) {
      for (int index = 0; index < FeedRecord.WORD_COUNT; index++) {
        buffer.putLong(
            index * Long.BYTES, ring.getWord(ring.getWritePosition() - 1, index), LITTLE_ENDIAN);
      }
      if (isListening && flyweight.getStep() >= firstStep && flyweight.getStep() <= lastStep) {
        isListening = listener.test(flyweight);
      }
    }
  }
}
