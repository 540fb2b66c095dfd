package dev.novara.gateway.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.RemoteConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PasswordsTest {
  @Test
  void aReadErrorIsNoRevocation(@TempDir Path directory) throws Exception {
    var passwords = new Passwords(directory);
    assertThat(passwords.isValid(1, "x")).isFalse();
    Files.createDirectory(directory.resolve("firm1.password"));
    assertThatThrownBy(() -> passwords.isValid(1, "x")).isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "efbbbf",
        "efbbbf0d0a",
        "efbbbfefbbbf",
        "fffe",
        "feff",
        "fffe0d000a00",
        "fffe0000",
        "1a",
        "0000",
        "c2a0",
        "e2808b"
      })
  void aFileWithoutVisibleCharactersAdmitsNobody(String hex, @TempDir Path directory)
      throws Exception {
    byte[] bytes = HexFormat.of().parseHex(hex);
    Files.write(directory.resolve("firm1.password"), bytes);
    var passwords = new Passwords(directory);
    assertThat(passwords.isValid(1, new String(bytes, ISO_8859_1).strip())).isFalse();
    assertThat(passwords.isValid(1, "")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"secret", "\u043f\u0430\u0440\u043e\u043b\u044c"})
  void theGatewayAndTheClientSkipAByteOrderMark(String text, @TempDir Path directory)
      throws Exception {
    Path file = Files.writeString(directory.resolve("firm1.password"), "\ufeff" + text + "\r\n");
    String password = new String(text.getBytes(UTF_8), ISO_8859_1);
    assertThat(new Passwords(directory).isValid(1, password)).isTrue();
    assertThat(RemoteConfig.parse("127.0.0.1:1", "tls.crt", 1, file.toString()).password())
        .isEqualTo(password);
  }

  @Test
  void aFileInUtf16AdmitsNobodyAndGivesTheClientAnError(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("firm1.password"), "secret", UTF_16);
    assertThat(new Passwords(directory).isValid(1, Files.readString(file, ISO_8859_1))).isFalse();
    assertThatThrownBy(() -> RemoteConfig.parse("127.0.0.1:1", "tls.crt", 1, file.toString()))
        .hasMessageContaining("save it as UTF-8");
  }

  @Test
  void onlyConsecutiveMismatchesRevokeAPassword(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("firm1.password");
    var password = new SessionPassword(new Passwords(directory), 1, "secret");
    for (int copyCount = 0; copyCount < 10; copyCount++) {
      Files.writeString(file, "");
      assertThat(password.pollRevocation()).isFalse();
      Files.delete(file);
      assertThat(password.pollRevocation()).isFalse();
      Files.writeString(file, "secret");
      assertThat(password.pollRevocation()).isFalse();
    }
    Files.writeString(file, "");
    int readCount = 1;
    while (readCount < 100 && !password.pollRevocation()) {
      readCount++;
    }
    assertThat(Passwords.READ_INTERVAL.multipliedBy(readCount)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void aLogonDuringACopyReadsTheFileAgain(@TempDir Path directory) throws Exception {
    // The first read of the pipe returns no byte, and ends only after the complete file is in
    // place.
    Path file = directory.resolve("firm1.password");
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    var logon = new FutureTask<>(() -> new Passwords(directory).verifyLogon(1, "secret"));
    Thread.ofPlatform().daemon().start(logon);
    try (var _ = Files.newOutputStream(file)) {
      Files.move(
          Files.writeString(directory.resolve("copy"), "secret"),
          file,
          StandardCopyOption.ATOMIC_MOVE);
    }
    assertThat(logon.get()).isTrue();
  }
}
