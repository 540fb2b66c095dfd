package dev.novara.replica.storage.archive;

import dev.novara.protocol.NovaraException;

/** The inspection of a directory, or of its copy, has found a defect. */
public final class DamagedFilesException extends NovaraException {
  private static final long serialVersionUID = 1;

  DamagedFilesException(String message) {
    super(message);
  }
}
