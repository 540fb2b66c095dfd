package dev.novara.gateway.store;

/** The key of one of a firm's values. {@code name} is a {@code Long} or a {@code String}. */
public record Key(int tableCode, Object name) implements Comparable<Key> {
  public Key(Table table, Object name) {
    this(table.getCode(), name);
  }

  /** A hash map needs it against ClOrdIDs that were chosen to collide. */
  @Override
  public int compareTo(Key other) {
    int order = Integer.compare(tableCode, other.tableCode);
    return order != 0 ? order : name.toString().compareTo(other.name.toString());
  }
}
