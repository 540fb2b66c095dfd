package dev.novara.gateway.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Compresses to one raw DEFLATE block (RFC 1951) with the fixed Huffman codes and a preset
 * dictionary. For a commit of 1 KiB, zlib spends most of its time on hashing the dictionary and on
 * building codes. See journal/ingress-speed.md. One thread uses it.
 */
final class FixedCodeDeflater {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  private static final int HASH_BITS = 12;
  private static final int MIN_MATCH_BYTES = Integer.BYTES;
  private static final int MAX_MATCH_BYTES = 258;
  private static final int MAX_DISTANCE = 32_768;

  /** BFINAL is 1, and BTYPE is 1. */
  private static final int BLOCK_HEADER = 0b011;

  private static final int BLOCK_HEADER_BITS = 3;
  private static final int END_OF_BLOCK = 256;
  private static final int DISTANCE_SYMBOL_BITS = 5;

  // A code has its bits in stream order, above a byte with their count.
  private static final int[] SYMBOL_CODES = new int[286];
  private static final int[] LENGTH_CODES = new int[MAX_MATCH_BYTES + 1];

  static {
    Arrays.setAll(SYMBOL_CODES, FixedCodeDeflater::computeSymbolCode);
    for (int length = MIN_MATCH_BYTES; length <= MAX_MATCH_BYTES; length++) {
      LENGTH_CODES[length] = computeLengthCode(length);
    }
  }

  private final int dictionaryBytes;

  /** The low 16 bits of the last position in {@link #window} of four bytes with each hash. */
  private final short[] positions = new short[1 << HASH_BITS];

  private final short[] dictionaryPositions;

  /** The dictionary, the input, and space for reading one more {@code long}. */
  private byte[] window;

  private byte[] output = {};
  private int outputBytes;
  private long pendingBits;
  private int pendingBitCount;

  /** {@code dictionary} has from 4 to 32,768 bytes. */
  FixedCodeDeflater(byte[] dictionary) {
    dictionaryBytes = dictionary.length;
    window = dictionary.clone();
    for (int position = 0; position <= dictionaryBytes - MIN_MATCH_BYTES; position++) {
      positions[computeHash(position)] = (short) position;
    }
    dictionaryPositions = positions.clone();
  }

  /** Compresses the first {@code byteCount} bytes. The result is valid until the next call. */
  ByteBuffer deflateBytes(byte[] input, int byteCount) {
    int endPosition = dictionaryBytes + byteCount;
    if (window.length < endPosition + Long.BYTES) {
      window = Arrays.copyOf(window, endPosition + endPosition / 2 + Long.BYTES);
      // No byte takes more than 9 bits.
      output = new byte[window.length + window.length / 8 + Long.BYTES];
    }
    System.arraycopy(input, 0, window, dictionaryBytes, byteCount);
    System.arraycopy(dictionaryPositions, 0, positions, 0, positions.length);
    outputBytes = 0;
    pendingBits = BLOCK_HEADER;
    pendingBitCount = BLOCK_HEADER_BITS;
    for (int position = dictionaryBytes; position < endPosition; ) {
      position += writeToken(position, Math.min(MAX_MATCH_BYTES, endPosition - position));
    }
    writeCode(SYMBOL_CODES[END_OF_BLOCK]);
    return ByteBuffer.wrap(output, 0, outputBytes + (pendingBitCount > 0 ? 1 : 0));
  }

  /** Writes a literal or a match of at most {@code maxLength}, and returns its byte count. */
  private int writeToken(int position, int maxLength) {
    int hash = computeHash(position);
    int distance = (position - positions[hash]) & 0xFFFF;
    positions[hash] = (short) position;
    int length =
        distance == 0 || distance > MAX_DISTANCE
            ? 0
            : Math.min(maxLength, countEqualBytes(position - distance, position, maxLength));
    if (length < MIN_MATCH_BYTES) {
      writeCode(SYMBOL_CODES[window[position] & 0xFF]);
      return 1;
    }
    writeCode(LENGTH_CODES[length]);
    writeCode(computeDistanceCode(distance));
    return length;
  }

  /** The result can exceed {@code maxLength} by up to 7. */
  private int countEqualBytes(int earlierPosition, int position, int maxLength) {
    int length = 0;
    for (; length < maxLength; length += Long.BYTES) {
      long difference =
          (long) LONGS.get(window, earlierPosition + length)
              ^ (long) LONGS.get(window, position + length);
      if (difference != 0) {
        return length + Long.numberOfTrailingZeros(difference) / Byte.SIZE;
      }
    }
    return length;
  }

  private int computeHash(int position) {
    return ((int) INTS.get(window, position) * 0x9E3779B1) >>> (Integer.SIZE - HASH_BITS);
  }

  /** It also stores the incomplete last byte, which the next call overwrites. */
  private void writeCode(int code) {
    long bits = pendingBits | (long) (code >>> Byte.SIZE) << pendingBitCount;
    int bitCount = pendingBitCount + (code & 0xFF);
    LONGS.set(output, outputBytes, bits);
    outputBytes += bitCount >>> 3;
    pendingBits = bits >>> (bitCount & ~7);
    pendingBitCount = bitCount & 7;
  }

  /** Section 3.2.6 of the RFC defines the codes of literals and lengths. */
  private static int computeSymbolCode(int symbol) {
    if (symbol < 144) {
      return packHuffmanCode(0b0011_0000 + symbol, 8);
    } else if (symbol < 256) {
      return packHuffmanCode(0b1_1001_0000 + symbol - 144, 9);
    }
    return symbol < 280
        ? packHuffmanCode(symbol - 256, 7)
        : packHuffmanCode(0b1100_0000 + symbol - 280, 8);
  }

  /** Four symbols share each count of extra bits, and the longest match has its own. */
  private static int computeLengthCode(int length) {
    if (length == MAX_MATCH_BYTES) {
      return SYMBOL_CODES[285];
    }
    int offset = length - 3;
    int extraBitCount = Math.max(0, 29 - Integer.numberOfLeadingZeros(offset));
    int symbol = 257 + 4 * extraBitCount + (offset >>> extraBitCount);
    return appendExtraBits(SYMBOL_CODES[symbol], offset, extraBitCount);
  }

  /** Two symbols share each count of extra bits. */
  private static int computeDistanceCode(int distance) {
    int offset = distance - 1;
    int extraBitCount = Math.max(0, 30 - Integer.numberOfLeadingZeros(offset));
    int symbol = 2 * extraBitCount + (offset >>> extraBitCount);
    return appendExtraBits(packHuffmanCode(symbol, DISTANCE_SYMBOL_BITS), offset, extraBitCount);
  }

  /** A Huffman code starts with its most significant bit. */
  private static int packHuffmanCode(int value, int bitCount) {
    return Integer.reverse(value) >>> (Integer.SIZE - bitCount) << Byte.SIZE | bitCount;
  }

  private static int appendExtraBits(int code, int value, int bitCount) {
    return (code | (value & ((1 << bitCount) - 1)) << (Byte.SIZE + (code & 0xFF))) + bitCount;
  }
}
