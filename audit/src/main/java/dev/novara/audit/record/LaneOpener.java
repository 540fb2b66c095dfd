package dev.novara.audit.record;

import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Opens a client on a lane directory that a fault may delete at any time. */
final class LaneOpener {
  private static final int GENERATION_OFFSET = 8;
  private static final long POLL_PERIOD_NANOS = 10_000_000;

  /** {@code startNanos} precedes the successful attempt. */
  record Opened<T>(T client, long generation, long startNanos) {}

  private LaneOpener() {}

  /**
   * Waits until a sequencer or guard has created the lanes, and calls {@code opener}. A failure is
   * retried only if that generation's control file is gone within {@code deletionTimeout}.
   */
  static <T> Opened<T> openLane(Path laneDirectory, Duration deletionTimeout, Supplier<T> opener) {
    while (true) {
      long startNanos = System.nanoTime();
      OptionalLong generation = readGeneration(laneDirectory);
      if (generation.isEmpty()) {
        LockSupport.parkNanos(POLL_PERIOD_NANOS);
        continue;
      }
      try {
        return new Opened<>(opener.get(), generation.getAsLong(), startNanos);
      } catch (NovaraException exception) {
        long deadlineNanos = System.nanoTime() + deletionTimeout.toNanos();
        while (readGeneration(laneDirectory).equals(generation)) {
          if (System.nanoTime() >= deadlineNanos) {
            throw exception;
          }
          LockSupport.parkNanos(POLL_PERIOD_NANOS);
        }
      }
    }
  }

  static OptionalLong readGeneration(Path laneDirectory) {
    try {
      byte[] control = Files.readAllBytes(laneDirectory.resolve("control"));
      return OptionalLong.of(ByteBuffer.wrap(control).getLong(GENERATION_OFFSET));
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
