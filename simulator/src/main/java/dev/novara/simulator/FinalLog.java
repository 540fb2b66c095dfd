package dev.novara.simulator;

import dev.novara.book.OrderBook;
import dev.novara.book.StepListener;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Limits;
import dev.novara.protocol.RejectionTag;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHash;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.lane.EventWords;
import dev.novara.simulator.Violation.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/** Every block that any replica has ever exposed as final, and the results of replaying them. */
final class FinalLog implements AutoCloseable {
  /** The four {@link StepBatch} words. */
  record Input(long header, long clientOrderId, long targetOrderId, long priceQuantity) {}

  /** A first response. All fields are 0 for BUSY. */
  record Result(int epoch, long step, int code, long detail) {
    static final Result BUSY = new Result(0, 0, 0, 0);
  }

  record Step(Input input, Result result) {}

  /** The four {@link EventWords} words. */
  record Event(long header, long step, long orderId, long priceQuantity) {}

  private final VenueSettings venue;
  private final OrderBook book;
  private final BlockDecoder decoder = new BlockDecoder();
  private final StepBatch batch;
  private final List<BlockHash> blockHashes = new ArrayList<>(List.of(BlockHash.ZERO));
  private final List<Step> steps = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private final List<BlockHeader> blocks = new ArrayList<>();
  private long inheritedStep;
  private int epochCount;
  private long lastTimeMicros = StepBatch.NO_TIME + 1;

  FinalLog(VenueSettings venue, int maxBlockSteps) {
    this.venue = venue;
    book = new OrderBook(venue);
    batch = new StepBatch(maxBlockSteps);
  }

  /** Checks {@code block} against the known one at its index, or appends it if it is the next. */
  void recordBlock(BlockHeader block, String sourceName) {
    int index = Math.toIntExact(block.getBlockIndex());
    boolean isKnown = index < blockHashes.size();
    if (!block.getPreviousHash().equals(blockHashes.get(index - 1))
        || (isKnown && !block.getHash().equals(blockHashes.get(index)))) {
      throw new Violation(
          Kind.FINAL_CHANGED,
          "%s exposes block %d of epoch %d as final, but another log was final up to that index"
              .formatted(sourceName, index, block.getEpoch()));
    }
    if (isKnown) {
      return;
    }
    if (block.getFirstStep() != getLastStep() + 1) {
      throw new Violation(
          Kind.DIVERGENCE,
          "block %d starts at step %d, after step %d"
              .formatted(index, block.getFirstStep(), getLastStep()));
    }
    blockHashes.add(block.getHash());
    var copy = new UnsafeBuffer(new byte[block.getLength()]);
    copy.putBytes(0, block.getBuffer(), block.getOffset(), block.getLength());
    blocks.add(new BlockHeader().wrap(copy, 0));
    epochCount += block.isEpochStart() ? 1 : 0;
    decoder.decodeTimedSteps(block, batch);
    checkTimes(block);
    book.applyAll(batch, new Recorder(block.getEpoch()));
  }

  /** Starts the log with the blocks that a restore must keep. */
  void inheritBlocks(List<BlockHeader> inherited) {
    inherited.forEach(block -> recordBlock(block, "the backup"));
    inheritedStep = getLastStep();
  }

  /** Returns the last step that an earlier cluster made, or 0. */
  long getInheritedStep() {
    return inheritedStep;
  }

  List<BlockHeader> getBlocks() {
    return List.copyOf(blocks);
  }

  BlockHeader getBlock(long blockIndex) {
    return blocks.get(Math.toIntExact(blockIndex - 1));
  }

  private void checkTimes(BlockHeader block) {
    for (int index = 0; index < batch.getCount(); index++) {
      if (batch.getTimeMicros(index) < lastTimeMicros) {
        throw new Violation(
            Kind.DIVERGENCE,
            "step %d has the time %d, expected at least %d"
                .formatted(
                    block.getFirstStep() + index, batch.getTimeMicros(index), lastTimeMicros));
      }
      lastTimeMicros = batch.getTimeMicros(index);
    }
  }

  long getLastBlockIndex() {
    return blockHashes.size() - 1L;
  }

  long getLastStep() {
    return steps.size();
  }

  int getEpochCount() {
    return epochCount;
  }

  Step getStep(long step) {
    return steps.get(Math.toIntExact(step - 1));
  }

  /** Returns whether the log gives {@code step} to {@code epoch}. */
  boolean containsStep(int epoch, long step) {
    return step >= 1 && step <= getLastStep() && getStep(step).result.epoch == epoch;
  }

  List<Event> getEvents(int lane) {
    return getEvents(event -> venue.getLane(EventWords.unpackFirm(event.header)) == lane);
  }

  List<Event> getEvents(Predicate<Event> filter) {
    return events.stream().filter(filter).toList();
  }

  int countOpenOrders(int firm) {
    return book.getOpenOrders(firm).size();
  }

  long computeStateHash() {
    return book.computeStateHash();
  }

  /** Also compares each firm's first order step, which the state hash does not cover. */
  boolean hasSameState(OrderBook other) {
    return other.computeStateHash() == book.computeStateHash()
        && IntStream.range(0, Limits.MAX_FIRMS)
            .filter(book.getControls()::hasFirm)
            .allMatch(firm -> findFirstOrderStep(other, firm) == findFirstOrderStep(book, firm));
  }

  private static long findFirstOrderStep(OrderBook source, int firm) {
    return source
        .getControls()
        .findFirstOrderStep(firm, source.getLastOrderId(firm), source.getLastStep());
  }

  @Override
  public void close() {
    book.close();
  }

  private final class Recorder implements StepListener {
    private final int epoch;

    Recorder(int epoch) {
      this.epoch = epoch;
    }

    @Override
    public void onStep(int index, int resultCode, long resultDetail) {
      long[] words = batch.getWords();
      int offset = index * StepBatch.WORDS_PER_STEP;
      var input =
          new Input(
              words[offset],
              RejectionTag.toClientOrderId(batch.getType(index), batch.getClientOrderId(index)),
              words[offset + StepBatch.TARGET_ORDER_ID_WORD],
              words[offset + StepBatch.PRICE_QUANTITY_WORD]);
      steps.add(new Step(input, new Result(epoch, steps.size() + 1L, resultCode, resultDetail)));
      onResume(index);
    }

    @Override
    public void onResume(int index) {
      EventBatch bookEvents = book.getEvents();
      for (int eventIndex = 0; eventIndex < bookEvents.getCount(); eventIndex++) {
        EventWords.split(
            epoch,
            bookEvents,
            eventIndex,
            (header, step, orderId, priceQuantity) ->
                events.add(new Event(header, step, orderId, priceQuantity)));
      }
    }
  }
}
