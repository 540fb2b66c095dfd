package dev.novara.audit.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LaneOpenerTest {
  @TempDir private Path directory;
  private int attemptCount;

  @Test
  void retriesIfTheDirectoryWasReplacedDuringTheOpen() {
    writeGeneration(1);
    assertThat(LaneOpener.openLane(directory, Duration.ZERO, () -> failFirstAttempt(2)))
        .extracting(LaneOpener.Opened::client, LaneOpener.Opened::generation)
        .containsExactly("client", 2L);
  }

  @Test
  void reportsAFailureOnAnUnchangedDirectory() {
    writeGeneration(1);
    assertThatThrownBy(
            () -> LaneOpener.openLane(directory, Duration.ZERO, () -> failFirstAttempt(1)))
        .hasMessage("cannot map finality");
  }

  private String failFirstAttempt(long generationAfterFailure) {
    if (attemptCount++ == 0) {
      writeGeneration(generationAfterFailure);
      throw new NovaraException("cannot map finality");
    }
    return "client";
  }

  private void writeGeneration(long generation) {
    try {
      Files.write(
          directory.resolve("control"), ByteBuffer.allocate(16).putLong(8, generation).array());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
