package dev.novara.gateway;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TlsFilesTest {
  @Test
  void refusesTheKeyOfAnotherCertificate(@TempDir Path directory, @TempDir Path otherDirectory)
      throws Exception {
    TlsFiles.loadContext(directory, "localhost");
    TlsFiles.loadContext(otherDirectory, "localhost");
    Files.copy(otherDirectory.resolve("tls.key"), directory.resolve("tls.key"), REPLACE_EXISTING);
    assertThatThrownBy(() -> TlsFiles.loadContext(directory, "localhost"))
        .hasMessageContaining("tls.key is not the key of the first certificate");
  }
}
