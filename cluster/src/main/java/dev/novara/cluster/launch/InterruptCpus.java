package dev.novara.cluster.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the CPUs that serve the interrupts of devices, and so run the tasks that those wake. */
public final class InterruptCpus {
  /** A device that is only configured raises fewer. */
  private static final int MIN_INTERRUPT_COUNT = 1000;

  private InterruptCpus() {}

  /** Returns no CPU if the host hides its interrupts, as some containers do. */
  public static Set<Integer> findCpus() {
    try {
      return parseCpus(Files.readAllLines(Path.of("/proc/interrupts")));
    } catch (IOException _) {
      return Set.of();
    }
  }

  /** The first line names the online CPUs. The row of a device starts with a number. */
  static Set<Integer> parseCpus(List<String> lines) {
    Set<Integer> cpus = new HashSet<>();
    for (String line : lines) {
      String[] cells = line.strip().split("\\s+", -1);
      if (cells[0].matches("\\d+:")) {
        String[] cpuNames = lines.getFirst().strip().split("\\s+", -1);
        for (int index = 0; index < cpuNames.length; index++) {
          if (Long.parseLong(cells[index + 1]) >= MIN_INTERRUPT_COUNT) {
            cpus.add(Integer.parseInt(cpuNames[index].substring("CPU".length())));
          }
        }
      }
    }
    return cpus;
  }
}
