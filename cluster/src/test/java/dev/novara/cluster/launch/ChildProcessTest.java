package dev.novara.cluster.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.platform.process.ProcessStat;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ChildProcessTest {
  /** A process cannot take SIGSTOP during posix_spawn, which lasts until the FIFO has a writer. */
  private static final String SCRIPT =
      """
      import os, sys, time
      os.mkfifo(sys.argv[1])
      print("ready", flush=True)
      open_fifo = (os.POSIX_SPAWN_OPEN, 0, sys.argv[1], os.O_RDONLY, 0)
      os.posix_spawnp("true", ["true"], os.environ, file_actions=[open_fifo])
      time.sleep(600)
      """;

  @Test
  void waitUntilPausedWaitsForAProcessThatTakesTheSignalLate(@TempDir Path directory)
      throws Exception {
    Path fifo = directory.resolve("fifo");
    Process process = new ProcessBuilder("python3", "-c", SCRIPT, fifo.toString()).start();
    var child = new ChildProcess("script", process, directory.resolve("log"), 0);
    try {
      assertThat(process.inputReader().readLine()).isEqualTo("ready");
      while (process.children().findAny().isEmpty()) {
        assertThat(process.isAlive()).isTrue();
        Thread.sleep(1);
      }
      child.pause();
      CompletableFuture<Void> paused = CompletableFuture.runAsync(child::waitUntilPaused);
      assertThatThrownBy(() -> paused.get(200, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);

      Files.write(fifo, new byte[0]);
      paused.join();

      assertThat(ProcessStat.read(process.pid()).orElseThrow().isPaused()).isTrue();
    } finally {
      process.children().forEach(ProcessHandle::destroyForcibly);
      child.kill();
    }
  }
}
