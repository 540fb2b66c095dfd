package dev.novara.replica.feed;

import dev.novara.platform.process.Counters;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.LogReader;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.status.AtomicCounter;

/**
 * A prototype: it finds the fences and requests of the network lanes in the final blocks, without a
 * book. Its records lack results and fills, and no subscriber reads them yet.
 */
final class NetworkStepScanner implements Agent {
  private final LogReader reader;
  private final BlockDecoder decoder = new BlockDecoder();
  private final FeedRecordRing ring = new FeedRecordRing(1 << 18);
  private final boolean[] networkFirmFlags = new boolean[1 << 16];
  private final AtomicCounter scannedStep;

  NetworkStepScanner(BlockLog log, VenueSettings venue, long laneMask, Counters counters) {
    reader = log.newReader();
    scannedStep = counters.getCounter("scanned_step");
    for (int firm = 0; firm < venue.firmCount(); firm++) {
      networkFirmFlags[firm] = (laneMask >>> venue.getLane(firm) & 1) != 0;
    }
    ring.restart(1);
  }

  @Override
  public int doWork() {
    BlockHeader block = reader.readFinalBlock();
    if (block == null) {
      return 0;
    }
    StepBatch steps = decoder.decodeSteps(block);
    long[] words = steps.getWords();
    for (int index = 0; index < steps.getCount(); index++) {
      int offset = index * StepBatch.WORDS_PER_STEP;
      if (networkFirmFlags[StepBatch.unpackFirm(words[offset])]) {
        ring.append(
            block.getFirstStep() + index,
            FeedRecord.packStepHeader(words[offset], 0),
            words[offset + StepBatch.CLIENT_ORDER_ID_WORD],
            words[offset + StepBatch.TARGET_ORDER_ID_WORD],
            words[offset + StepBatch.PRICE_QUANTITY_WORD],
            0,
            block.getEpoch(),
            0);
      }
    }
    ring.publish(block.getLastStep());
    scannedStep.setRelease(block.getLastStep());
    return 1;
  }

  @Override
  public void onClose() {
    reader.close();
    ring.close();
  }

  @Override
  public String roleName() {
    return "scanner";
  }
}
