package dev.novara.replica.storage.log;

import dev.novara.protocol.NovaraException;

/** A flushed block cannot be read back. */
public final class LogDamageException extends NovaraException {
  private static final long serialVersionUID = 1;

  public LogDamageException(String message) {
    super(message);
  }
}
