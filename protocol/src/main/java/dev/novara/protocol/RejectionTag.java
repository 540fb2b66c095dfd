package dev.novara.protocol;

/**
 * What an {@link OrderType#MALFORMED} step stores as its client order id, so that its lane can
 * recognize the request: the lane plus 1 in bits 0-7, and a hash in bits 8-39. On a network lane,
 * bits 40-56 have the firm plus 1. It is 0 in a step of a release before 0.5.0.
 */
public final class RejectionTag {
  private static final int LANE_BITS = Byte.SIZE;
  private static final int FIRM_SHIFT = LANE_BITS + Integer.SIZE;
  private static final long REQUEST_HEADER_MASK = 0xFF_FFFF;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private RejectionTag() {}

  public static long computeTag(int lane, long header, long clientOrderId, long targetOrderId) {
    long hash = ((header & REQUEST_HEADER_MASK) + 1) * MULTIPLIER;
    hash = (Long.rotateLeft(hash, Integer.SIZE) + clientOrderId) * MULTIPLIER;
    hash = (Long.rotateLeft(hash, Integer.SIZE) + targetOrderId) * MULTIPLIER;
    return (hash >>> Integer.SIZE << LANE_BITS) | (lane + 1);
  }

  /** Returns the tag of a request on a network lane, by which a gateway finds its session. */
  public static long computeNetworkTag(
      int lane, long header, long clientOrderId, long targetOrderId) {
    return computeTag(lane, header, clientOrderId, targetOrderId)
        | (StepBatch.unpackFirm(header) + 1L) << FIRM_SHIFT;
  }

  /** Returns the firm of a tag of {@link #computeNetworkTag}, and -1 for any other. */
  public static int getFirm(long tag) {
    return (int) (tag >>> FIRM_SHIFT) - 1;
  }

  /** Returns the lane of {@code tag}, or -1 for the tag 0. */
  public static int getLane(long tag) {
    return Byte.toUnsignedInt((byte) tag) - 1;
  }

  /** Returns the client order id of a step of {@code type} that stores {@code idWord}. */
  public static long toClientOrderId(int type, long idWord) {
    return type == OrderType.MALFORMED ? 0 : idWord;
  }
}
