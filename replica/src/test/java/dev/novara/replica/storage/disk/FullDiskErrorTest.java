package dev.novara.replica.storage.disk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.runtime.Libc;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FullDiskErrorTest {
  /** The errors are ENOSPC, EDQUOT and EIO. */
  @ParameterizedTest
  @CsvSource({"28, true", "122, true", "5, false"})
  void onlyMissingSpaceOrQuotaIsAFullDisk(int errno, boolean isFull) {
    assertThatThrownBy(
            () ->
                FileSystemDisk.closeChannel(
                    Path.of("1.segment"),
                    () -> {
                      throw new IOException(Libc.describeError(errno));
                    },
                    Disk.Mode.WRITE))
        .isInstanceOf(isFull ? DiskFullException.class : DiskFailureException.class);
  }
}
