package dev.novara.replica.storage.disk;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class CloseFailureTest {
  @Test
  void failedCloseOfAReadOnlyFileThrowsNothing() {
    assertThatCode(() -> closeFailingChannel(Disk.Mode.READ)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "READ")
  void failedCloseOfAWritableFileIsADiskFailure(Disk.Mode mode) {
    assertThatThrownBy(() -> closeFailingChannel(mode)).isInstanceOf(DiskFailureException.class);
  }

  private static void closeFailingChannel(Disk.Mode mode) {
    FileSystemDisk.closeChannel(
        Path.of("archive", "1.segment"),
        () -> {
          throw new IOException("Transport endpoint is not connected");
        },
        mode);
  }
}
