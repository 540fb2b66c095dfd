package dev.novara.consensus.messages;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.net.Network.Connection;

/** Keeps the {@link HistoryReceiver} of one connection current, by differences of bounded size. */
public final class HistorySender {
  /** Makes the entries of one message about a third of a batch. */
  private static final int BATCH_BYTES_PER_ENTRY = 64;

  private final Connection connection;
  private final int batchBytes;
  private EpochHistory sent = EpochHistory.EMPTY;
  private boolean isComplete = true;

  public HistorySender(Connection connection, int batchBytes) {
    this.connection = connection;
    this.batchBytes = batchBytes;
  }

  /** Returns true once all of {@code history} is sent, and false while the send queue is full. */
  @SuppressWarnings("ReferenceEquality")
  public // The history is immutable, and equals is linear.
  boolean sendHistory(EpochHistory history, MessageWriter writer) {
    while (!isComplete || history != sent) {
      int keptCount = history.countCommonEntries(sent);
      int count =
          Math.min(history.entries().size(), keptCount + batchBytes / BATCH_BYTES_PER_ENTRY);
      boolean isLast = count == history.entries().size();
      if (!(isComplete && isLast) && connection.getQueuedBytes() >= batchBytes) {
        return false;
      }
      writer.writeHistoryUpdate(keptCount, history.entries().subList(keptCount, count), isLast);
      writer.sendTo(connection);
      sent = history.getFirstEntries(count);
      isComplete = isLast;
    }
    return true;
  }
}
