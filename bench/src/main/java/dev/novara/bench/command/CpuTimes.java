package dev.novara.bench.command;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * The clock ticks of some CPUs since boot, from {@code /proc/stat}.
 *
 * @param stealTicks in which a virtual CPU was runnable, but the hypervisor ran something else
 */
record CpuTimes(long stealTicks, long totalTicks) {
  /** The last column that is counted. The guest columns after it repeat user time. */
  private static final int STEAL_COLUMN = 8;

  static CpuTimes readTimes(Collection<Integer> cpus) {
    try {
      return parseTimes(Files.readAllLines(Path.of("/proc/stat")), cpus);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static CpuTimes parseTimes(List<String> lines, Collection<Integer> cpus) {
    List<String> names = cpus.stream().map(cpu -> "cpu" + cpu).toList();
    long stealTicks = 0;
    long totalTicks = 0;
    for (String line : lines) {
      String[] columns = line.split(" +", -1);
      if (names.contains(columns[0])) {
        stealTicks += Long.parseLong(columns[STEAL_COLUMN]);
        totalTicks += Arrays.stream(columns, 1, STEAL_COLUMN + 1).mapToLong(Long::parseLong).sum();
      }
    }
    return new CpuTimes(stealTicks, totalTicks);
  }

  double computeStealShareSince(CpuTimes start) {
    return (double) (stealTicks - start.stealTicks)
        / (double) Math.max(1, totalTicks - start.totalTicks);
  }
}
