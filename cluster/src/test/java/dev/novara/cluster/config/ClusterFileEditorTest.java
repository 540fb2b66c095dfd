package dev.novara.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.cluster.launch.JvmRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileEditorTest {
  private static final Member REPLICA = new Member(Role.REPLICA, 3);

  private Path file;
  private String originalText;

  @BeforeEach
  void copyExample(@TempDir Path directory) throws IOException {
    originalText =
        Files.readString(JvmRole.getInstallationDirectory().resolve("conf/six-machines.toml"))
            .replaceAll("(?m)^port = (\\d+).*", "  PORT=$1 # \"a comment\"");
    file = Files.writeString(directory.resolve("cluster.toml"), originalText);
  }

  @Test
  void changesOnlyTheValueAndKeepsThePermissions() throws IOException {
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    int oldPort = ClusterFile.read(file).replicas().get(3).port();
    var editor = new ClusterFileEditor(file);

    editor.setValue(REPLICA, "port", 54_321);
    editor.writeChanges();

    assertThat(ClusterFile.read(file).replicas().get(3).port()).isEqualTo(54_321);
    assertThat(Files.readString(file).replace("54321", Integer.toString(oldPort)))
        .isEqualTo(originalText);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-r-----");
  }

  @Test
  void invalidChangeIsRefusedAndLeavesNoFile() {
    var editor = new ClusterFileEditor(file);
    editor.setValue(REPLICA, "port", 70_000);

    assertThatThrownBy(editor::validateChanges)
        .hasMessageContainingAll("after this change", "65535");
    assertThat(file).hasContent(originalText);
    assertThat(file.getParent().toFile().list()).containsExactly("cluster.toml");
  }
}
