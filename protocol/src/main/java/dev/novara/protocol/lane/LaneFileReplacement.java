package dev.novara.protocol.lane;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.novara.protocol.runtime.MappedFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Replaces a lane's files with new ones, because the kernel cannot take a mapping from a process,
 * and tells the responders so. The length of {@code lane-N.replaced} counts the replacements, which
 * a responder can poll without allocation.
 */
public final class LaneFileReplacement {
  private final File counterFile;
  private long consumedCount;

  /** Construct it before the lane's files are opened. */
  public LaneFileReplacement(Path directory, int lane) {
    counterFile = getCounterPath(directory, lane).toFile();
    consumedCount = counterFile.length();
  }

  /** Returns true once after each replacement, or series of them. */
  public boolean consumeReplacement() {
    long count = counterFile.length();
    if (count <= consumedCount) {
      return false;
    }
    consumedCount = count;
    return true;
  }

  /** The new files are empty, unlocked and private. */
  static void replaceFiles(Path directory, int lane) throws IOException {
    try (LaneDirectory lanes = LaneDirectory.openAsClient(directory)) {
      MappedFile.create(
          LaneDirectory.getLanePath(directory, lane, "requests"),
          LaneLayout.getSizeBytes(lanes.getControl().getSettings()),
          _ -> {});
    }
    MappedFile.create(
        LaneDirectory.getLanePath(directory, lane, "events"),
        EventFiles.readLaneFileBytes(directory),
        _ -> {});
    Files.deleteIfExists(LaneDirectory.getLanePath(directory, lane, "lock"));
    Files.write(getCounterPath(directory, lane), new byte[1], CREATE, APPEND);
  }

  private static Path getCounterPath(Path directory, int lane) {
    return LaneDirectory.getLanePath(directory, lane, "replaced");
  }
}
