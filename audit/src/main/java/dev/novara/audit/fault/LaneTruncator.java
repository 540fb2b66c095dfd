package dev.novara.audit.fault;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.audit.check.Findings;
import dev.novara.audit.check.Promise;
import dev.novara.audit.record.RecordCommand;
import dev.novara.audit.record.Venue;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Damages the files of one lane, and follows the runbook for that. */
final class LaneTruncator {
  /** A sequencer that is starting needs several seconds on a loaded host. */
  private static final Duration RESTORE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration GARBAGE_DURATION = Duration.ofMillis(700);

  private final AuditCluster cluster;
  private final Findings findings;

  LaneTruncator(AuditCluster cluster, Findings findings) {
    this.cluster = cluster;
    this.findings = findings;
  }

  /**
   * Returns a description, once a sequencer has restored the size. The lane's recorder is then
   * stopped and has no state file.
   */
  String truncateFile(ManagedProcess recorder, RandomGenerator random)
      throws IOException, InterruptedException {
    Path path = getLanePath(random.nextBoolean() ? "requests" : "events");
    if (!canBeRestored(path)) {
      recorder.stop(false);
      return recorder.getName() + " (only killed: no sequencer runs)";
    }
    long truncatedBytes = random.nextBoolean() ? 0 : random.nextLong(Files.size(path));
    truncateAndWait(path, truncatedBytes);
    findings.addCount("truncated lane files", 1);
    // A client that survives keeps writing to the zeroed file meanwhile.
    Thread.sleep(50);
    recorder.stop(false);
    deleteStateFile();
    return path.getFileName() + " to " + truncatedBytes + " bytes";
  }

  /** Stops the recorder, fills its lane with garbage, and then empties both files for the next. */
  String writeGarbage(ManagedProcess recorder, RandomGenerator random)
      throws IOException, InterruptedException {
    recorder.stop(false);
    List<Path> paths = List.of(getLanePath("requests"), getLanePath("events"));
    if (!paths.stream().allMatch(this::canBeRestored)) {
      return recorder.getName() + " (only killed: no sequencer runs)";
    }
    int lane = cluster.getTruncatedLane();
    new GarbageWriter(getLaneDirectory(), lane, Venue.fromConfig(cluster.getConfig()), random)
        .writeGarbage(GARBAGE_DURATION);
    findings.addCount("garbage bursts", 1);
    for (Path path : paths) {
      truncateAndWait(path, 0);
    }
    deleteStateFile();
    return "lane " + lane;
  }

  /** The first two sequencers are on the first lane directory. */
  private boolean canBeRestored(Path path) {
    return cluster.sequencers.stream().limit(2).anyMatch(ManagedProcess::isRunning)
        && Files.exists(getLaneDirectory().resolve("control"))
        && Files.exists(path);
  }

  private void truncateAndWait(Path path, long truncatedBytes)
      throws IOException, InterruptedException {
    long sizeBytes = Files.size(path);
    try (FileChannel channel = FileChannel.open(path, WRITE)) {
      channel.truncate(truncatedBytes);
    }
    long deadlineNanos = System.nanoTime() + RESTORE_TIMEOUT.toNanos();
    while (Files.size(path) != sizeBytes && System.nanoTime() < deadlineNanos) {
      Thread.sleep(5);
    }
    if (Files.size(path) != sizeBytes) {
      findings.addViolation(Promise.RECOVERY, "no sequencer restored the size of " + path);
    }
  }

  private void deleteStateFile() throws IOException {
    Files.deleteIfExists(
        RecordCommand.getStateFile(cluster.recordDirectory, cluster.getTruncatedLane()));
  }

  private Path getLaneDirectory() {
    return cluster.getConfig().getLaneDirectories().getFirst();
  }

  private Path getLanePath(String extension) {
    return getLaneDirectory().resolve("lane-" + cluster.getTruncatedLane() + "." + extension);
  }
}
