package dev.novara.gateway.store;

import org.jspecify.annotations.Nullable;

/** The key of one of a firm's values. {@code name} is a {@code Long} or a {@code String}. */
public record Key(int tableCode, Object name) implements Comparable<Key> {
  public Key(Table table, Object name) {
    this(table.getCode(), name);
  }

  /** With the default, the consecutive numbers of different tables collide. */
  @Override
  public int hashCode() {
    return tableCode * 0x9E3779B9 + name.hashCode();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && tableCode == key.tableCode && name.equals(key.name);
  }

  /** A hash map needs it against ClOrdIDs that were chosen to collide. */
  @Override
  public int compareTo(Key other) {
    int order = Integer.compare(tableCode, other.tableCode);
    return order != 0 ? order : name.toString().compareTo(other.name.toString());
  }
}
