package dev.novara.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The immutable list of a log's epoch-start blocks. Its encoding is a 32-bit entry count, then
 * epoch (32 bits), first step and first block index (64 bits each) per entry, little-endian. If the
 * count's highest bit is set, each entry ends with its id (32 bits); otherwise all ids are 0.
 */
public record EpochHistory(List<Entry> entries) {
  public static final EpochHistory EMPTY = new EpochHistory(List.of());
  private static final int ENTRY_BYTES = 20;
  private static final int HAS_IDS_FLAG = 1 << 31;

  /**
   * An epoch that applied no step has the same {@code firstStep} as its successor.
   *
   * @param id distinguishes epochs that agree in the other fields, as they can after a restore from
   *     backup; 0 in a log of format version 1
   */
  public record Entry(int epoch, long firstStep, long firstBlockIndex, int id) {}

  public EpochHistory {
    entries = EpochEntryList.copyOf(entries);
  }

  /** Decodes untrusted input from at most {@code length} bytes. */
  public static EpochHistory decode(DirectBuffer buffer, int offset, int length) {
    return new EpochHistory(decodeEntries(buffer, offset, length));
  }

  /** Decodes any run of entries from at most {@code length} bytes of untrusted input. */
  public static List<Entry> decodeEntries(DirectBuffer buffer, int offset, int length) {
    int countWord = length < Integer.BYTES ? -1 : buffer.getInt(offset, LITTLE_ENDIAN);
    boolean hasIds = (countWord & HAS_IDS_FLAG) != 0;
    int count = countWord & ~HAS_IDS_FLAG;
    if (count > (length - Integer.BYTES) / getEntryBytes(hasIds)) {
      throw new MalformedDataException("epoch history does not fit in " + length + " bytes");
    }
    List<Entry> entries = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      int position = offset + Integer.BYTES + index * getEntryBytes(hasIds);
      entries.add(
          new Entry(
              buffer.getInt(position, LITTLE_ENDIAN),
              buffer.getLong(position + 4, LITTLE_ENDIAN),
              buffer.getLong(position + 12, LITTLE_ENDIAN),
              hasIds ? buffer.getInt(position + ENTRY_BYTES, LITTLE_ENDIAN) : 0));
    }
    return entries;
  }

  /** Returns the encoded length. */
  public int encode(MutableDirectBuffer buffer, int offset) {
    return encodeEntries(entries, buffer, offset);
  }

  /** Encodes any run of entries, and returns the encoded length. */
  public static int encodeEntries(List<Entry> entries, MutableDirectBuffer buffer, int offset) {
    boolean hasIds = hasIds(entries);
    buffer.putInt(offset, entries.size() | (hasIds ? HAS_IDS_FLAG : 0), LITTLE_ENDIAN);
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      int position = offset + Integer.BYTES + index * getEntryBytes(hasIds);
      buffer.putInt(position, entry.epoch, LITTLE_ENDIAN);
      buffer.putLong(position + 4, entry.firstStep, LITTLE_ENDIAN);
      buffer.putLong(position + 12, entry.firstBlockIndex, LITTLE_ENDIAN);
      if (hasIds) {
        buffer.putInt(position + ENTRY_BYTES, entry.id, LITTLE_ENDIAN);
      }
    }
    return getEncodedLength(entries);
  }

  public int getEncodedLength() {
    return getEncodedLength(entries);
  }

  private static int getEncodedLength(List<Entry> entries) {
    return Integer.BYTES + entries.size() * getEntryBytes(hasIds(entries));
  }

  /** Returns 0 for an empty history. */
  public int getLastEpoch() {
    return entries.isEmpty() ? 0 : entries.getLast().epoch;
  }

  /** Returns the entry that begins the incarnation of {@code generation}, or null. */
  public @Nullable Entry findFirstEntry(int generation) {
    int count = countEntriesUpTo(entry -> Incarnations.getGeneration(entry.epoch), generation - 1);
    return count < entries.size()
            && Incarnations.getGeneration(entries.get(count).epoch) == generation
        ? entries.get(count)
        : null;
  }

  /**
   * Returns the entry of the epoch that owns the first step of {@code generation}. Until that step
   * exists, it is the last entry.
   */
  public Entry getEntryOfFirstStep(int generation) {
    Entry first = findFirstEntry(generation);
    if (first == null) {
      throw new IllegalArgumentException("generation " + generation + " is not in the history");
    }
    return entries.get(countEntriesUpTo(Entry::firstStep, first.firstStep) - 1);
  }

  /** Returns the {@link Incarnations#getId id of the incarnation} of one of these epochs. */
  public long getIncarnation(int epoch) {
    Entry first = findFirstEntry(Incarnations.getGeneration(epoch));
    if (first == null) {
      throw new IllegalArgumentException("epoch " + epoch + " is not in the history");
    }
    return Incarnations.getId(first.epoch, first.id);
  }

  /** Returns this history with one more entry, whose id is 0. */
  public EpochHistory withEpoch(int epoch, long firstStep, long firstBlockIndex) {
    return withEntry(new Entry(epoch, firstStep, firstBlockIndex, 0));
  }

  public EpochHistory withEntry(Entry entry) {
    return new EpochHistory(getList().append(entry));
  }

  /** Returns the history of the first {@code count} entries. */
  public EpochHistory getFirstEntries(int count) {
    return count == entries.size() ? this : new EpochHistory(getList().getFirstEntries(count));
  }

  /** Returns the count of leading entries that both histories have. */
  public int countCommonEntries(EpochHistory other) {
    return getList().countCommonEntries(other.getList());
  }

  /** Returns the history of the log prefix that ends at {@code lastBlockIndex}. */
  public EpochHistory getPrefix(long lastBlockIndex) {
    return getFirstEntries(countEntriesThrough(lastBlockIndex));
  }

  public boolean containsEntry(Entry entry) {
    int count = countEntriesThrough(entry.firstBlockIndex);
    return count > 0 && entries.get(count - 1).equals(entry);
  }

  /** Returns the epoch that owns {@code blockIndex}, or 0. The last epoch has no end. */
  public int getEpochOfBlock(long blockIndex) {
    int count = countEntriesThrough(blockIndex);
    return count == 0 ? 0 : entries.get(count - 1).epoch;
  }

  /** Returns the epoch that owns {@code step}, or 0. The last epoch has no end. */
  public int getEpochOfStep(long step) {
    int count = countEntriesUpTo(Entry::firstStep, step);
    return count == 0 ? 0 : entries.get(count - 1).epoch;
  }

  /**
   * Returns the index of the last block that two logs share, or 0. This history's log ends at
   * {@code lastBlockIndex}, and the log of {@code other} at {@code otherLastBlockIndex}.
   */
  public long findLastCommonBlock(
      long lastBlockIndex, EpochHistory other, long otherLastBlockIndex) {
    int count = countCommonEntries(other);
    if (count == 0) {
      return 0;
    }
    return Math.min(
        getEndOfEntries(count, lastBlockIndex), other.getEndOfEntries(count, otherLastBlockIndex));
  }

  /** Returns the last step that logs of both histories can share, or {@code Long.MAX_VALUE}. */
  public long findLastCommonStep(EpochHistory other) {
    int count = countCommonEntries(other);
    return Math.min(getLastStepOfEntries(count), other.getLastStepOfEntries(count));
  }

  private long getLastStepOfEntries(int count) {
    return count == entries.size() ? Long.MAX_VALUE : entries.get(count).firstStep - 1;
  }

  private static boolean hasIds(List<Entry> entries) {
    return entries.stream().anyMatch(entry -> entry.id != 0);
  }

  private static int getEntryBytes(boolean hasIds) {
    return ENTRY_BYTES + (hasIds ? Integer.BYTES : 0);
  }

  private long getEndOfEntries(int count, long lastBlockIndex) {
    return count == entries.size()
        ? lastBlockIndex
        : Math.min(lastBlockIndex, entries.get(count).firstBlockIndex - 1);
  }

  /** Returns the count of epochs that start at or before {@code blockIndex}. */
  private int countEntriesThrough(long blockIndex) {
    return countEntriesUpTo(Entry::firstBlockIndex, blockIndex);
  }

  /** Returns the count of entries whose ascending {@code key} is at most {@code maxKey}. */
  private int countEntriesUpTo(ToLongFunction<Entry> key, long maxKey) {
    int low = 0;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (key.applyAsLong(entries.get(middle)) <= maxKey) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private EpochEntryList getList() {
    return EpochEntryList.copyOf(entries);
  }
}
