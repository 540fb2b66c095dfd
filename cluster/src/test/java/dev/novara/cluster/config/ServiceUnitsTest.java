package dev.novara.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServiceUnitsTest {
  @ParameterizedTest
  @ValueSource(strings = {"sequencer", "guard"})
  void unitThatRestoresGrantsMayWriteTheKeyDirectory(String role) throws IOException {
    Path keyDirectory = ClusterFile.read(Path.of("../conf/six-machines.toml")).keyDirectory();

    assertThat(Files.readAllLines(Path.of("../conf/systemd/novara-" + role + "@.service")))
        .contains("ReadWritePaths=-" + keyDirectory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sequencer", "guard", "replica", "gateway"})
  void serverStartsAfterTheClockIsSet(String role) throws IOException {
    assertThat(Files.readAllLines(Path.of("../conf/systemd/novara-" + role + "@.service")))
        .anyMatch(line -> line.matches("After=.*time-sync.target.*"));
  }
}
