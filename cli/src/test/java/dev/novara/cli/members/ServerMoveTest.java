package dev.novara.cli.members;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.cluster.config.ClusterFileEditor;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.JvmRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerMoveTest {
  @TempDir private Path directory;

  @Test
  void sequencerMovesToAnotherSequencersHostOnlyWithALaneDirectoryOfItsOwn() throws IOException {
    Path file = directory.resolve("cluster.toml");
    Path example = JvmRole.getInstallationDirectory().resolve("conf/six-machines.toml");
    Files.writeString(file, Files.readString(example).replaceAll("(?m)^cpus? = .*", ""));
    var member = new Member(Role.SEQUENCER, 2);
    var options = new AddressOptions();
    options.host = "192.0.2.99";
    var editor = new ClusterFileEditor(file);
    var config = NewServer.appendTables(ClusterFile.read(file), member, options, editor);
    editor.writeChanges();
    options.host = config.sequencers().getFirst().host();

    assertThatThrownBy(() -> new ServerMove(config, member, options, new ClusterFileEditor(file)))
        .hasMessageContainingAll("sequencer0", "another lane_directory");

    editor.setValue(member, "lane_directory", "/run/novara/lanes-2");
    editor.setValue(new Member(Role.GUARD, 2), "lane_directory", "/run/novara/lanes-2");
    editor.setValue(new Member(Role.GUARD, 3), "lane_directory", "/run/novara/lanes-2");
    editor.writeChanges();
    assertThat(new ServerMove(ClusterFile.read(file), member, options, editor).getNewHost())
        .isEqualTo(options.host);
  }
}
