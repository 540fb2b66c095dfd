package dev.novara.replica.storage.log;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.disk.RecordFrame;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** All that a log needs to continue after blocks that it does not read: their end and epochs. */
public record LogPrefix(LogPosition position, EpochHistory history) {
  public static final LogPrefix EMPTY = new LogPrefix(LogPosition.START, EpochHistory.EMPTY);

  /** Drops the entries of {@code history} that begin after {@code position}. */
  public LogPrefix {
    history = history.getPrefix(position.blockIndex());
    if (history.getLastEpoch() != position.epoch()
        || position.blockIndex() < 0
        || position.lastStep() < 0
        || (!history.entries().isEmpty()
            && history.entries().getLast().firstStep() - 1 > position.lastStep())) {
      throw new MalformedDataException(position + " contradicts its epoch history");
    }
  }

  public static LogPrefix decode(DirectBuffer buffer, int offset, int length, int version) {
    boolean hasTime = version > RecordFrame.OLDEST_VERSION;
    int positionBytes = hasTime ? LogPosition.BYTES : LogPosition.UNTIMED_BYTES;
    if (length < positionBytes) {
      throw new MalformedDataException("log position does not fit in " + length + " bytes");
    }
    return new LogPrefix(
        hasTime ? LogPosition.decode(buffer, offset) : LogPosition.decodeUntimed(buffer, offset),
        EpochHistory.decode(buffer, offset + positionBytes, length - positionBytes));
  }

  public void encode(MutableDirectBuffer buffer, int offset) {
    position.encode(buffer, offset);
    history.encode(buffer, offset + LogPosition.BYTES);
  }

  public int getEncodedLength() {
    return LogPosition.BYTES + history.getEncodedLength();
  }
}
