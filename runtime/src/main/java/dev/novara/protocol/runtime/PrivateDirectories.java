package dev.novara.protocol.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Creates directories that only their owner can access. */
public final class PrivateDirectories {
  private PrivateDirectories() {}

  /** Creates {@code directory} and its missing parents. Existing ones keep their permissions. */
  public static void createDirectories(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }
}
