package dev.novara.platform.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.NovaraException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NoOpIdleStrategy;
import org.junit.jupiter.api.Test;

class StandardErrorTest {
  /** Logs {@code lineCount} lines, and then throws. */
  record FailingAgent(int lineCount) implements Agent {
    public static void main(String[] arguments) {
      StandardError.installAsyncStream();
      var agent = new FailingAgent(Integer.parseInt(arguments[0]));
      new AgentThreads().start(agent, NoOpIdleStrategy.INSTANCE, CpuAffinity.UNPINNED);
    }

    @Override
    public int doWork() {
      for (int index = 0; index < lineCount; index++) {
        System.getLogger(roleName()).log(System.Logger.Level.INFO, "x".repeat(1_000));
      }
      throw new NovaraException("injected failure");
    }

    @Override
    public String roleName() {
      return "failing-agent";
    }
  }

  @Test
  void aFailedAgentLogsItsFailureBeforeTheHalt() throws Exception {
    assertThat(runUntilHalt(3)).endsWith("novara: injected failure");
  }

  @Test
  void aFullPipeBlocksNeitherALoggerNorTheHalt() throws Exception {
    assertThat(runUntilHalt(4_000)).isNotEmpty().allMatch(line -> !line.contains("Exception"));
  }

  /** Returns the lines of the child's standard error, which is not read before its exit. */
  private static List<String> runUntilHalt(int lineCount) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                FailingAgent.class.getName(),
                Integer.toString(lineCount))
            .start();
    try {
      assertThat(process.waitFor(30, TimeUnit.SECONDS)).isTrue();
      assertThat(process.exitValue()).isEqualTo(1);
      return process.errorReader().lines().toList();
    } finally {
      process.destroyForcibly();
    }
  }
}
