package dev.novara.protocol.runtime;

import static java.util.Objects.requireNonNull;

import org.agrona.UnsafeApi;

/**
 * Array access without bounds checks (journal/block-codec.md). Each caller states why its indexes
 * are in range, and assertions check that in tests and fuzzing. The null checks let the compiler
 * prove that an access is on the heap, so it emits no barrier.
 */
public final class UncheckedArrays {
  private static final long BYTE_BASE = UnsafeApi.arrayBaseOffset(byte[].class);
  private static final long INT_BASE = UnsafeApi.arrayBaseOffset(int[].class);
  private static final long LONG_BASE = UnsafeApi.arrayBaseOffset(long[].class);

  private UncheckedArrays() {}

  public static long getLong(long[] array, long index) {
    assert index >= 0 && index < array.length;
    return UnsafeApi.getLong(requireNonNull(array), LONG_BASE + (index << 3));
  }

  public static void putLong(long[] array, long index, long value) {
    assert index >= 0 && index < array.length;
    UnsafeApi.putLong(requireNonNull(array), LONG_BASE + (index << 3), value);
  }

  public static int getInt(int[] array, long index) {
    assert index >= 0 && index < array.length;
    return UnsafeApi.getInt(requireNonNull(array), INT_BASE + (index << 2));
  }

  public static void putInt(int[] array, long index, int value) {
    assert index >= 0 && index < array.length;
    UnsafeApi.putInt(requireNonNull(array), INT_BASE + (index << 2), value);
  }

  /** Stores the low half of {@code pair} at {@code index}, and its high half after that. */
  public static void putIntPair(int[] array, long index, long pair) {
    assert index >= 0 && index + 1 < array.length;
    UnsafeApi.putLongUnaligned(requireNonNull(array), INT_BASE + (index << 2), pair, false);
  }

  /** Returns a word whose high 57 bits are those of {@code bytes} from {@code bitPosition} on. */
  public static long getBits(byte[] bytes, long bitPosition) {
    assert bitPosition >= 0 && bitPosition / Byte.SIZE + Long.BYTES <= bytes.length;
    return UnsafeApi.getLongUnaligned(requireNonNull(bytes), BYTE_BASE + (bitPosition >>> 3), true)
        << (bitPosition & 7);
  }

  public static void putBigEndianLong(byte[] bytes, long offset, long value) {
    assert offset >= 0 && offset + Long.BYTES <= bytes.length;
    UnsafeApi.putLongUnaligned(requireNonNull(bytes), BYTE_BASE + offset, value, true);
  }
}
