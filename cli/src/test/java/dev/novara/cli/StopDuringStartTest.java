package dev.novara.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.cluster.config.ClusterFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SIGTERM reaches a process whose start is blocked, because its cluster file is a pipe. */
class StopDuringStartTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir private Path directory;
  private Path file;
  private Process process;

  @BeforeEach
  void createClusterFile() {
    file = directory.resolve("cluster.toml");
    CommandResult.runNovara(
            "init", "--config", file, "--sleep", "--lanes", 1, "--book-capacity", 100)
        .assertSuccess();
  }

  @AfterEach
  void removeProcessAndFiles() throws InterruptedException {
    if (process != null) {
      process.destroyForcibly().waitFor();
    }
    IoUtil.delete(ClusterFile.read(file).countersDirectory().getParent().toFile(), true);
  }

  @Test
  void sequencerCompletesItsStartAndStopsInOrder() throws Exception {
    CommandResult.runNovara("format", "--config", file).assertSuccess();
    try (OutputStream pipe = startAndTerminate("sequencer")) {
      await().atMost(TIMEOUT).until(() -> !process.isAlive() || isShuttingDown());
      assertThat(process.isAlive()).isTrue();
      Files.copy(file, pipe);
    }

    assertThat(process.waitFor(TIMEOUT)).isTrue();
    assertThat(process.exitValue()).isZero();
    assertThat(directory.resolve("output")).content().contains("sequencer0 stopped");
  }

  @ParameterizedTest
  @ValueSource(strings = {"replica", "guard"})
  void otherProcessExitsAtOnceWithZero(String role) throws Exception {
    try (var _ = startAndTerminate(role)) {
      assertThat(process.waitFor(TIMEOUT)).isTrue();
      assertThat(process.exitValue()).isZero();
    }
  }

  /** Returns the pipe from which the process reads its cluster file. */
  private OutputStream startAndTerminate(String role) throws IOException {
    Path pipePath = directory.resolve("pipe.toml");
    CommandResult.runProcess(new ProcessBuilder("mkfifo", pipePath.toString())).assertSuccess();
    process =
        new ProcessBuilder(CommandResult.createCommand(role, "--config", pipePath, "--index", 0))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output").toFile())
            .start();
    // This returns once the process has opened the other end.
    OutputStream pipe = Files.newOutputStream(pipePath);
    process.destroy();
    return pipe;
  }

  private boolean isShuttingDown() {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
      for (Path thread : threads.toList()) {
        if (Files.readString(thread.resolve("comm")).equals("shutdown\n")) {
          return true;
        }
      }
      return false;
    } catch (IOException _) {
      // A thread has ended meanwhile.
      return false;
    }
  }
}
