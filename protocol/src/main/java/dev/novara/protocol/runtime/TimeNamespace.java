package dev.novara.protocol.runtime;

import dev.novara.protocol.IoErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;

/** The time namespace of this process. See time_namespaces(7). */
public final class TimeNamespace {
  private static final Path OFFSETS_PATH = Path.of("/proc/self/timens_offsets");

  private TimeNamespace() {}

  /** Returns how far this process's CLOCK_MONOTONIC is ahead of the host's. */
  public static long readMonotonicOffsetNanos() {
    try {
      // The first line is "monotonic SECONDS NANOSECONDS".
      String[] fields = Files.readString(OFFSETS_PATH).split("\\s+", -1);
      return Duration.ofSeconds(Long.parseLong(fields[1]), Long.parseLong(fields[2])).toNanos();
    } catch (NoSuchFileException _) {
      // The kernel has no time namespaces.
      return 0;
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read " + OFFSETS_PATH, exception);
    }
  }
}
