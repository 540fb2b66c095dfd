package dev.novara.protocol;

import static dev.novara.protocol.IoErrors.formatMessage;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import org.junit.jupiter.api.Test;

class IoErrorsTest {
  @Test
  void namesTheCauseAndEachPathOnce() {
    assertThat(formatMessage("cannot map /a/b", new NoSuchFileException("/a/b")))
        .isEqualTo("cannot map /a/b: no such file or directory");
    assertThat(formatMessage("cannot create /a/b", new AccessDeniedException("/a")))
        .isEqualTo("cannot create /a/b: /a: permission denied");
    assertThat(formatMessage("/a", new IOException("Is a directory")))
        .isEqualTo("/a: Is a directory");
  }
}
