package dev.novara.protocol.lane;

import dev.novara.protocol.OrderType;
import java.lang.foreign.Arena;
import java.util.stream.LongStream;

/**
 * The file of one lane: a page with the {@link TailWord}, then one ring of 64-byte slots per seat.
 * A request and its first response share a slot, so both travel in one cache line.
 *
 * <pre>
 * slot  0  header: bits 0-23 as in StepBatch, 24-39 slack in ticks (0: the bound), 40-63 tag
 *       8  timestamp
 *      16  client order id
 *      24  target order id
 *      32  price and quantity
 *      40  response: bits 0-6 result code or 0 for none, 7 checksum flag, 8-39 epoch, 40-63 tag
 *      48  request: bits 0-31 handle of the target or 0, 32-35 scale of the slack, bit 63 set;
 *          response: step. Both can have a {@link SlotChecksum}.
 *      56  response: a ResultDetail
 * </pre>
 *
 * <p>A tag is the request's sequence number modulo 2^24. The word at 48 is never 0, so a client can
 * tell an erased response from none.
 */
public final class LaneLayout {
  public static final int SLOT_BYTES = 64;
  public static final int HEADER_OFFSET = 0;
  public static final int TIMESTAMP_OFFSET = 8;
  public static final int CLIENT_ORDER_ID_OFFSET = 16;
  public static final int TARGET_ORDER_ID_OFFSET = 24;
  public static final int PRICE_QUANTITY_OFFSET = 32;
  public static final int RESPONSE_OFFSET = 40;
  public static final int HANDLE_OFFSET = 48;
  public static final int STEP_OFFSET = 48;
  public static final int DETAIL_OFFSET = 56;

  public static final int TAG_BITS = 24;
  public static final int TAG_MASK = (1 << TAG_BITS) - 1;
  public static final int TAG_SHIFT = Long.SIZE - TAG_BITS;
  public static final int STEP_HEADER_MASK = 0xFFFFFF;

  private static final int TAIL_PAGE_BYTES = 4096;
  private static final int SLACK_BITS = 16;
  private static final int SLACK_SHIFT = 24;
  public static final long SLACK_MASK = ((1L << SLACK_BITS) - 1) << SLACK_SHIFT;
  static final long SLACK_SCALE_MASK = 0xFL << Integer.SIZE;

  private static final long CANCEL_TYPES =
      1 << OrderType.CANCEL | 1 << OrderType.REDUCE | 1 << OrderType.MASS_CANCEL;

  private LaneLayout() {}

  public static long getSizeBytes(LaneSettings settings) {
    return getRingOffset(settings, settings.seatCount());
  }

  /** Allocates adjacent lanes in private memory, and returns their addresses. */
  public static long[] allocateLanes(Arena arena, LaneSettings settings) {
    int laneCount = settings.venue().laneCount();
    long laneBytes = getSizeBytes(settings);
    long address = arena.allocate(laneCount * laneBytes, TAIL_PAGE_BYTES).address();
    return LongStream.range(0, laneCount).map(lane -> address + lane * laneBytes).toArray();
  }

  /** Tails differ in their page offset, or a sweep would load them all into one cache set. */
  public static long getTailOffset(int laneIndex) {
    return (long) laneIndex * SLOT_BYTES;
  }

  public static long getRingOffset(LaneSettings settings, int seat) {
    return TAIL_PAGE_BYTES + (long) seat * settings.ringCapacity() * SLOT_BYTES;
  }

  /**
   * Fills a slot. The request is enqueued once the tail word counts it.
   *
   * @param handleAndScale the target's handle or 0, OR the result of {@link #packSlackScale}
   */
  public static void writeRequest(
      SharedMemory memory,
      long slot,
      long header,
      long timestamp,
      long clientOrderId,
      long targetOrderId,
      long priceQuantity,
      long handleAndScale) {
    // A sequencer that reads the new timestamp must also read the new tag.
    memory.putLong(slot + HEADER_OFFSET, header);
    memory.putLongRelease(slot + TIMESTAMP_OFFSET, timestamp);
    memory.putLong(slot + CLIENT_ORDER_ID_OFFSET, clientOrderId);
    memory.putLong(slot + TARGET_ORDER_ID_OFFSET, targetOrderId);
    memory.putLong(slot + PRICE_QUANTITY_OFFSET, priceQuantity);
    memory.putLong(slot + RESPONSE_OFFSET, packNoResponse(getTag(header)));
    memory.putLong(
        slot + HANDLE_OFFSET,
        SlotChecksum.addRequestChecksum(
            handleAndScale | Long.MIN_VALUE,
            header,
            timestamp,
            clientOrderId,
            targetOrderId,
            priceQuantity));
  }

  /**
   * A {@code slackNanos} of 0 asks for the venue's bound. Any other needs {@link #packSlackScale}.
   */
  public static long packHeader(long stepHeader, int slackNanos, long sequence) {
    long slackUnits = toSlackTicks(slackNanos) >> getSlackScale(slackNanos);
    return (stepHeader & STEP_HEADER_MASK) | slackUnits << SLACK_SHIFT | sequence << TAG_SHIFT;
  }

  public static long packSlackScale(int slackNanos) {
    return (long) getSlackScale(slackNanos) << Integer.SIZE;
  }

  /** Returns whether a request of {@code type} can only remove quantity. */
  public static boolean isCancel(int type) {
    return getCancelBit(type) != 0;
  }

  static long getCancelBit(int type) {
    return CANCEL_TYPES >>> type & 1;
  }

  public static long getSlackNanos(long header, long handleWord) {
    long scale = handleWord < 0 ? (handleWord & SLACK_SCALE_MASK) >> Integer.SIZE : 0;
    return ((header & SLACK_MASK) >> SLACK_SHIFT << scale) * DecisionWord.TICK_NANOS;
  }

  /** Returns the tag of a header or a response. */
  public static int getTag(long word) {
    return (int) (word >>> TAG_SHIFT);
  }

  public static long packResponse(int epoch, int tag, int resultCode) {
    return (long) tag << TAG_SHIFT | (long) epoch << 8 | resultCode;
  }

  /** Returns the response word of a request with a checksum and without a response. */
  public static long packNoResponse(long sequence) {
    return sequence << TAG_SHIFT | SlotChecksum.RESPONSE_FLAG;
  }

  public static int getResponseCode(long response) {
    return (int) response & 0x7F;
  }

  public static int getResponseEpoch(long response) {
    return (int) (response >>> 8);
  }

  private static long toSlackTicks(int slackNanos) {
    return Math.ceilDiv(Math.max(slackNanos, 0), DecisionWord.TICK_NANOS);
  }

  /**
   * Returns the base 2 logarithm of the least unit, in ticks, in which the slack fits its field.
   */
  private static int getSlackScale(int slackNanos) {
    return Long.SIZE - Long.numberOfLeadingZeros(toSlackTicks(slackNanos) >> SLACK_BITS);
  }
}
