package dev.novara.client;

import dev.novara.client.recovery.ClientState;
import dev.novara.client.recovery.OpenQueue;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import org.agrona.UnsafeApi;

/**
 * A request and its first response. The object is reused, and valid only during a callback. A
 * result is named by its epoch and step.
 */
public final class Response {
  /** The bits of a response's or event's sequence number that stay consecutive across a boot. */
  public static final long SEQUENCE_COUNT_MASK = (1L << 36) - 1;

  /** The result code of a BUSY response. */
  public static final int BUSY_CODE = 0;

  // An entry of the state file. The header word is a StepBatch header with the result code in bits
  // 24-31 and the epoch in bits 32-63.
  public static final int ENTRY_BYTES = 64;
  public static final int SEQUENCE_OFFSET = 24;
  public static final int CLIENT_ORDER_ID_OFFSET = 32;
  public static final int TARGET_ORDER_ID_OFFSET = 40;
  public static final int PRICE_QUANTITY_OFFSET = 48;
  public static final int DETAIL_OFFSET = 56;
  public static final int REQUEST_HEADER_MASK = 0xFF_FFFF;
  public static final int CODE_SHIFT = 24;

  /** The entry of a result, or for BUSY the saved request of {@link ClientState}. */
  private long address;

  private boolean isBusy;
  private long busySequence;

  private final BusyCauseSource busyCauseSource;

  public Response(BusyCauseSource busyCauseSource) {
    this.busyCauseSource = busyCauseSource;
  }

  public Response wrap(long entryAddress) {
    address = entryAddress;
    isBusy = false;
    return this;
  }

  /** A BUSY response has no entry, so that shedding a request costs no copy of it. */
  Response wrapBusy(long sequence, long requestAddress) {
    address = requestAddress;
    isBusy = true;
    busySequence = sequence;
    return this;
  }

  /** Returns the value that {@link LaneClient#getNextSequence} had when the request was offered. */
  public long getSequence() {
    return isBusy ? busySequence : UnsafeApi.getLong(address + SEQUENCE_OFFSET);
  }

  /** Returns the clock reading that the request was offered with. */
  public long getEnqueueNanos() {
    return getRequestWord(OpenQueue.TIME_OFFSET, ClientState.REQUEST_TIME_WORD);
  }

  public ResponseStatus getStatus() {
    int code = getResultCode();
    if (code == BUSY_CODE) {
      return ResponseStatus.BUSY;
    }
    if (ResultCode.isRejection(code)) {
      return ResponseStatus.REJECTED;
    }
    return code == ResultCode.FILLED ? ResponseStatus.FILLED : ResponseStatus.ACCEPTED;
  }

  public boolean isBusy() {
    return isBusy;
  }

  /** Returns why the response is BUSY. Only this call pays for finding out. */
  public BusyCause getBusyCause() {
    return isBusy ? busyCauseSource.readCause(busySequence, getEnqueueNanos()) : BusyCause.NONE;
  }

  public RejectReason getRejectReason() {
    return RejectReason.fromCode(getResultCode());
  }

  /**
   * Returns true for a long order. Its traded quantity is partial, and an {@link
   * EventKind#COMPLETE} event brings the totals.
   */
  public boolean isPending() {
    return getResultCode() == ResultCode.PENDING;
  }

  /** Returns the epoch of the result, or 0 for BUSY. */
  public int getEpoch() {
    return (int) (getResultWord(OpenQueue.HEADER_OFFSET) >>> 32);
  }

  /** Returns the step of the result, or 0 for BUSY. */
  public long getStep() {
    return getResultWord(OpenQueue.STEP_OFFSET);
  }

  public int getTradedQuantity() {
    return getResultCode() == ResultCode.DUPLICATE_ID ? 0 : (int) getDetail();
  }

  /** Returns the quantity that rests under this request's client order id. */
  public int getRestingQuantity() {
    if (getResultCode() != ResultCode.RESTING) {
      return 0;
    }
    if (StepBatch.unpackType(getHeader()) == OrderType.AMEND) {
      return getRemovedQuantity() + getQuantity() - getTradedQuantity();
    }
    boolean keepsQuantity = (StepBatch.unpackFlags(getHeader()) & OrderFlags.KEEP_QUANTITY) != 0;
    return (keepsQuantity ? Math.min(getQuantity(), getRemovedQuantity()) : getQuantity())
        - getTradedQuantity();
  }

  /** Returns the quantity that a cancel, reduce or replace removed from its target. */
  public int getRemovedQuantity() {
    return getResultCode() == ResultCode.DUPLICATE_ID ? 0 : (int) (getDetail() >>> 32);
  }

  /** Returns the firm's last applied id for {@link RejectReason#DUPLICATE_ID}, otherwise 0. */
  public long getLastAppliedId() {
    return getResultCode() == ResultCode.DUPLICATE_ID ? getDetail() : 0;
  }

  public int getFirm() {
    return StepBatch.unpackFirm(getHeader());
  }

  public RequestType getType() {
    return RequestType.fromCode(StepBatch.unpackType(getHeader()));
  }

  /** Returns the side of a new order. It has no meaning for a request with a target. */
  public Side getSide() {
    return Side.fromFlags(StepBatch.unpackFlags(getHeader()));
  }

  public long getClientOrderId() {
    return getRequestWord(CLIENT_ORDER_ID_OFFSET, 1);
  }

  public long getTargetOrderId() {
    return getRequestWord(TARGET_ORDER_ID_OFFSET, 2);
  }

  public int getPrice() {
    return (int) getPriceQuantity();
  }

  public int getQuantity() {
    return (int) (getPriceQuantity() >>> 32);
  }

  /** Returns the request's {@link StepBatch} header word: firm, {@link OrderType} and flags. */
  public long getHeader() {
    return getRequestWord(OpenQueue.HEADER_OFFSET, 0) & REQUEST_HEADER_MASK;
  }

  /** Returns the request's {@link StepBatch} price and quantity word. */
  public long getPriceQuantity() {
    return getRequestWord(PRICE_QUANTITY_OFFSET, 3);
  }

  /** Returns a {@link ResultCode}, or {@link #BUSY_CODE}. */
  public int getResultCode() {
    return (int) getResultWord(OpenQueue.HEADER_OFFSET) >>> CODE_SHIFT;
  }

  /** Returns the word that holds the traded and removed quantities, or the last applied id. */
  public long getDetail() {
    return getResultWord(DETAIL_OFFSET);
  }

  @Override
  public String toString() {
    return "%s of %s %d of firm %d at epoch %d, step %d"
        .formatted(getStatus(), getType(), getClientOrderId(), getFirm(), getEpoch(), getStep());
  }

  private long getRequestWord(int entryOffset, int savedWordIndex) {
    return UnsafeApi.getLong(address + (isBusy ? savedWordIndex * Long.BYTES : entryOffset));
  }

  private long getResultWord(int entryOffset) {
    return isBusy ? 0 : UnsafeApi.getLong(address + entryOffset);
  }
}
