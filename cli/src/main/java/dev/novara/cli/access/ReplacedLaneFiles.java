package dev.novara.cli.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.novara.cluster.config.Members;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Finds the sequencers of this host that still serve a lane's files after their replacement. */
final class ReplacedLaneFiles {
  private static final long POLL_NANOS = 20_000_000;

  private ReplacedLaneFiles() {}

  /** Waits until no sequencer of this host maps a replaced or deleted file of the lane. */
  static void waitForNewFiles(ClusterConfig config, int lane, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (int index = 0; index < config.sequencers().size(); index++) {
      if (!Members.isLocalHost(config.sequencers().get(index).host())) {
        continue;
      }
      Path countersPath = config.getCountersPath("sequencer" + index);
      if (isMappedAfterDeletion(countersPath, lane)) {
        throw new NovaraException(
            "sequencer%d still uses the old files of lane %d, and %s was deleted: restart this host's sequencers and guards"
                .formatted(index, lane, countersPath));
      }
      while (mapsReplacedFile(countersPath, lane)) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new NovaraException(
              "sequencer%d still uses the old files of lane %d: resume or restart it"
                  .formatted(index, lane));
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
  }

  /** A deleted counters file no longer names its process, so this searches all processes. */
  private static boolean isMappedAfterDeletion(Path countersPath, int lane) {
    String suffix = " " + resolveLinks(countersPath.toAbsolutePath()) + " (deleted)";
    return ProcessHandle.allProcesses()
        .anyMatch(
            process -> {
              try {
                List<String> mappings = readMappings(process.pid());
                return mappings.stream().anyMatch(line -> line.endsWith(suffix))
                    && hasReplacedFile(mappings, lane);
              } catch (IOException _) {
                // The process has exited, or belongs to another user than the venue's.
                return false;
              }
            });
  }

  /** Returns the real path of a file whose directory may no longer exist. */
  private static Path resolveLinks(Path path) {
    try {
      return path.toFile().getCanonicalFile().toPath();
    } catch (IOException exception) {
      throw IoErrors.createException("cannot resolve " + path, exception);
    }
  }

  private static boolean mapsReplacedFile(Path countersPath, int lane) {
    if (Files.notExists(countersPath)) {
      return false;
    }
    Counters.Snapshot counters = Counters.read(countersPath);
    if (counters.heartbeat().isRunningInOtherNamespace(System.currentTimeMillis())) {
      throw new NovaraException(
          "the process of "
              + countersPath
              + " is in another PID namespace; run this command there");
    }
    try {
      return counters.findProcess().isPresent()
          && hasReplacedFile(readMappings(counters.processId()), lane);
    } catch (IOException exception) {
      if (counters.findProcess().isEmpty()) {
        return false;
      }
      throw IoErrors.createException(
          "cannot check that lane " + lane + " has new files", exception);
    }
  }

  private static List<String> readMappings(long processId) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + processId + "/maps"), ISO_8859_1);
  }

  private static boolean hasReplacedFile(List<String> mappings, int lane) {
    String pattern = ".*/lane-" + lane + "\\.(requests|events) \\(deleted\\)";
    return mappings.stream().anyMatch(line -> line.matches(pattern));
  }
}
