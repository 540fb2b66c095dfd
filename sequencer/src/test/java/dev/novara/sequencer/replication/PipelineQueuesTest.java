package dev.novara.sequencer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.protocol.Limits;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockHash;
import dev.novara.protocol.block.LogPosition;
import dev.novara.sequencer.replication.PipelineQueues.Word;
import java.net.InetSocketAddress;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class PipelineQueuesTest {
  private static final long TIMEOUT_NANOS = 1000;

  private final PipelineQueues queues =
      new PipelineQueues(
          new ConsensusSettings(
              new VenueSettings(1, 1, 1),
              Collections.nCopies(
                  Limits.REPLICA_COUNT, InetSocketAddress.createUnresolved("unused", 1)),
              2,
              TIMEOUT_NANOS,
              1000,
              1000,
              100,
              64,
              1 << 20),
          0);
  private long nowNanos;

  @Test
  void anActiveEncoderMayStallForTheSettleTime() {
    queues.offerStart(new LogPosition(1, 0, 1, BlockHash.ZERO, 0));
    runTimeouts(1, Word.ROUND_CYCLE_COUNT, Word.ENCODER_CYCLE_COUNT);

    assertThat(runTimeouts(9, Word.ROUND_CYCLE_COUNT)).isTrue();
    assertThat(runTimeouts(2, Word.ROUND_CYCLE_COUNT)).isFalse();
  }

  @Test
  void aStalledRoundThreadOrStandbyEncoderCountsAtOnce() {
    assertThat(runTimeouts(1, Word.ROUND_CYCLE_COUNT, Word.ENCODER_CYCLE_COUNT)).isTrue();
    assertThat(runTimeouts(1, Word.ROUND_CYCLE_COUNT)).isFalse();
    queues.offerStart(new LogPosition(1, 0, 1, BlockHash.ZERO, 0));
    assertThat(runTimeouts(1, Word.ENCODER_CYCLE_COUNT)).isFalse();
  }

  /** Returns whether the pipeline is advancing afterwards. */
  private boolean runTimeouts(int timeoutCount, Word... advancingWords) {
    for (int count = 0; count < 10 * timeoutCount; count++) {
      nowNanos += TIMEOUT_NANOS / 10;
      for (Word word : advancingWords) {
        queues.incrementWord(word);
      }
      queues.sampleCycleCounts(nowNanos);
    }
    return queues.isAdvancing(nowNanos);
  }
}
