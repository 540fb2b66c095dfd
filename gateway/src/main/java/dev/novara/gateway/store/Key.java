package dev.novara.gateway.store;

/** The key of one of a firm's values. {@code name} is a {@code Long} or a {@code String}. */
public record Key(int tableCode, Object name) {
  public Key(Table table, Object name) {
    this(table.getCode(), name);
  }
}
