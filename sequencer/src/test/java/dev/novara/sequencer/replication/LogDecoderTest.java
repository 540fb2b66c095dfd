package dev.novara.sequencer.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.sequencer.replication.BookUpdateQueue.Update;
import dev.novara.sequencer.replication.PipelineQueues.Word;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LogDecoderTest {
  private static final VenueSettings VENUE = new VenueSettings(1, 1, 1);
  private static final int MAX_BLOCK_STEPS = 64;

  private final PipelineQueues queues =
      new PipelineQueues(
          new ConsensusSettings(
              VENUE,
              Collections.nCopies(
                  Limits.REPLICA_COUNT, InetSocketAddress.createUnresolved("unused", 1)),
              2,
              1000,
              1000,
              1000,
              100,
              MAX_BLOCK_STEPS,
              1 << 20),
          0);
  private final BookUpdateQueue updates = queues.getBookUpdates();
  private final List<LogPosition> epochStarts = new ArrayList<>();
  private final LogDecoder decoder = new LogDecoder(queues, epochStarts::add);

  @Test
  void keepsTheOrderOfTheLogWhileTheRoundThreadIsBehind() {
    int blockCount = 20;
    LogPosition end = offerBlocks(blockCount);
    assertThat(queues.offerStart(end)).isTrue();

    for (int step = 1; step <= blockCount; step++) {
      Update update = decodeAndPeekUpdate();
      assertThat(update.steps.getCount()).isOne();
      assertThat(update.steps.getClientOrderId(0)).isEqualTo(step);
      assertThat(update.lastStep).isEqualTo(step);
      assertThat(update.startedEpoch).isZero();
      updates.releaseUpdate();
    }

    Update start = decodeAndPeekUpdate();
    assertThat(start.steps.getCount()).isZero();
    assertThat(start.startedEpoch).isOne();
    assertThat(epochStarts).containsExactly(end);
  }

  /** Otherwise a sequencer that rebuilds its book reports that it can take over. */
  @Test
  void aBookThatASnapshotWillReplaceCountsAsEmpty() {
    queues.setWord(Word.APPLIED_STEP, 1_000_000);

    assertThat(queues.offerSnapshot(BookSnapshot.INITIAL)).isTrue();

    assertThat(queues.getAppliedStep()).isZero();
    assertThat(decodeAndPeekUpdate().snapshot).isEqualTo(BookSnapshot.INITIAL);
    assertThat(queues.getAppliedStep()).isZero();
  }

  private Update decodeAndPeekUpdate() {
    while (decoder.decodeMessage() > 0) {
      // It runs ahead until the queue is full.
    }
    return requireNonNull(updates.peekUpdate());
  }

  /** Offers blocks of one step each, and returns the position of the last one. */
  private LogPosition offerBlocks(int blockCount) {
    var encoder = new BlockEncoder(1);
    var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(1)]);
    encoder.encodeEpochStart(1, VENUE, buffer, 0);
    for (int step = 1; step <= blockCount; step++) {
      var steps = new StepBatch(1);
      steps.add(0, OrderType.LIMIT, 0, step, 1, 1, 0);
      encoder.encodeSteps(steps, 0, 1, buffer, 0);
      assertThat(queues.offerBlock(new BlockHeader().wrap(buffer, 0))).isTrue();
    }
    return encoder.getCursor().getPosition();
  }
}
