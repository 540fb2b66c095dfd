package dev.novara.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AvailableBytesTest {
  /** Like a tmpfs with {@code size=0}, which needs root to mount, procfs reports no blocks. */
  @Test
  void fileSystemWithoutABlockCountIsUnlimited(@TempDir Path directory) throws IOException {
    assertThat(MappedFile.getAvailableBytes(Path.of("/proc"))).isEqualTo(Long.MAX_VALUE);
    assertThat(MappedFile.getAvailableBytes(directory)).isBetween(1L, Long.MAX_VALUE - 1);
  }
}
