package dev.novara.protocol.runtime;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Replaces files so that a reader, or a process after a crash, sees the old or the new content. */
public final class AtomicFiles {
  /** Writes the new content of a file. */
  @FunctionalInterface
  public interface ContentWriter {
    void writeContent(Path temporaryFile) throws IOException;
  }

  private AtomicFiles() {}

  /**
   * Creates or replaces {@code path}, without a flush. The new file is private to its owner, unless
   * {@code writer} changes its permissions. Several processes may replace one file at once.
   */
  public static void replaceFile(Path path, ContentWriter writer) throws IOException {
    replaceFile(path, Files.createTempFile(getDirectory(path), ".", ".tmp"), writer);
  }

  /**
   * For a single writer, whose fixed {@code temporaryFile} leaves one file at most after crashes.
   */
  public static void replaceFile(Path path, Path temporaryFile, ContentWriter writer)
      throws IOException {
    try {
      writer.writeContent(temporaryFile);
      Files.move(temporaryFile, path, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** As {@link #replaceFile(Path, ContentWriter)}, and the new file survives a power loss. */
  public static void replaceDurably(Path path, ContentWriter writer) throws IOException {
    replaceFile(
        path,
        temporaryFile -> {
          writer.writeContent(temporaryFile);
          flushPath(temporaryFile);
        });
    flushPath(getDirectory(path));
  }

  /** Renames {@code source} durably, within its directory. */
  public static void renameDurably(Path source, Path target) throws IOException {
    Files.move(source, target, ATOMIC_MOVE);
    flushPath(getDirectory(target));
  }

  /** Flushes a file, or the entries of a directory. */
  public static void flushPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static Path getDirectory(Path path) {
    return path.toAbsolutePath().resolveSibling("");
  }
}
