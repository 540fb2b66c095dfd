package dev.novara.client.remote;

import dev.novara.client.Response;
import dev.novara.client.SavedRequests;
import dev.novara.client.recovery.ClientState;
import dev.novara.protocol.ingress.IngressMessages;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.agrona.UnsafeApi;

/** A remote client's unanswered requests, in the layout that a BUSY {@link Response} reads. */
public final class RequestRing implements SavedRequests {
  public static final int CAPACITY = IngressMessages.MAX_OPEN_REQUESTS;

  private static final int REQUEST_BYTES = (ClientState.REQUEST_TIME_WORD + 1) * Long.BYTES;

  private final MemorySegment memory =
      Arena.ofAuto().allocate(Response.ENTRY_BYTES + (long) CAPACITY * REQUEST_BYTES, Long.BYTES);

  long answeredEnd;
  long nextSequence;

  public long getNextSequence() {
    return nextSequence;
  }

  public int getUnansweredCount() {
    return (int) (nextSequence - answeredEnd);
  }

  @Override
  public long getRequestAddress(long sequence) {
    return memory.address() + Response.ENTRY_BYTES + (sequence & (CAPACITY - 1)) * REQUEST_BYTES;
  }

  @Override
  public void setAnsweredEnd(long endSequence) {
    answeredEnd = endSequence;
  }

  /** Returns the address of the one entry that callbacks read. */
  long getScratchAddress() {
    return memory.address();
  }

  void addRequest(long header, long orderId, long targetId, long priceQuantity, long nowNanos) {
    long address = getRequestAddress(nextSequence++);
    UnsafeApi.putLong(address, header);
    UnsafeApi.putLong(address + Long.BYTES, orderId);
    UnsafeApi.putLong(address + 2 * Long.BYTES, targetId);
    UnsafeApi.putLong(address + 3 * Long.BYTES, priceQuantity);
    UnsafeApi.putLong(address + ClientState.REQUEST_TIME_WORD * Long.BYTES, nowNanos);
  }

  long getWord(long sequence, int wordIndex) {
    return UnsafeApi.getLong(getRequestAddress(sequence) + (long) wordIndex * Long.BYTES);
  }

  long getEnqueueNanos(long sequence) {
    return getWord(sequence, ClientState.REQUEST_TIME_WORD);
  }
}
