package dev.novara.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ElectionModelTest {
  private static final int EXIT_PROGRAM_MISSING = 2;

  @Test
  void rulesPassAndPlantedVariantsAreRefutedAtTheShortBounds() throws Exception {
    Path script = Path.of(System.getProperty("novara.home"), "model", "check");
    Process process =
        new ProcessBuilder(script.toString(), "short").redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    int exitCode = process.waitFor();

    assumeFalse(exitCode == EXIT_PROGRAM_MISSING, output);
    assertThat(exitCode).as(output).isZero();
    assertThat(output).contains("passed ", "refuted ");
  }
}
