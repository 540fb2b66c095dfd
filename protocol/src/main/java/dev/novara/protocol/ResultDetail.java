package dev.novara.protocol;

/**
 * The word beside a {@link ResultCode}: {@code traded | removed << 32}, or the firm's last applied
 * id after DUPLICATE_ID. In a slot, an order that rests without trading has bit 31 set, and in bits
 * 0-30 its <i>handle</i>. A handle is not part of the result: each book has its own.
 */
public final class ResultDetail {
  private ResultDetail() {}

  /** Returns the low half of a detail with {@code handle}. */
  public static long packHandle(long handle) {
    return handle | 1L << 31;
  }

  /** Returns the handle, or 0 if the detail has none. */
  public static int getHandle(int resultCode, long detail) {
    return (int) detail & getHandleMask(resultCode, detail) & Integer.MAX_VALUE;
  }

  public static long removeHandle(int resultCode, long detail) {
    return detail & ~Integer.toUnsignedLong(getHandleMask(resultCode, detail));
  }

  /** A branch would be mispredicted for every other step. */
  private static int getHandleMask(int resultCode, long detail) {
    return ((int) detail & (resultCode - ResultCode.DUPLICATE_ID)) >> 31;
  }
}
