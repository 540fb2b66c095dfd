package dev.novara.gateway.transport;

import dev.novara.protocol.runtime.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes files that only their owner can read. */
final class PrivateFiles {
  private PrivateFiles() {}

  /** Writes {@code file} durably. After a crash it is either complete or as it was. */
  static void createFile(Path file, String text) throws IOException {
    AtomicFiles.replaceDurably(file, temporaryFile -> Files.writeString(temporaryFile, text));
  }
}
