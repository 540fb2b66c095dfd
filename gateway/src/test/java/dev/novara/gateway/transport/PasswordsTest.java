package dev.novara.gateway.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PasswordsTest {
  @Test
  void aReadErrorIsNoRevocation(@TempDir Path directory) throws Exception {
    var passwords = new Passwords(directory);
    assertThat(passwords.isValid(1, "x")).isFalse();
    Files.createDirectory(directory.resolve("firm1.password"));
    assertThatThrownBy(() -> passwords.isValid(1, "x")).isInstanceOf(IOException.class);
  }
}
