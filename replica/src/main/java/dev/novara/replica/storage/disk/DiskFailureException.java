package dev.novara.replica.storage.disk;

import dev.novara.protocol.NovaraException;

/**
 * An I/O error. After a failed write or flush the stored state is unknown, so the replica stops.
 */
public final class DiskFailureException extends NovaraException {
  private static final long serialVersionUID = 1;

  public DiskFailureException(String message, Throwable cause) {
    super(message, cause);
  }
}
