package dev.novara.sequencer.round;

import dev.novara.protocol.lane.LaneLayout;
import org.agrona.UnsafeApi;

/**
 * Names a request that a sweep has selected.
 *
 * <pre>
 * bits  0-31  distance of its slot from the lowest lane address
 * bits 32-37  lane index
 * bit  39     set if it uses no permit of the FirmGate
 * bits 40-63  tag, as in the slot's header and response
 * </pre>
 */
final class RequestWord {
  static final long NO_PERMIT = 1L << 39;
  static final long TAG_BITS = -1L << LaneLayout.TAG_SHIFT;

  private static final int LANE_MASK = 0x3F;

  private RequestWord() {}

  /** Returns the word of a ring's first slot with the tag 0, to which a position is added. */
  static long packRing(int lane, int distanceBytes) {
    return (long) lane << Integer.SIZE | distanceBytes;
  }

  /** Returns the <i>position</i> of a request: its tag, and its slot's offset in the ring. */
  static long packPosition(long sequence, int slotOffset) {
    return sequence << LaneLayout.TAG_SHIFT | slotOffset;
  }

  static int getLane(long request) {
    return (int) (request >>> Integer.SIZE) & LANE_MASK;
  }

  /**
   * Returns the lane of the word at {@code address}, with fewer instructions than {@link #getLane}.
   */
  static long readLane(long address) {
    return UnsafeApi.getInt(address + Integer.BYTES) & LANE_MASK;
  }
}
