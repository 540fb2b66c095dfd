package dev.novara.sequencer.replication;

import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.sequencer.replication.BookUpdateQueue.Update;
import java.util.function.Consumer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.MessageHandler;

/** Decodes the log ahead of a standby's round thread, on the otherwise idle encoder thread. */
final class LogDecoder {
  private final PipelineQueues queues;
  private final BookUpdateQueue updates;
  private final Consumer<LogPosition> epochStartListener;
  private final BlockDecoder decoder = new BlockDecoder();
  private final BlockHeader header = new BlockHeader();
  private final MessageHandler messageHandler = this::onMessage;

  LogDecoder(PipelineQueues queues, Consumer<LogPosition> epochStartListener) {
    this.queues = queues;
    this.epochStartListener = epochStartListener;
    updates = queues.getBookUpdates();
  }

  /** Decodes at most one message of the log ring, and returns their count. */
  int decodeMessage() {
    return updates.isFull() ? 0 : queues.getLogRing().read(messageHandler, 1);
  }

  private void onMessage(int type, MutableDirectBuffer buffer, int offset, int length) {
    Update update = updates.claimUpdate();
    switch (type) {
      case PipelineQueues.BLOCK_MESSAGE -> {
        decoder.decodeSteps(header.wrap(buffer, offset), update.steps);
        update.lastStep = header.getLastStep();
      }
      case PipelineQueues.SNAPSHOT_MESSAGE -> {
        BookSnapshot snapshot = queues.takeSnapshot();
        update.snapshot = snapshot;
        update.lastStep = snapshot.position().lastStep();
      }
      default -> {
        LogPosition epochStart = LogPosition.decode(buffer, offset);
        update.startedEpoch = epochStart.epoch();
        update.lastStep = epochStart.lastStep();
        epochStartListener.accept(epochStart);
      }
    }
    updates.publishUpdate();
  }
}
