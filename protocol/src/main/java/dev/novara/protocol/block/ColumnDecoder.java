package dev.novara.protocol.block;

import static dev.novara.protocol.runtime.UncheckedArrays.getBits;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putInt;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;

import dev.novara.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Reads untrusted columns in {@link ColumnFormat}. The unchecked loops are in range because the
 * code is complete, so every table entry is set, and a quarter reads at most {@link
 * #getOverrunBytes} past its checked start. The caller keeps entry counts from 1 to the target's
 * length.
 */
final class ColumnDecoder {
  private final long[] quarterStarts = new long[4];
  private final BitReader reader;
  private final char[] usedSymbols;
  private final byte[] codeLengths;
  private final int[] nextCodes = new int[ColumnFormat.MAX_CODE_BITS + 1];

  // By the next tableBits bits of input. The low eight bits of an entry are the bits to consume.
  private final long[] table;
  private int tableBits;

  ColumnDecoder(BitReader reader, int maxUsedSymbolCount) {
    this.reader = reader;
    usedSymbols = new char[maxUsedSymbolCount];
    codeLengths = new byte[maxUsedSymbolCount];
    // A complete code of n symbols has no code longer than n - 1 bits.
    table = new long[1 << Math.min(maxUsedSymbolCount, ColumnFormat.MAX_CODE_BITS)];
  }

  static int getOverrunBytes(int maxEntryCount) {
    return maxEntryCount / 4 * Long.BYTES;
  }

  /**
   * Stores what {@code mapping} gives for each symbol, in the high 24 bits. The low 8 are
   * arbitrary.
   */
  void readSymbolColumn(int[] target, int count, int symbolLimit, IntUnaryOperator mapping) {
    int usedCount = readCodeLengths(count, symbolLimit);
    for (int rank = 0; rank < usedCount; rank++) {
      fillTable(
          rank, usedCount, (long) mapping.applyAsInt(usedSymbols[rank]) << 8 | codeLengths[rank]);
    }
    int quarterCount = readQuarterStarts(count);
    if (quarterCount > 0) {
      readSymbolQuarters(target, quarterCount);
    }
    for (int index = 4 * quarterCount; index < count; index++) {
      target[index] = (int) table[(int) (reader.peekBits() >>> -tableBits)];
      reader.readBits(target[index] & 0xFF);
    }
  }

  void readValueColumn(long[] target, int count) {
    int usedCount = readCodeLengths(count, ColumnFormat.VALUE_SYMBOL_COUNT);
    int quarterCount = readQuarterStarts(count);
    boolean isNarrow = quarterCount > 0;
    for (int rank = 0; rank < usedCount; rank++) {
      isNarrow &=
          codeLengths[rank] + ColumnFormat.getLowBitCount(usedSymbols[rank])
              <= ColumnFormat.MAX_NARROW_BITS;
    }
    for (int rank = 0; rank < usedCount; rank++) {
      int symbol = usedSymbols[rank];
      int length = codeLengths[rank];
      int lowBitCount = ColumnFormat.getLowBitCount(symbol);
      long addend = ColumnFormat.getRangeStart(symbol) - ((long) nextCodes[length] << lowBitCount);
      fillTable(
          rank,
          usedCount,
          isNarrow ? addend << 8 | (length + lowBitCount) : (long) symbol << 8 | length);
    }
    if (isNarrow) {
      readValueQuarters(target, quarterCount);
      for (int index = 4 * quarterCount; index < count; index++) {
        reader.setPosition(
            readValue(reader.getBytes(), reader.getPosition(), table, -tableBits, target, index));
      }
    } else {
      readWideValues(target, count, quarterCount);
    }
  }

  private int readCodeLengths(int entryCount, int symbolLimit) {
    int usedCount = reader.readGamma(Math.min(entryCount, symbolLimit));
    Arrays.fill(nextCodes, 0);
    tableBits = 0;
    int symbol = -1;
    for (int rank = 0; rank < usedCount; rank++) {
      symbol += reader.readGamma(symbolLimit - 1 - symbol);
      int length = (int) reader.readBits(ColumnFormat.CODE_LENGTH_BITS);
      if (length < 1 || length > ColumnFormat.MAX_CODE_BITS) {
        throw new MalformedDataException("block payload has code length " + length);
      }
      usedSymbols[rank] = (char) symbol;
      codeLengths[rank] = (byte) length;
      nextCodes[length]++;
      tableBits = Math.max(tableBits, length);
    }
    int kraftSum = ColumnFormat.assignFirstCodes(nextCodes);
    if (kraftSum != 1 << (ColumnFormat.MAX_CODE_BITS - (usedCount == 1 ? 1 : 0))) {
      throw new MalformedDataException("block payload has an incomplete or ambiguous prefix code");
    }
    return usedCount;
  }

  // A lone symbol also gets the code 1, which no encoder writes.
  private void fillTable(int rank, int usedCount, long entry) {
    int length = codeLengths[rank];
    int code = nextCodes[length]++;
    Arrays.fill(
        table,
        code << (tableBits - length),
        usedCount == 1 ? 2 : (code + 1) << (tableBits - length),
        entry);
  }

  /** Returns the entry count of a quarter. */
  private int readQuarterStarts(int entryCount) {
    int quarterCount = ColumnFormat.getQuarterCount(entryCount);
    if (quarterCount > 0) {
      quarterStarts[0] = reader.getPosition() + 3L * ColumnFormat.QUARTER_LENGTH_BITS;
      for (int quarter = 1; quarter < 4; quarter++) {
        quarterStarts[quarter] =
            quarterStarts[quarter - 1] + reader.readBits(ColumnFormat.QUARTER_LENGTH_BITS);
      }
      reader.checkPosition(quarterStarts[3]);
    }
    return quarterCount;
  }

  private void readSymbolQuarters(int[] target, long quarterCount) {
    byte[] bytes = reader.getBytes();
    long[] entries = table;
    int shift = -tableBits;
    long first = quarterStarts[0];
    long second = quarterStarts[1];
    long third = quarterStarts[2];
    long fourth = quarterStarts[3];
    for (int index = 0; index < (int) quarterCount; index += 4) {
      first = readFourSymbols(bytes, first, entries, shift, target, index);
      second = readFourSymbols(bytes, second, entries, shift, target, index + quarterCount);
      third = readFourSymbols(bytes, third, entries, shift, target, index + 2 * quarterCount);
      fourth = readFourSymbols(bytes, fourth, entries, shift, target, index + 3 * quarterCount);
    }
    finishQuarters(first, second, third, fourth);
  }

  private void readValueQuarters(long[] target, long quarterCount) {
    byte[] bytes = reader.getBytes();
    long[] entries = table;
    int shift = -tableBits;
    long first = quarterStarts[0];
    long second = quarterStarts[1];
    long third = quarterStarts[2];
    long fourth = quarterStarts[3];
    for (int index = 0; index < (int) quarterCount; index++) {
      first = readValue(bytes, first, entries, shift, target, index);
      second = readValue(bytes, second, entries, shift, target, index + quarterCount);
      third = readValue(bytes, third, entries, shift, target, index + 2 * quarterCount);
      fourth = readValue(bytes, fourth, entries, shift, target, index + 3 * quarterCount);
    }
    finishQuarters(first, second, third, fourth);
  }

  /**
   * Returns the next position. A shift uses only the low six bits of its count, which are the
   * length.
   */
  private static long readFourSymbols(
      byte[] bytes, long position, long[] entries, int shift, int[] target, long index) {
    long bits = getBits(bytes, position);
    long first = getLong(entries, bits >>> shift);
    putInt(target, index, (int) first);
    bits <<= first;
    long second = getLong(entries, bits >>> shift);
    putInt(target, index + 1, (int) second);
    bits <<= second;
    long third = getLong(entries, bits >>> shift);
    putInt(target, index + 2, (int) third);
    bits <<= third;
    long fourth = getLong(entries, bits >>> shift);
    putInt(target, index + 3, (int) fourth);
    return position + ((first + second + third + fourth) & 0xFF);
  }

  /**
   * Returns the next position. The code and the low bits, plus the entry's addend, are the value.
   */
  private static long readValue(
      byte[] bytes, long position, long[] entries, int shift, long[] target, long index) {
    long bits = getBits(bytes, position);
    long entry = getLong(entries, bits >>> shift);
    putLong(target, index, (bits >>> -entry) + (entry >> 8));
    return position + (entry & 0xFF);
  }

  private void readWideValues(long[] target, int count, int quarterCount) {
    for (int index = 0, quarter = 1; index < count; index++) {
      int entry = (int) table[(int) (reader.peekBits() >>> -tableBits)];
      reader.readBits(entry & 0xFF);
      target[index] =
          ColumnFormat.getRangeStart(entry >>> 8)
              + reader.readBits(ColumnFormat.getLowBitCount(entry >>> 8));
      if (quarter < 4 && index + 1 == quarter * quarterCount) {
        checkQuarterEnd(reader.getPosition(), quarter++);
      }
    }
  }

  private void finishQuarters(long firstEnd, long secondEnd, long thirdEnd, long fourthEnd) {
    checkQuarterEnd(firstEnd, 1);
    checkQuarterEnd(secondEnd, 2);
    checkQuarterEnd(thirdEnd, 3);
    reader.setPosition(fourthEnd);
  }

  private void checkQuarterEnd(long position, int nextQuarter) {
    if (position != quarterStarts[nextQuarter]) {
      throw new MalformedDataException(
          "block payload has a column quarter that ends at bit "
              + position
              + ", expected "
              + quarterStarts[nextQuarter]);
    }
  }
}
