package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class SimulateCommandTest {
  private final StringWriter output = new StringWriter();

  @Test
  void printsTheCoverageOfPassingSeeds() {
    assertThat(runCommand("simulate", "--seed", "7", "--runs", "2")).isZero();
    assertThat(output.toString())
        .containsPattern("final results +[1-9]")
        .contains("2 seeds passed, from seed 7");
  }

  @Test
  void refusesToTraceSeveralSeeds() {
    assertThat(runCommand("simulate", "--runs", "2", "--trace")).isEqualTo(Main.EXIT_USER_ERROR);
    assertThat(output.toString()).contains("--trace needs --runs 1, but --runs is 2");
  }

  private int runCommand(String... arguments) {
    var writer = new PrintWriter(output, true);
    return Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
  }
}
