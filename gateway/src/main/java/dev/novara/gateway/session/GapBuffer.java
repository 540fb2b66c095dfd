package dev.novara.gateway.session;

import dev.novara.gateway.transport.MessageReader;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;

/**
 * The received messages that follow a sequence gap. QuickFIX/J never sees one early, because its
 * own queue has no limit, survives a reset, and is processed all at once.
 */
final class GapBuffer {
  /** Further messages are dropped. The ResendRequest has no end, so the firm sends them again. */
  private static final int MAX_MESSAGE_COUNT = 256;

  /** Stands for a message that was acted on when it arrived. */
  private static final String PROCESSED = "";

  /** How long a gap may remain unchanged before its messages are requested again. */
  static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record BufferedMessage(String text, boolean wasMissing) {}

  private final SessionStore store;
  private final NanoClock clock;
  private final TreeMap<Integer, BufferedMessage> messagesByNumber = new TreeMap<>();

  /** The last missing number when the latest ResendRequest was sent. */
  private int requestedNumber;

  /** The highest number that arrived after a gap. */
  private int highestNumber;

  /** The number of the last message that has left this buffer and was never missing. */
  private int inOrderNumber;

  // The first missing number, and since when it has been missing or requested.
  private int missingNumber;
  private long missingNanos;

  GapBuffer(SessionStore store, NanoClock clock) {
    this.store = store;
    this.clock = clock;
  }

  /** Keeps {@code message}, or only its {@code number} if it is null, until the gap is filled. */
  void addMessage(int number, @Nullable Message message) {
    // A resend that replaces a buffered original is as certain as one of a missing message.
    boolean isOriginal =
        message != null
            && !message.getHeader().isSetField(OrigSendingTime.FIELD)
            && !MessageFields.isSet(message.getHeader(), PossDupFlag.FIELD);
    BufferedMessage previous = messagesByNumber.get(number);
    boolean wasMissing =
        previous == null ? number <= highestNumber || isOriginal : previous.wasMissing();
    highestNumber = Math.max(highestNumber, number);
    if (messagesByNumber.size() < MAX_MESSAGE_COUNT) {
      String text = message == null ? PROCESSED : message.toRawString();
      messagesByNumber.put(number, new BufferedMessage(text, wasMissing));
    }
  }

  /**
   * Returns true if the gap before {@code number} needs a ResendRequest, which the caller sends.
   */
  boolean claimResendRequest(int number) {
    if (store.getNextTargetMsgSeqNum() <= requestedNumber) {
      return false;
    }
    requestedNumber = number - 1;
    return true;
  }

  /** Returns whether the message that is being processed arrived after a later one. */
  boolean isExpectedMessageMissing() {
    return hasGap() && store.getNextTargetMsgSeqNum() != inOrderNumber;
  }

  private boolean hasGap() {
    return store.getNextTargetMsgSeqNum() <= highestNumber;
  }

  /** Like {@link #claimResendRequest}, for a gap whose resend was garbled or never came. */
  boolean claimRepeatedResendRequest() {
    if (!hasGap()) {
      return false;
    }
    int expectedNumber = store.getNextTargetMsgSeqNum();
    boolean isUnchanged = expectedNumber == missingNumber;
    if (isUnchanged && clock.nanoTime() - missingNanos < RETRY_INTERVAL_NANOS) {
      return false;
    }
    missingNumber = expectedNumber;
    missingNanos = clock.nanoTime();
    return isUnchanged;
  }

  /** Removes and returns the message with the expected sequence number, or null. */
  @Nullable Message removeNextMessage() {
    while (!messagesByNumber.isEmpty()
        && messagesByNumber.firstKey() <= store.getNextTargetMsgSeqNum()) {
      var entry = messagesByNumber.pollFirstEntry();
      if (entry.getKey() == store.getNextTargetMsgSeqNum()) {
        if (!entry.getValue().text().equals(PROCESSED)) {
          inOrderNumber = entry.getValue().wasMissing() ? 0 : entry.getKey();
          return Objects.requireNonNull(MessageReader.parseMessage(entry.getValue().text()));
        }
        store.incrNextTargetMsgSeqNum();
      }
    }
    return null;
  }

  void clear() {
    messagesByNumber.clear();
    requestedNumber = 0;
    highestNumber = 0;
    inOrderNumber = 0;
    missingNumber = 0;
  }
}
