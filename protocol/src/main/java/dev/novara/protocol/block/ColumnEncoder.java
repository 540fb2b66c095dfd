package dev.novara.protocol.block;

import static dev.novara.protocol.runtime.UncheckedArrays.getInt;
import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putInt;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes columns in {@link ColumnFormat}. The caller keeps entry counts from 1 to the maximum, and
 * symbols below theirs.
 */
final class ColumnEncoder {
  private static final int DOUBLE_INDEX_SHIFT = 50;
  private static final int MAX_EXACT_LOW_BITS = 48;

  // Value symbols by the sign, the exponent and two mantissa bits of value + 0.5 as a double, which
  // takes half the instructions of computing them. The entry is -1 where the double is inexact.
  private static final int[] SYMBOLS_BY_DOUBLE = createSymbolTable();

  private final BitWriter writer;
  private final HuffmanBuilder huffmanBuilder;
  private final int[] valueSymbols;
  private final char[] usedSymbols;
  private final int[] frequencies;
  private final long[] codes;
  private final byte[] codeLengths;
  private final int[] nextCodes = new int[ColumnFormat.MAX_CODE_BITS + 1];

  ColumnEncoder(BitWriter writer, int maxEntryCount, int maxSymbolCount) {
    this.writer = writer;
    huffmanBuilder = new HuffmanBuilder(Math.min(maxEntryCount, maxSymbolCount));
    valueSymbols = new int[maxEntryCount];
    usedSymbols = new char[Math.min(maxEntryCount, maxSymbolCount) + 1];
    frequencies = new int[maxSymbolCount];
    codes = new long[maxSymbolCount];
    codeLengths = new byte[maxSymbolCount];
  }

  void writeSymbolColumn(int[] symbols, int count, int symbolLimit) {
    int[] counts = frequencies;
    for (int index = 0; index < count; index++) {
      int symbol = getInt(symbols, index);
      putInt(counts, symbol, getInt(counts, symbol) + 1);
    }
    writeCodeTable(count, symbolLimit);
    writeQuarters(count, symbols, null, 0, ColumnFormat.MAX_CODE_BITS);
  }

  void writeValueColumn(long[] values, int offset, int count) {
    countValueSymbols(values, offset, valueSymbols, frequencies, count);
    int usedCount = writeCodeTable(count, ColumnFormat.VALUE_SYMBOL_COUNT);
    int maxEntryBits = 0;
    for (int index = 0; index < usedCount; index++) {
      maxEntryBits =
          Math.max(
              maxEntryBits,
              codeLengths[usedSymbols[index]] + ColumnFormat.getLowBitCount(usedSymbols[index]));
    }
    for (int index = 0;
        maxEntryBits <= ColumnFormat.MAX_NARROW_BITS && index < usedCount;
        index++) {
      int symbol = usedSymbols[index];
      int lowBitCount = ColumnFormat.getLowBitCount(symbol);
      long addend = (codes[symbol] >>> 8 << lowBitCount) - ColumnFormat.getRangeStart(symbol);
      codes[symbol] = addend << 8 | (codeLengths[symbol] + lowBitCount);
    }
    writeQuarters(count, valueSymbols, values, offset, maxEntryBits);
  }

  private static void countValueSymbols(
      long[] values, long offset, int[] symbols, int[] counts, int count) {
    for (int index = 0; index < count; index++) {
      long value = getLong(values, offset + index);
      int symbol = getInt(SYMBOLS_BY_DOUBLE, getDoubleIndex(value));
      if (symbol < 0) {
        symbol = ColumnFormat.getValueSymbol(value);
      }
      putInt(symbols, index, symbol);
      putInt(counts, symbol, getInt(counts, symbol) + 1);
    }
  }

  private static long getDoubleIndex(long value) {
    return Double.doubleToRawLongBits((double) value + 0.5) >>> DOUBLE_INDEX_SHIFT;
  }

  private static int[] createSymbolTable() {
    int[] table = new int[1 << (Long.SIZE - DOUBLE_INDEX_SHIFT)];
    Arrays.fill(table, -1);
    for (int symbol = 0; symbol < ColumnFormat.VALUE_SYMBOL_COUNT; symbol++) {
      if (ColumnFormat.getLowBitCount(symbol) < MAX_EXACT_LOW_BITS) {
        table[(int) getDoubleIndex(ColumnFormat.getRangeStart(symbol))] = symbol;
      }
    }
    return table;
  }

  /**
   * Builds and writes the code for {@code frequencies}, clears them, and returns the count of used
   * symbols.
   */
  private int writeCodeTable(int entryCount, int symbolLimit) {
    int count = 0;
    for (int symbol = 0, remainingCount = entryCount;
        remainingCount > 0 && symbol < symbolLimit;
        symbol++) {
      usedSymbols[count] = (char) symbol;
      count += -frequencies[symbol] >>> 31;
      remainingCount -= frequencies[symbol];
    }
    huffmanBuilder.computeLengths(usedSymbols, count, frequencies, entryCount, codeLengths);
    Arrays.fill(nextCodes, 0);
    for (int index = 0; index < count; index++) {
      nextCodes[codeLengths[usedSymbols[index]]]++;
    }
    ColumnFormat.assignFirstCodes(nextCodes);
    writer.writeGamma(count);
    int previousSymbol = -1;
    for (int index = 0; index < count; index++) {
      int symbol = usedSymbols[index];
      int length = codeLengths[symbol];
      codes[symbol] = (long) nextCodes[length]++ << 8 | length;
      frequencies[symbol] = 0;
      writer.writeGamma(symbol - previousSymbol);
      writer.writeBits(length, ColumnFormat.CODE_LENGTH_BITS);
      previousSymbol = symbol;
    }
    return count;
  }

  /** A symbol column has no {@code values}. */
  private void writeQuarters(
      int count, int[] symbols, long @Nullable [] values, int offset, int maxEntryBits) {
    int quarterCount = ColumnFormat.getQuarterCount(count);
    int lengthsPosition = writer.getPosition();
    if (quarterCount > 0) {
      writer.writeBits(0, 3 * ColumnFormat.QUARTER_LENGTH_BITS);
    }
    for (int quarter = quarterCount > 0 ? 0 : 3; quarter < 4; quarter++) {
      int startPosition = writer.getPosition();
      int fromIndex = quarter * quarterCount;
      int toIndex = quarter < 3 ? fromIndex + quarterCount : count;
      if (values == null) {
        writer.writeSymbols(symbols, codes, fromIndex, toIndex);
      } else if (2 * maxEntryBits <= BitWriter.MAX_STORE_BITS) {
        writer.writeValuePairs(symbols, values, offset, codes, fromIndex, toIndex);
      } else if (maxEntryBits <= ColumnFormat.MAX_NARROW_BITS) {
        writer.writeValues(symbols, values, offset, codes, fromIndex, toIndex);
      } else {
        writeWideValues(values, offset, fromIndex, toIndex);
      }
      if (quarter < 3) {
        writer.patchBits(
            lengthsPosition + quarter * ColumnFormat.QUARTER_LENGTH_BITS,
            writer.getPosition() - startPosition,
            ColumnFormat.QUARTER_LENGTH_BITS);
      }
    }
  }

  private void writeWideValues(long[] values, int offset, int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      int symbol = valueSymbols[index];
      writer.writeBits(codes[symbol] >>> 8, codeLengths[symbol]);
      writer.writeBits(values[offset + index], ColumnFormat.getLowBitCount(symbol));
    }
  }
}
