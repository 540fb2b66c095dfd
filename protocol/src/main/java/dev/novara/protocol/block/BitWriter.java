package dev.novara.protocol.block;

import static dev.novara.protocol.runtime.UncheckedArrays.getInt;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;

import dev.novara.protocol.runtime.UncheckedArrays;

/** Writes bits, most significant first. The caller does not exceed the capacity. */
final class BitWriter {
  /** The most new bits that one store can carry beside an incomplete byte. */
  static final int MAX_STORE_BITS = 57;

  private final byte[] bytes;
  private long position;

  // Its low (position % 8) bits are those of the incomplete byte.
  private long accumulator;

  BitWriter(int capacityBytes) {
    bytes = new byte[capacityBytes + Long.BYTES];
  }

  void reset() {
    position = 0;
  }

  byte[] getBytes() {
    return bytes;
  }

  /** Returns the count of bits written. */
  int getPosition() {
    return (int) position;
  }

  /** Writes the low {@code bitCount} bits of {@code value}, from 0 to 64. */
  void writeBits(long value, int bitCount) {
    if (bitCount > MAX_STORE_BITS) {
      writeBits(value >>> Integer.SIZE, bitCount - Integer.SIZE);
      writeBits(value, Integer.SIZE);
    } else if (bitCount > 0) {
      accumulator = accumulator << bitCount | (value & ((1L << bitCount) - 1));
      position = storeBits(bytes, position, accumulator, bitCount);
    }
  }

  /** Writes a positive value in Elias gamma code. */
  void writeGamma(int value) {
    writeBits(value, 2 * (Integer.SIZE - Integer.numberOfLeadingZeros(value)) - 1);
  }

  /** Sets a field that was written as zeros and ends before the incomplete byte. */
  void patchBits(int fieldPosition, long value, int bitCount) {
    long word = UncheckedArrays.getBits(bytes, fieldPosition & -Byte.SIZE);
    UncheckedArrays.putBigEndianLong(
        bytes, fieldPosition >>> 3, word | value << -((fieldPosition & 7) + bitCount));
  }

  /**
   * Writes each value plus its symbol's addend. The values' indexes are {@code offset} higher. An
   * entry of {@code codes} is the addend, then the bit count in eight bits. A shift uses only the
   * low six bits of its count, so it needs no mask.
   */
  void writeValues(
      int[] symbols, long[] values, long offset, long[] codes, int fromIndex, int toIndex) {
    byte[] target = bytes;
    long bits = accumulator;
    long bitPosition = position;
    for (int index = fromIndex; index < toIndex; index++) {
      long code = getLong(codes, getInt(symbols, index));
      bits = bits << code | (getLong(values, offset + index) + (code >> 8));
      bitPosition = storeBits(target, bitPosition, bits, code & 0xFF);
    }
    accumulator = bits;
    position = bitPosition;
  }

  /** As {@link #writeValues}, where any two entries fit in one store. */
  void writeValuePairs(
      int[] symbols, long[] values, long offset, long[] codes, int fromIndex, int toIndex) {
    byte[] target = bytes;
    long bits = accumulator;
    long bitPosition = position;
    int index = fromIndex;
    for (; index < toIndex - 1; index += 2) {
      long first = getLong(codes, getInt(symbols, index));
      long second = getLong(codes, getInt(symbols, index + 1L));
      bits = bits << first | (getLong(values, offset + index) + (first >> 8));
      bits = bits << second | (getLong(values, offset + index + 1L) + (second >> 8));
      bitPosition = storeBits(target, bitPosition, bits, (first + second) & 0xFF);
    }
    accumulator = bits;
    position = bitPosition;
    writeValues(symbols, values, offset, codes, index, toIndex);
  }

  /**
   * Writes each symbol's code. An entry of {@code codes} is the code, then its length in eight
   * bits.
   */
  void writeSymbols(int[] symbols, long[] codes, int fromIndex, int toIndex) {
    byte[] target = bytes;
    long bits = accumulator;
    long bitPosition = position;
    int index = fromIndex;
    for (; index < toIndex - 3; index += 4) {
      long first = getLong(codes, getInt(symbols, index));
      long second = getLong(codes, getInt(symbols, index + 1L));
      long third = getLong(codes, getInt(symbols, index + 2L));
      long fourth = getLong(codes, getInt(symbols, index + 3L));
      bits = bits << first | first >>> 8;
      bits = bits << second | second >>> 8;
      bits = bits << third | third >>> 8;
      bits = bits << fourth | fourth >>> 8;
      bitPosition = storeBits(target, bitPosition, bits, (first + second + third + fourth) & 0xFF);
    }
    accumulator = bits;
    position = bitPosition;
    for (; index < toIndex; index++) {
      writeBits(codes[symbols[index]] >>> 8, (int) codes[symbols[index]] & 0xFF);
    }
  }

  /**
   * Stores the incomplete byte and the {@code bitCount} newest bits, and returns the next position.
   */
  private static long storeBits(byte[] target, long bitPosition, long bits, long bitCount) {
    UncheckedArrays.putBigEndianLong(
        target, bitPosition >>> 3, bits << -((bitPosition & 7) + bitCount));
    return bitPosition + bitCount;
  }
}
