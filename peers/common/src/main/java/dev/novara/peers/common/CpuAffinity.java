package dev.novara.peers.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;

/** Sets per-thread CPU affinity through taskset(1). */
public final class CpuAffinity {
  public static void pinCurrentThread(String cpuList) {
    try {
      String threadId =
          Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString();
      int exitCode = runTaskset(cpuList, threadId);
      if (exitCode != 0) {
        throw new IllegalStateException("taskset exitCode=" + exitCode + " for cpuList=" + cpuList);
      }
    } catch (IOException | InterruptedException exception) {
      throw new IllegalStateException("cannot set affinity to cpuList=" + cpuList, exception);
    }
  }

  /**
   * Moves every thread of pid whose affinity is still a CPU range (JIT, GC, client conductors) to
   * cpuList.
   */
  public static void pinBackgroundThreads(long pid, String cpuList) {
    for (String threadId : new java.io.File("/proc/" + pid + "/task").list()) {
      try {
        if (Files.readAllLines(Path.of("/proc/" + pid + "/task/" + threadId + "/status")).stream()
            .anyMatch(line -> line.startsWith("Cpus_allowed_list") && line.contains("-"))) {
          runTaskset(cpuList, threadId);
        }
      } catch (IOException | InterruptedException exception) {
        System.err.println("skipped threadId=" + threadId + ": " + exception);
      }
    }
  }

  private static int runTaskset(String cpuList, String threadId)
      throws IOException, InterruptedException {
    return new ProcessBuilder("taskset", "-pc", cpuList, threadId)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }

  public static ThreadFactory createThreadFactory(String cpuList) {
    return task ->
        new Thread(
            () -> {
              pinCurrentThread(cpuList);
              task.run();
            });
  }
}
