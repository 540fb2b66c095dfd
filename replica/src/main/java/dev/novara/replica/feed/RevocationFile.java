package dev.novara.replica.feed;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.RevocationList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** The revocations in a key directory's public file, which is parsed only after a change. */
final class RevocationFile {
  private final Path directory;
  private RevocationList revocations;
  private Map<String, Object> parsedAttributes = Map.of();

  RevocationFile(Path directory) {
    this.directory = directory;
    revocations = KeyDirectory.open(directory).getRevocations();
  }

  /** Returns the last readable content. */
  RevocationList readRevocations() {
    try {
      Map<String, Object> attributes =
          Files.readAttributes(
              directory.resolve(KeyDirectory.PUBLIC_FILE_NAME), "unix:ino,size,ctime");
      if (!attributes.equals(parsedAttributes)) {
        revocations = KeyDirectory.open(directory).getRevocations();
        parsedAttributes = attributes;
      }
    } catch (IOException | NovaraException _) {
      // The file may be in the middle of a copy, and then lacks its last line, the version.
    }
    return revocations;
  }
}
