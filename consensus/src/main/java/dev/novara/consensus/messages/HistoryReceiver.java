package dev.novara.consensus.messages;

import dev.novara.consensus.codec.Flag;
import dev.novara.consensus.codec.HistoryUpdateDecoder;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;

/** Assembles the epoch history that the {@link HistorySender} of one connection sends. */
public final class HistoryReceiver {
  private final HistoryUpdateDecoder update = new HistoryUpdateDecoder();
  private EpochHistory received = EpochHistory.EMPTY;
  private EpochHistory history = EpochHistory.EMPTY;

  public void onHistoryUpdate(MessageReader reader) {
    int keptCount = reader.readFields(update).keptCount();
    if (keptCount < 0 || keptCount > received.entries().size()) {
      throw new MalformedDataException(
          "history update keeps " + keptCount + " of " + received.entries().size() + " epochs");
    }
    received = received.getFirstEntries(keptCount);
    reader.beginData();
    for (EpochHistory.Entry entry : reader.readHistoryEntries()) {
      received = received.withEntry(entry);
    }
    if (update.lastRaw() == Flag.TRUE.value()) {
      history = received;
    }
  }

  /** Returns the last history that arrived completely. */
  public EpochHistory getHistory() {
    return history;
  }
}
