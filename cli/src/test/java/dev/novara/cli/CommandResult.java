package dev.novara.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.launch.JvmRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** The exit code and output of a command that ran as its own process. */
public record CommandResult(int exitCode, String output, String errorOutput) {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Returns the command line of {@code novara arguments}, on the test class path. */
  public static List<String> createCommand(Object... arguments) {
    return JvmRole.TOOL.createCommand(
        List.of(), Arrays.stream(arguments).map(String::valueOf).toList());
  }

  public static CommandResult runNovara(Object... arguments) {
    return runProcess(new ProcessBuilder(createCommand(arguments)));
  }

  public static CommandResult runProcess(ProcessBuilder builder) {
    try {
      Path output = Files.createTempFile("novara-test-", ".out");
      Path errorOutput = Files.createTempFile("novara-test-", ".err");
      Process process =
          builder.redirectOutput(output.toFile()).redirectError(errorOutput.toFile()).start();
      try {
        assertThat(process.waitFor(TIMEOUT))
            .as("%s exits within %s", builder.command(), TIMEOUT)
            .isTrue();
        return new CommandResult(
            process.exitValue(), Files.readString(output), Files.readString(errorOutput));
      } finally {
        process.destroyForcibly();
        Files.delete(output);
        Files.delete(errorOutput);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Asserts exit code 0, and returns the standard output. */
  public String assertSuccess() {
    assertThat(exitCode).as("exit code of %s", this).isZero();
    return output;
  }

  /** Asserts exit code 2, and one line on standard error that holds every fragment. */
  public void assertUserError(String... fragments) {
    assertThat(exitCode).as("exit code of %s", this).isEqualTo(Main.EXIT_USER_ERROR);
    assertThat(errorOutput).startsWith("novara: ").hasLineCount(1).contains(fragments);
  }
}
