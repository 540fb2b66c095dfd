package dev.novara.protocol.lane;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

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

  /**
   * The new files are empty, unlocked and private. They are sparse, so that a full file system
   * cannot prevent this: a sequencer attaches the lane once it can allocate their pages.
   */
  static void replaceFiles(Path directory, int lane) throws IOException {
    try (LaneDirectory lanes = LaneDirectory.openAsClient(directory)) {
      replaceFile(
          LaneDirectory.getLanePath(directory, lane, "requests"),
          LaneLayout.getSizeBytes(lanes.getControl().getSettings()));
    }
    Path eventPath = LaneDirectory.getLanePath(directory, lane, "events");
    try (var oldEvents = FileChannel.open(eventPath, CREATE, WRITE, NOFOLLOW_LINKS)) {
      replaceFile(eventPath, EventFiles.readLaneFileBytes(directory));
      replaceFile(LaneDirectory.getLanePath(directory, lane, "lock"), 0);
      Path counterPath = getCounterPath(directory, lane);
      replaceFile(counterPath, counterPath.toFile().length() + 1);
      invalidateRings(directory, oldEvents);
    }
  }

  /** A running sequencer does it for its own ring, which it may yet restart. */
  private static void invalidateRings(Path directory, FileChannel oldEvents) {
    try (EventFiles files = EventFiles.open(directory, new long[0])) {
      for (int seat = 0; seat < files.getSettings().seatCount(); seat++) {
        EventRing.invalidateInFile(oldEvents, files.getFirstIntactOffset(seat));
      }
    }
  }

  private static void replaceFile(Path path, long sizeBytes) throws IOException {
    Path temporary = Files.createTempFile(path.toAbsolutePath().getParent(), ".", ".tmp");
    try (var file = new RandomAccessFile(temporary.toFile(), "rw")) {
      file.setLength(sizeBytes);
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  private static Path getCounterPath(Path directory, int lane) {
    return LaneDirectory.getLanePath(directory, lane, "replaced");
  }
}
