package dev.novara.gateway.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One firm's FIX state as its owner sees it: the final state, and the owner's later changes. The
 * changes between two calls of {@link #takeChanges} are one {@link Commit}. One thread uses it.
 */
public final class Store {
  /** The firm's state after its last final commit. */
  public interface FinalState {
    byte @Nullable [] findBytes(Key key);

    /** Returns a new map of the entries of {@code table}, whose keys are numbers. */
    SortedMap<Long, byte[]> listEntries(Table table);

    /** Returns about {@code maxCount} of those entries, from {@code firstNumber} on. */
    Page listPage(Table table, long firstNumber, int maxCount);
  }

  /** Consecutive entries. The next page starts at {@code nextNumber}, unless that is 0. */
  public record Page(SortedMap<Long, byte[]> entries, long nextNumber) {
    public boolean isLast() {
      return nextNumber == 0;
    }
  }

  /** The values of a {@link Page}, with the owner's changes. */
  public record ValuePage<T>(List<T> values, long nextNumber) {}

  private final FinalState finalState;

  /** The changes since the last commit. An empty value is a deletion. */
  private Map<Key, Optional<Object>> changes = new HashMap<>();

  /** The changes of the commits that are not final, with the newest first. */
  private final ArrayDeque<Map<Key, byte[]>> openChanges = new ArrayDeque<>();

  /** The last key that had no value, until the next commit. A new ClOrdID is looked up twice. */
  private @Nullable Key absentKey;

  /** A stored number. */
  public final class Counter {
    private final String name;
    private long value;

    private Counter(String name, long value) {
      this.name = name;
      this.value = value;
    }

    public long getValue() {
      return value;
    }

    public void setValue(long newValue) {
      if (newValue != value) {
        value = newValue;
        putValue(Table.COUNTER, name, newValue);
      }
    }

    public long getAndIncrement() {
      setValue(value + 1);
      return value - 1;
    }
  }

  public Store(FinalState finalState) {
    this.finalState = finalState;
  }

  /** A new counter stores its {@code initialValue}. */
  public Counter loadCounter(String name, long initialValue) {
    Long value = findValue(Table.COUNTER, name, Long.class);
    if (value == null) {
      putValue(Table.COUNTER, name, initialValue);
    }
    return new Counter(name, value == null ? initialValue : value);
  }

  /** Returns the value of {@code name}, which is a {@code Long} or a {@code String}, or null. */
  public <T> @Nullable T findValue(Table table, Object name, Class<T> type) {
    var key = new Key(table, name);
    Optional<Object> change = changes.get(key);
    if (change != null) {
      return change.map(type::cast).orElse(null);
    }
    if (key.equals(absentKey)) {
      return null;
    }
    for (Map<Key, byte[]> commitChanges : openChanges) {
      byte[] bytes = commitChanges.get(key);
      if (bytes != null) {
        return bytes.length == 0 ? null : Json.decodeValue(bytes, type);
      }
    }
    byte[] bytes = finalState.findBytes(key);
    absentKey = bytes == null ? key : null;
    return bytes == null ? null : Json.decodeValue(bytes, type);
  }

  /** Returns the values of {@code table}, whose keys are numbers, by ascending key. */
  public <T> List<T> listValues(Table table, Class<T> type) {
    return mergeChanges(table, finalState.listEntries(table), _ -> true, type);
  }

  /** Returns about {@code maxCount} values of {@code table}, from {@code firstNumber} on. */
  public <T> ValuePage<T> listPage(Table table, long firstNumber, int maxCount, Class<T> type) {
    Page page = finalState.listPage(table, firstNumber, maxCount);
    long lastOffset = page.nextNumber - 1 - firstNumber;
    LongPredicate isInPage = number -> Long.compareUnsigned(number - firstNumber, lastOffset) <= 0;
    return new ValuePage<>(mergeChanges(table, page.entries, isInPage, type), page.nextNumber);
  }

  private <T> List<T> mergeChanges(
      Table table, Map<Long, byte[]> finalEntries, LongPredicate isInRange, Class<T> type) {
    SortedMap<Long, T> values = new TreeMap<>();
    finalEntries.forEach((number, bytes) -> values.put(number, Json.decodeValue(bytes, type)));
    Stream.concat(
            changes.keySet().stream(), openChanges.stream().flatMap(map -> map.keySet().stream()))
        .filter(key -> key.tableCode() == table.getCode() && isInRange.test((Long) key.name()))
        .forEach(
            key ->
                values.compute((Long) key.name(), (number, _) -> findValue(table, number, type)));
    return new ArrayList<>(values.values());
  }

  /** Stores {@code value} as it is at the next commit. */
  public void putValue(Table table, Object name, Object value) {
    changes.put(new Key(table, name), Optional.of(value));
  }

  public void deleteValue(Table table, Object name) {
    changes.put(new Key(table, name), Optional.empty());
  }

  public boolean hasChanges() {
    return !changes.isEmpty();
  }

  /** Ends the transaction, and returns its changes as {@link Commit#changes} has them. */
  public Map<Key, byte[]> takeChanges() {
    Map<Key, byte[]> encodedChanges = HashMap.newHashMap(changes.size());
    // A report is the value of two keys.
    var encodedValues = new IdentityHashMap<Object, byte[]>(changes.size());
    changes.forEach(
        (key, value) ->
            encodedChanges.put(
                key,
                value.isEmpty()
                    ? Commit.DELETED
                    : encodedValues.computeIfAbsent(value.get(), Json::encodeValue)));
    changes = new HashMap<>();
    absentKey = null;
    openChanges.addFirst(encodedChanges);
    return encodedChanges;
  }

  /** Records that the {@link FinalState} now has the oldest of the taken changes. */
  public void confirmChanges() {
    openChanges.removeLast();
  }
}
