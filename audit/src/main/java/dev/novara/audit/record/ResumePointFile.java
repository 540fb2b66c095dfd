package dev.novara.audit.record;

import dev.novara.client.ResumePoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** The resume point that the program of a bare client keeps with its own data. */
final class ResumePointFile {
  private ResumePointFile() {}

  /** Returns the point of step 1 if {@code file} does not exist. */
  static ResumePoint readPoint(Path file) {
    try {
      return ResumePoint.decode(Files.readAllBytes(file));
    } catch (NoSuchFileException _) {
      return ResumePoint.ofStep(1);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static void writePoint(Path file, ResumePoint point) {
    try {
      Path partialFile =
          Files.write(file.resolveSibling(file.getFileName() + ".partial"), point.encode());
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
