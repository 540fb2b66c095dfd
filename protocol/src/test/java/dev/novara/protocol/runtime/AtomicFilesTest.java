package dev.novara.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AtomicFilesTest {
  @TempDir private Path directory;

  @Test
  void newContentAppearsOnlyWhenCompleteAndIsPrivate() throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "old");

    AtomicFiles.replaceDurably(
        file,
        temporaryFile -> {
          Files.writeString(temporaryFile, "new");
          assertThat(file).hasContent("old");
        });

    assertThat(file).hasContent("new");
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void failedWriteKeepsTheOldContentAndLeavesNoTemporaryFile() throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "old");
    AtomicFiles.ContentWriter writer =
        temporaryFile -> {
          Files.writeString(temporaryFile, "partial");
          throw new IOException("disk full");
        };

    assertThatThrownBy(() -> AtomicFiles.replaceDurably(file, writer)).hasMessage("disk full");

    assertThat(file).hasContent("old");
    assertThat(directory.toFile().list()).containsExactly("file");
  }
}
