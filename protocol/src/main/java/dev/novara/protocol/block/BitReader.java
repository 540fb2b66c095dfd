package dev.novara.protocol.block;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.runtime.UncheckedArrays;
import org.agrona.DirectBuffer;

/** Reads untrusted bits, most significant first. */
final class BitReader {
  private static final int MAX_GAMMA_ZEROS = 16;

  private final byte[] bytes;
  private int endPosition;
  private int position;

  /** A loop that starts within the input may read {@code overrunBytes} past it without a check. */
  BitReader(int capacityBytes, int overrunBytes) {
    bytes = new byte[capacityBytes + overrunBytes + Long.BYTES];
  }

  /** Copies the input, which must be within the capacity. */
  void load(DirectBuffer buffer, int offset, int length) {
    buffer.getBytes(offset, bytes, 0, length);
    position = 0;
    endPosition = length * Byte.SIZE;
  }

  byte[] getBytes() {
    return bytes;
  }

  int getPosition() {
    return position;
  }

  void setPosition(long newPosition) {
    checkPosition(newPosition);
    position = (int) newPosition;
  }

  void checkPosition(long checkedPosition) {
    if (checkedPosition > endPosition) {
      throw new MalformedDataException("block payload ends before bit " + checkedPosition);
    }
  }

  /** Returns a word whose high 57 bits are the next ones. Those after the input are arbitrary. */
  long peekBits() {
    return UncheckedArrays.getBits(bytes, position);
  }

  /** Returns the low 64 of the next {@code bitCount} bits. */
  long readBits(int bitCount) {
    if (bitCount > ColumnFormat.MAX_NARROW_BITS) {
      long high = readBits(bitCount - Integer.SIZE);
      return high << Integer.SIZE | readBits(Integer.SIZE);
    }
    long value = peekBits() >>> 1 >>> (63 - bitCount);
    setPosition((long) position + bitCount);
    return value;
  }

  /** Reads a value in Elias gamma code, from 1 to {@code maximum}. */
  int readGamma(int maximum) {
    int zeroCount = Long.numberOfLeadingZeros(peekBits());
    long value = zeroCount > MAX_GAMMA_ZEROS ? Long.MAX_VALUE : readBits(2 * zeroCount + 1);
    if (value > maximum) {
      throw new MalformedDataException(
          "block payload has a count above " + maximum + " near bit " + position);
    }
    return (int) value;
  }
}
