package dev.novara.bench.command;

import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reads the counters and the memory use of the cluster processes that run on this host. */
final class ProcessProbe {
  private static final String RESIDENT_FIELD = "VmRSS:";

  private ProcessProbe() {}

  /** Returns the counters of each running process, by its name. */
  static Map<String, Counters.Snapshot> readCounters(ClusterConfig config) {
    Map<String, Counters.Snapshot> snapshots = new LinkedHashMap<>();
    for (Member member : Members.listAll(config)) {
      Path path = config.getCountersPath(member.getName());
      if (Files.exists(path)) {
        Counters.Snapshot snapshot = Counters.read(path);
        if (ProcessHandle.of(snapshot.processId()).isPresent()) {
          snapshots.put(member.getName(), snapshot);
        }
      }
    }
    return snapshots;
  }

  /** Returns 0 if the process has exited. */
  static long readResidentBytes(long processId) {
    try {
      return readKilobyteField(
          Path.of("/proc", Long.toString(processId), "status"), RESIDENT_FIELD);
    } catch (IOException _) {
      return 0;
    }
  }

  static long readAvailableBytes() throws IOException {
    return readKilobyteField(Path.of("/proc/meminfo"), "MemAvailable:");
  }

  private static long readKilobyteField(Path file, String name) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
        .sum();
  }
}
