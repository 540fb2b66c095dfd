package dev.novara.platform.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.runtime.AllocationAssertions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ProcessMonitorTest {
  private static final int POLL_COUNT = 1_000;

  @Test
  void pollsWithoutAllocationAndDetectsTheExit(@TempDir Path directory) throws Exception {
    Path executable = Files.createSymbolicLink(directory.resolve("a) Z (b"), Path.of("/bin/cat"));
    Process process = new ProcessBuilder(executable.toString()).start();
    try (ProcessMonitor monitor = ProcessMonitor.open(process.pid()).orElseThrow()) {
      AllocationAssertions.assertSteadyStateAllocatesNothing(
          () -> {
            for (int count = 0; count < POLL_COUNT; count++) {
              if (monitor.hasExited()) {
                throw new AssertionError("the process is running");
              }
            }
          });
      String stat = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
      assertThat(stat).contains(" 1 0 " + monitor.readStat().orElseThrow().startTicks() + " ");

      process.destroyForcibly().waitFor();
      assertThat(monitor.hasExited()).isTrue();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  @Timeout(60)
  void observesAThreadByItsName() throws InterruptedException {
    long processId = ProcessHandle.current().pid();
    var started = new Semaphore(0);
    var ended = new Semaphore(0);
    Thread thread =
        Thread.ofPlatform()
            .name("observed")
            .daemon()
            .start(
                () -> {
                  started.release();
                  ended.acquireUninterruptibly();
                });
    started.acquire();

    assertThat(ProcessMonitor.openThread(processId, "absent")).isEmpty();
    try (ProcessMonitor monitor = ProcessMonitor.openThread(processId, "observed").orElseThrow()) {
      assertThat(monitor.hasExited()).isFalse();
      waitForState(monitor, 'S');
      ended.release();
      thread.join();
      waitForState(monitor, ProcessMonitor.DEAD_STATE);
    }
  }

  private static void waitForState(ProcessMonitor monitor, char expectedState)
      throws InterruptedException {
    while (monitor.getState() != expectedState) {
      Thread.sleep(1);
    }
  }
}
