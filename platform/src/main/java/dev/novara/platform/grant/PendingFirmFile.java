package dev.novara.platform.grant;

import dev.novara.protocol.IoErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The empty file {@code firmN.pending} in the key directory. It records that this host has
 * submitted a step that adds the firm, and has no result: the step can still become final.
 */
public record PendingFirmFile(Path keyDirectory, int firm) {
  public Path getPath() {
    return keyDirectory.resolve("firm" + firm + ".pending");
  }

  /** Creates the file durably. It may exist already. */
  public void createFile() {
    try {
      Files.write(getPath(), new byte[0]);
      LaneGrant.syncDirectory(keyDirectory);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot write " + getPath(), exception);
    }
  }

  public void deleteFile() {
    try {
      Files.deleteIfExists(getPath());
    } catch (IOException exception) {
      throw IoErrors.createException("cannot delete " + getPath(), exception);
    }
  }
}
