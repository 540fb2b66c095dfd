package dev.novara.replica.storage.archive;

import dev.novara.protocol.NovaraException;

/** A file could not be added to the archive. It is unchanged, so the operation may be repeated. */
public final class ArchiveFailureException extends NovaraException {
  private static final long serialVersionUID = 1;

  public ArchiveFailureException(String message) {
    super(message);
  }

  public ArchiveFailureException(String message, Throwable cause) {
    super(message, cause);
  }
}
