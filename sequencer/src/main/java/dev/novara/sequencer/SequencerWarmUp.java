package dev.novara.sequencer;

import dev.novara.book.OrderBook;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.proposer.QuorumClock;
import dev.novara.consensus.warmup.ElectionWarmUp;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.BlockValidator;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.sequencer.publish.EventPublisher;
import dev.novara.sequencer.replication.StepClock;
import dev.novara.sequencer.round.RoundWarmUp;
import java.lang.foreign.Arena;
import org.agrona.concurrent.SystemEpochMicroClock;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/** Compiles the path of a step on scratch objects: rounds, events, encoding and the standby. */
final class SequencerWarmUp {
  private static final VenueSettings VENUE = RoundWarmUp.VENUE;
  private static final int EVENT_RING_CAPACITY = 1024;
  private static final int[] BLOCK_STEP_COUNTS = {1, 2000, 100, 500, 1, 20, 1, 7000};

  private final OrderBook standbyBook;
  private final EventPublisher eventPublisher;
  private final BlockEncoder encoder = new BlockEncoder(BlockHeader.MAX_STEPS, VENUE.laneCount());
  private final BlockValidator validator = new BlockValidator();
  private final BlockDecoder decoder = new BlockDecoder();
  private final StepBatch blockSteps = new StepBatch(BlockHeader.MAX_STEPS);
  private final UnsafeBuffer block = new UnsafeBuffer(new byte[BlockHeader.MAX_BLOCK_BYTES]);
  private final StepClock stepClock =
      new StepClock(
          SystemNanoClock.INSTANCE,
          new SystemEpochMicroClock(),
          new QuorumClock(EventLog.DISABLED));
  private int blockCount;

  private SequencerWarmUp(OrderBook standbyBook, EventFiles files) {
    this.standbyBook = standbyBook;
    eventPublisher = new EventPublisher(files, 0);
    eventPublisher.startEpoch(1, 1);
    encoder.encodeEpochStart(1, VENUE, block, 0);
  }

  static void run() {
    try (Arena arena = Arena.ofConfined();
        var book = new OrderBook(VENUE)) {
      var eventSettings = new EventSettings(VENUE.laneCount(), 1, EVENT_RING_CAPACITY, 8);
      var warmUp = new SequencerWarmUp(book, EventFiles.allocate(arena, eventSettings));
      RoundWarmUp.run(warmUp::processRound);
    }
    ElectionWarmUp.run();
  }

  private void processRound(StepBatch steps, EventBatch events) {
    eventPublisher.publish(events);
    System.arraycopy(
        steps.getWords(),
        0,
        blockSteps.getWords(),
        blockSteps.getCount() * StepBatch.WORDS_PER_STEP,
        steps.getCount() * StepBatch.WORDS_PER_STEP);
    blockSteps.setCount(blockSteps.getCount() + steps.getCount());
    if (blockSteps.getCount() >= BLOCK_STEP_COUNTS[blockCount % BLOCK_STEP_COUNTS.length]) {
      blockCount++;
      stepClock.update();
      int length = encoder.encodeSteps(blockSteps, 0, blockSteps.getCount(), stepClock, block, 0);
      decoder.decodeSteps(validator.validate(block, 0, length), blockSteps);
      standbyBook.applyAll(blockSteps);
      blockSteps.setCount(0);
    }
  }
}
