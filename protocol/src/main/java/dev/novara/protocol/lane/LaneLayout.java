package dev.novara.protocol.lane;

import dev.novara.protocol.OrderType;
import java.lang.foreign.Arena;
import java.util.stream.LongStream;

/**
 * The file of one lane: a page with the {@link TailWord} and the cancel flags, then one ring of
 * 64-byte slots per seat. A request and its first response share a slot, so both travel in one
 * cache line.
 *
 * <pre>
 * slot  0  header: bits 0-23 as in StepBatch, 24-39 slack (0: the bound), 40-63 tag
 *       8  client order id
 *      16  target order id
 *      24  price and quantity
 *      32  timestamp
 *      40  response: bits 0-6 result code or 0 for none, 7 set, 8-39 epoch, 40-63 tag
 *      48  request: its {@link SlotChecksum}; response: the step, with a checksum
 *      56  response: the result's detail
 * </pre>
 *
 * <p>The first 32 bytes are a step record, apart from the header's high bits. A tag is the
 * request's sequence number modulo 2^24. The words at 40 and 48 are never 0, so a client can tell
 * an erased response from none.
 */
public final class LaneLayout {
  public static final int SLOT_BYTES = 64;
  public static final int HEADER_OFFSET = 0;
  public static final int CLIENT_ORDER_ID_OFFSET = 8;
  public static final int TARGET_ORDER_ID_OFFSET = 16;
  public static final int PRICE_QUANTITY_OFFSET = 24;
  public static final int TIMESTAMP_OFFSET = 32;
  public static final int RESPONSE_OFFSET = 40;
  public static final int CHECKSUM_OFFSET = 48;
  public static final int STEP_OFFSET = 48;
  public static final int DETAIL_OFFSET = 56;

  /**
   * The distance from the tail word to the cancel flags. Bit {@code sequence mod 64} of that word
   * is set if the request is a cancel. No result depends on it.
   */
  public static final int CANCEL_FLAGS_OFFSET = Long.BYTES;

  public static final int TAG_BITS = 24;
  public static final int TAG_MASK = (1 << TAG_BITS) - 1;
  public static final int TAG_SHIFT = Long.SIZE - TAG_BITS;
  public static final int STEP_HEADER_MASK = 0xFFFFFF;

  /** Is set in every response word. */
  public static final long RESPONSE_FLAG = 0x80;

  private static final int TAIL_PAGE_BYTES = 4096;

  // The slack is a floating-point count of ticks: a 12-bit mantissa, then a 4-bit exponent.
  private static final int SLACK_SHIFT = 24;
  private static final int SLACK_MANTISSA_BITS = 12;
  public static final long SLACK_MASK = 0xFFFFL << SLACK_SHIFT;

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
   * Returns the offset of a request's slot in its ring. The slots are in bit-reversed order, or a
   * hardware prefetcher would take the lines that the other side is about to write.
   */
  public static int getSlotOffset(LaneSettings settings, long sequence) {
    long fraction = Integer.toUnsignedLong(Integer.reverse((int) sequence));
    return (int) ((fraction * settings.ringCapacity()) >>> Integer.SIZE) * SLOT_BYTES;
  }

  /** Fills a slot. The request is enqueued once the tail word counts it. */
  public static void writeRequest(
      SharedMemory memory,
      long slot,
      long header,
      long timestamp,
      long clientOrderId,
      long targetOrderId,
      long priceQuantity) {
    memory.putLong(slot + HEADER_OFFSET, header);
    memory.putLong(slot + CLIENT_ORDER_ID_OFFSET, clientOrderId);
    memory.putLong(slot + TARGET_ORDER_ID_OFFSET, targetOrderId);
    memory.putLong(slot + PRICE_QUANTITY_OFFSET, priceQuantity);
    // A sequencer that reads the new timestamp must also read the new tag.
    memory.putLongRelease(slot + TIMESTAMP_OFFSET, timestamp);
    memory.putLong(slot + RESPONSE_OFFSET, packNoResponse(getTag(header)));
    memory.putLong(
        slot + CHECKSUM_OFFSET,
        SlotChecksum.hashRequest(header, clientOrderId, targetOrderId, priceQuantity, timestamp));
  }

  /** A {@code slackNanos} of 0 asks for the venue's bound. */
  public static long packHeader(long stepHeader, int slackNanos, long sequence) {
    long slackBits = slackNanos > 0 ? packSlack(slackNanos) : 0;
    return (stepHeader & STEP_HEADER_MASK) | slackBits << SLACK_SHIFT | sequence << TAG_SHIFT;
  }

  /** Returns whether a request of {@code type} can only remove quantity. */
  public static boolean isCancel(int type) {
    return getCancelBit(type) != 0;
  }

  /** Returns {@code cancelFlags} after the request {@code sequence} of {@code type}. */
  public static long replaceCancelFlag(long cancelFlags, long sequence, int type) {
    return (cancelFlags & ~(1L << sequence)) | getCancelBit(type) << sequence;
  }

  public static long getSlackNanos(long header) {
    long slackBits = (header & SLACK_MASK) >> SLACK_SHIFT;
    long mantissa = slackBits & ((1 << SLACK_MANTISSA_BITS) - 1);
    return (mantissa << (slackBits >> SLACK_MANTISSA_BITS)) * DecisionWord.TICK_NANOS;
  }

  /** Returns the tag of a header or a response. */
  public static int getTag(long word) {
    return (int) (word >>> TAG_SHIFT);
  }

  public static long packResponse(int epoch, int tag, int resultCode) {
    return (long) tag << TAG_SHIFT | (long) epoch << 8 | RESPONSE_FLAG | resultCode;
  }

  /** Returns the response word of a request without a response. */
  public static long packNoResponse(long sequence) {
    return sequence << TAG_SHIFT | RESPONSE_FLAG;
  }

  public static int getResponseCode(long response) {
    return (int) response & 0x7F;
  }

  public static int getResponseEpoch(long response) {
    return (int) (response >>> 8);
  }

  private static long getCancelBit(int type) {
    return CANCEL_TYPES >>> type & 1;
  }

  private static long packSlack(int slackNanos) {
    long ticks = Math.ceilDiv((long) slackNanos, DecisionWord.TICK_NANOS);
    int exponent = Long.SIZE - Long.numberOfLeadingZeros(ticks >> SLACK_MANTISSA_BITS);
    return (long) exponent << SLACK_MANTISSA_BITS | ticks >> exponent;
  }
}
