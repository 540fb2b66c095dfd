package dev.novara.sequencer.round;

import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SlotChecksum;

/**
 * Names a request that a sweep has selected.
 *
 * <pre>
 * bits  0-31  distance of its slot from the lowest lane address
 * bits 32-37  lane index
 * bit  38     set if it must have a checksum
 * bit  39     set if it uses no permit of the FirmGate
 * bits 40-63  tag, as in the slot's header and response
 * </pre>
 */
final class RequestWord {
  private static final int CHECKSUM_SHIFT = 38;

  static final long NO_PERMIT = 1L << 39;
  static final long TAG_BITS = -1L << LaneLayout.TAG_SHIFT;

  /** Advances both the tag and the slot of a <i>position</i> in a ring, before it is wrapped. */
  static final long POSITION_INCREMENT = (1L << LaneLayout.TAG_SHIFT) + LaneLayout.SLOT_BYTES;

  private RequestWord() {}

  /** Returns the word of a ring's first slot with the tag 0, to which a position is added. */
  static long packRing(int lane, int distanceBytes) {
    return (long) lane << Integer.SIZE | distanceBytes;
  }

  /** Returns the position of the request whose tag is in the low bits of {@code word}. */
  static long getPosition(long word) {
    return (word & LaneLayout.TAG_MASK) * POSITION_INCREMENT;
  }

  /** Returns the mask that wraps a position. */
  static long getPositionMask(int ringCapacity) {
    return TAG_BITS | (ringCapacity - 1L) * LaneLayout.SLOT_BYTES;
  }

  /** Returns the lane, or a number that is no lane if the request uses no permit. */
  static int getPermitLane(long request) {
    return (int) (request >>> Integer.SIZE) & 0xBF;
  }

  /** Returns the word of a ring, marked if {@code tailWord} announces checksums. */
  static long markChecksum(long ring, long tailWord) {
    return ring | (tailWord >>> (Long.SIZE - 1)) << CHECKSUM_SHIFT;
  }

  /** Returns 1 if the request must have a checksum, and otherwise 0. */
  static long getChecksumBit(long request) {
    return request >>> CHECKSUM_SHIFT & 1;
  }

  /** Returns the tag and the checksum flag of the request's response word. */
  static long getResponseBits(long request) {
    return (request & TAG_BITS) | getChecksumBit(request) * SlotChecksum.RESPONSE_FLAG;
  }

  /** Returns the response word that says that the request has no response. */
  static long getNoResponse(long request) {
    return getChecksumBit(request) == 0 ? 0 : getResponseBits(request);
  }

  static int getLane(long request) {
    return (int) (request >>> Integer.SIZE) & 0x3F;
  }
}
