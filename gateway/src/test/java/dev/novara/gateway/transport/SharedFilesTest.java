package dev.novara.gateway.transport;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateway 1 has another host than gateway 0. */
final class SharedFilesTest {
  private ClusterConfig config;
  private Path passwordDirectory;
  private Path keyFile;
  private Path file;

  @BeforeEach
  void createFiles(@TempDir Path directory) throws IOException {
    file = directory.resolve("cluster.toml");
    runNovara(
            "init",
            "--sleep",
            "--lanes=2",
            "--firms=2",
            "--book-capacity=100",
            "--gateway-lanes=1",
            "--gateways=2",
            "-c",
            file)
        .assertSuccess();
    Files.writeString(
        file,
        Files.readString(file)
            .replaceFirst("(?s)(.*\\[\\[gateway]].*?host = )\"[^\"]*\"", "$1\"127.0.0.2\""));
    config = ClusterFile.read(file);
    assertThat(config.gateways().get(1).host()).isEqualTo("127.0.0.2");
    SharedFiles.load(config, 0);
    passwordDirectory = config.gateways().getFirst().directory().resolve("passwords");
    keyFile = passwordDirectory.resolveSibling("tls.key");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eachHostRemovesThePermissionsOfOtherUsers(int gatewayIndex) throws IOException {
    Files.setPosixFilePermissions(passwordDirectory, PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-r--r--"));
    SharedFiles.load(config, gatewayIndex);
    assertThat(Files.getPosixFilePermissions(passwordDirectory))
        .isEqualTo(PosixFilePermissions.fromString("rwxr-x---"));
    assertThat(Files.getPosixFilePermissions(keyFile))
        .isEqualTo(PosixFilePermissions.fromString("rw-r-----"));
  }

  @Test
  void anotherHostRefusesPasswordsThatEveryUserMayWrite() throws IOException {
    Files.setPosixFilePermissions(passwordDirectory, PosixFilePermissions.fromString("rwxrwxrwx"));
    assertThatThrownBy(() -> SharedFiles.load(config, 1))
        .hasMessageContaining("every user may write");
  }

  @Test
  void anotherHostDoesNotStartWithoutPasswords() throws IOException {
    Files.move(passwordDirectory, passwordDirectory.resolveSibling("moved"));
    assertThatThrownBy(() -> SharedFiles.load(config, 1))
        .hasMessageContaining("copy tls.crt, tls.key and passwords");
  }

  @Test
  void anotherHostDoesNotStartWithAnEmptyPasswordDirectory() throws IOException {
    Files.delete(passwordDirectory.resolve("firm1.password"));
    assertThatThrownBy(() -> SharedFiles.load(config, 1))
        .hasMessageContaining("copy tls.crt, tls.key and passwords");
  }

  @Test
  void anotherHostWithTheDirectoryOfGateway0CreatesNoPassword() throws IOException {
    Files.writeString(file, Files.readString(file).replace("gateway1\"", "gateway0\""));
    ClusterConfig sameDirectoryConfig = ClusterFile.read(file);
    assertThat(sameDirectoryConfig.gateways().get(1).directory()).isEqualTo(keyFile.getParent());
    Path password = passwordDirectory.resolve("firm1.password");
    Files.move(password, password.resolveSibling("firm3.password"));

    SharedFiles.load(sameDirectoryConfig, 1);

    assertThat(password).doesNotExist();
  }
}
