package dev.novara.protocol;

import dev.novara.protocol.EpochHistory.Entry;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of validated entries. Lists that are prefixes of each other share one array, so
 * appending to a list and shortening it take constant time. Any thread may use it.
 */
final class EpochEntryList extends AbstractList<Entry> implements RandomAccess {
  static final EpochEntryList EMPTY = new EpochEntryList(new AtomicReferenceArray<>(0), 0);

  private static final Entry ORIGIN = new Entry(0, 1, 0, 0);

  /** Each element is written once. */
  private final AtomicReferenceArray<@Nullable Entry> elements;

  private final int size;

  private EpochEntryList(AtomicReferenceArray<@Nullable Entry> elements, int size) {
    this.elements = elements;
    this.size = size;
  }

  static EpochEntryList copyOf(List<Entry> entries) {
    if (entries instanceof EpochEntryList list) {
      return list;
    }
    EpochEntryList list = EMPTY;
    for (Entry entry : entries) {
      list = list.append(entry);
    }
    return list;
  }

  /** Returns a list with one more entry, which must be able to follow the last. */
  EpochEntryList append(Entry entry) {
    Entry previous = size == 0 ? ORIGIN : get(size - 1);
    if (entry.epoch() <= previous.epoch()
        || entry.firstStep() < previous.firstStep()
        || entry.firstBlockIndex() <= previous.firstBlockIndex()) {
      throw new MalformedDataException("epoch history " + entry + " cannot follow " + previous);
    }
    if (size < elements.length()
        && (elements.compareAndSet(size, null, entry) || entry.equals(elements.get(size)))) {
      return new EpochEntryList(elements, size + 1);
    }
    var copy = new AtomicReferenceArray<@Nullable Entry>(2 * size + 1);
    for (int index = 0; index < size; index++) {
      copy.setPlain(index, elements.getPlain(index));
    }
    copy.set(size, entry);
    return new EpochEntryList(copy, size + 1);
  }

  EpochEntryList getFirstEntries(int count) {
    Objects.checkFromToIndex(0, count, size);
    return new EpochEntryList(elements, count);
  }

  /** Returns the length of the longest common prefix. */
  int countCommonEntries(EpochEntryList other) {
    int maxCount = Math.min(size, other.size);
    int count = elements == other.elements ? maxCount : 0;
    while (count < maxCount && get(count).equals(other.get(count))) {
      count++;
    }
    return count;
  }

  @Override
  public Entry get(int index) {
    return Objects.requireNonNull(elements.getPlain(Objects.checkIndex(index, size)));
  }

  @Override
  public int size() {
    return size;
  }
}
