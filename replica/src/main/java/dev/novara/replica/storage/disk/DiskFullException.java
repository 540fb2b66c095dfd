package dev.novara.replica.storage.disk;

import dev.novara.protocol.NovaraException;

/** The disk has no space. The operation that threw may be repeated after space is freed. */
public final class DiskFullException extends NovaraException {
  private static final long serialVersionUID = 1;

  public DiskFullException(String location) {
    super("no space left on the disk of " + location + ": free some space to resume");
  }
}
