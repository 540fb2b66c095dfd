package dev.novara.gateway.link;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.Ranges;
import dev.novara.protocol.block.GatewayRecords;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressSession;
import dev.novara.protocol.ingress.UnbindCause;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;

/** A binding on an {@link IngressSession}. It answers the challenge, and counts the windows. */
final class SessionBinding implements FirmBinding, IngressSession.Listener {
  /** Sends the bind with {@code token}. */
  @FunctionalInterface
  interface Binder {
    IngressSession bind(long token, IngressSession.Listener listener);
  }

  private final Binder binder;
  private final FirmBinding.Listener listener;
  private final LongArrayQueue openIds = new LongArrayQueue(Long.MIN_VALUE);
  private IngressSession session;

  /** Is 0 unless it is bound. */
  private long token;

  private int windowBytes;
  private boolean isClosed;

  SessionBinding(Binder binder, FirmBinding.Listener listener) {
    this.binder = binder;
    this.listener = listener;
    session = binder.bind(0, this);
  }

  @Override
  public boolean hasCapacity() {
    return token != 0
        && openIds.size() < IngressMessages.MAX_OPEN_REQUESTS
        && windowBytes + GatewayRecords.HEADER_BYTES + MAX_RECORD_BYTES
            <= IngressMessages.RECORD_WINDOW_BYTES;
  }

  @Override
  public void sendRecord(byte[] record) {
    Ranges.checkRange("the length of a gateway record", record.length, 0, MAX_RECORD_BYTES);
    if (!hasCapacity()) {
      throw new IllegalStateException("sendRecord was called although hasCapacity is false");
    }
    if (record.length > 0) {
      windowBytes += GatewayRecords.HEADER_BYTES + record.length;
      session.sendRecord(token, new UnsafeBuffer(record), 0, record.length);
    }
  }

  @Override
  public void sendRequest(
      byte[] record, long header, long id, long targetId, long priceQuantity, long deadlineNanos) {
    sendRecord(record);
    var request = ByteBuffer.allocate(IngressMessages.REQUEST_BYTES).order(LITTLE_ENDIAN);
    request.putLong(header).putLong(id).putLong(targetId).putLong(priceQuantity);
    openIds.addLong(id);
    var buffer = new UnsafeBuffer(request.array());
    if (deadlineNanos == NO_DEADLINE) {
      session.sendRequests(token, buffer, 0, 1);
    } else {
      session.sendTimedRequest(token, buffer, 0, deadlineNanos);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    token = 0;
    session.close();
  }

  @Override
  public void onBound(long newToken, long fenceStep) {
    token = newToken;
    listener.onBound(IngressMessages.getEpoch(token), fenceStep);
  }

  @Override
  public void onUnbound(UnbindCause cause, long challenge) {
    token = 0;
    if (cause == UnbindCause.CHALLENGE) {
      session = binder.bind(challenge, this);
    } else {
      listener.onUnbound(cause);
    }
  }

  @Override
  public void onResponses(DirectBuffer buffer, int offset, int count) {
    for (int index = 0; index < count && !isClosed; index++) {
      int position = offset + index * IngressMessages.RESPONSE_BYTES;
      long result = IngressMessages.getWord(buffer, position, 0);
      listener.onResponse(
          openIds.pollLong(),
          IngressMessages.unpackResultCode(result),
          IngressMessages.unpackStep(result),
          IngressMessages.getWord(buffer, position, 1));
    }
  }

  @Override
  public void onRecordCredit(int byteCount) {
    windowBytes -= byteCount;
  }

  @Override
  public void onEvents(DirectBuffer buffer, int offset, int count) {}

  @Override
  public void onFinality(long finalStep) {}
}
