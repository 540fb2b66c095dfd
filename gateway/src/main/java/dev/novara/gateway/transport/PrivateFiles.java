package dev.novara.gateway.transport;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Writes files that only their owner can read. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Writes {@code file} durably. After a crash it is either complete or as it was. */
  static void createFile(Path file, String text) throws IOException {
    Path temporaryFile = Files.createTempFile(file.resolveSibling(""), null, null);
    Files.writeString(temporaryFile, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    moveFile(temporaryFile, file);
  }

  /** Renames {@code source} durably, within its directory. */
  static void moveFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    flushPath(target.resolveSibling(""));
  }

  /** Flushes a file, or the entries of a directory. */
  public static void flushPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
