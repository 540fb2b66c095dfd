package dev.novara.gateway;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Writes files that only their owner can read. */
final class PrivateFiles {
  private PrivateFiles() {}

  /** Writes {@code file} durably. After a crash it is either complete or as it was. */
  static void createFile(Path file, String text) throws IOException {
    Path directory = file.resolveSibling("");
    Path temporaryFile = Files.createTempFile(directory, null, null);
    Files.writeString(temporaryFile, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
