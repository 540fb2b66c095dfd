package dev.novara.protocol.lane;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.runtime.AtomicFiles;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * Replaces a lane's files with new ones, because the kernel cannot take a mapping from a process,
 * and tells the responders so. The length of {@code lane-N.replaced} counts the replacements, which
 * a responder can poll without allocation. {@code lane-N.old-events} is a hard link to the replaced
 * event file until its rings are invalid, so that an interrupted replacement can be completed.
 */
public final class LaneFileReplacement {
  private final Path directory;
  private final int lane;
  private final File counterFile;
  private long consumedCount;

  /** Construct it before the lane's files are opened. */
  public LaneFileReplacement(Path directory, int lane) {
    this.directory = directory;
    this.lane = lane;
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
   * Invalidates one seat's ring in the event file that an incomplete replacement has left. A
   * starting sequencer calls it after it has opened the lane's files, and before it publishes.
   */
  public void invalidateOldRing(long firstIntactOffset) {
    Path oldPath = getOldEventPath(directory, lane);
    try (var oldEvents = FileChannel.open(oldPath, WRITE, NOFOLLOW_LINKS)) {
      if (!Files.isSameFile(oldPath, getEventPath(directory, lane))) {
        EventRing.invalidateInFile(oldEvents, firstIntactOffset);
      }
    } catch (NoSuchFileException _) {
      // No replacement is incomplete.
    } catch (IOException exception) {
      throw IoErrors.createException("cannot invalidate " + oldPath, exception);
    }
  }

  /**
   * The new files are empty, unlocked and private. They are sparse, so that a full file system
   * cannot prevent this: a sequencer attaches the lane once it can allocate their pages.
   */
  public static void replaceFiles(Path directory, int lane) throws IOException {
    replaceFile(getRequestPath(directory, lane), readRequestFileBytes(directory));
    linkEventFile(directory, lane);
    replaceFile(getEventPath(directory, lane), EventFiles.readLaneFileBytes(directory));
    replaceFile(LaneDirectory.getLanePath(directory, lane, "lock"), 0);
    completeReplacement(directory, lane);
  }

  /** Creates the lane's deleted files, because a revocation changes and links the old ones. */
  public static void createMissingFiles(Path directory, int lane) throws IOException {
    if (Files.notExists(getRequestPath(directory, lane))) {
      replaceFile(getRequestPath(directory, lane), readRequestFileBytes(directory));
    }
    if (Files.notExists(getEventPath(directory, lane))) {
      replaceFile(getEventPath(directory, lane), EventFiles.readLaneFileBytes(directory));
    }
  }

  private static long readRequestFileBytes(Path directory) {
    try (LaneDirectory lanes = LaneDirectory.openAsClient(directory)) {
      return LaneLayout.getSizeBytes(lanes.getControl().getSettings());
    }
  }

  /** First completes an interrupted replacement, whose link is the only name of its old file. */
  private static void linkEventFile(Path directory, int lane) throws IOException {
    Path oldPath = getOldEventPath(directory, lane);
    if (Files.exists(oldPath)) {
      if (Files.isSameFile(oldPath, getEventPath(directory, lane))) {
        return;
      }
      completeReplacement(directory, lane);
    }
    Files.createLink(oldPath, getEventPath(directory, lane));
  }

  private static void completeReplacement(Path directory, int lane) throws IOException {
    Path counterPath = getCounterPath(directory, lane);
    replaceFile(counterPath, counterPath.toFile().length() + 1);
    Path oldPath = getOldEventPath(directory, lane);
    try (var oldEvents = FileChannel.open(oldPath, WRITE, NOFOLLOW_LINKS)) {
      invalidateRings(directory, oldEvents);
    }
    Files.delete(oldPath);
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
    AtomicFiles.replaceFile(
        path,
        temporaryFile -> {
          try (var file = new RandomAccessFile(temporaryFile.toFile(), "rw")) {
            file.setLength(sizeBytes);
          }
        });
  }

  private static Path getRequestPath(Path directory, int lane) {
    return LaneDirectory.getLanePath(directory, lane, "requests");
  }

  private static Path getEventPath(Path directory, int lane) {
    return LaneDirectory.getLanePath(directory, lane, "events");
  }

  private static Path getOldEventPath(Path directory, int lane) {
    return LaneDirectory.getLanePath(directory, lane, "old-events");
  }

  private static Path getCounterPath(Path directory, int lane) {
    return LaneDirectory.getLanePath(directory, lane, "replaced");
  }
}
