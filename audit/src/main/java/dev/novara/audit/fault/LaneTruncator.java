package dev.novara.audit.fault;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.audit.check.Findings;
import dev.novara.audit.check.Promise;
import dev.novara.audit.record.RecordCommand;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** Truncates a file of one lane under its running client, and follows the runbook for that. */
final class LaneTruncator {
  /** A sequencer that is starting needs several seconds on a loaded host. */
  private static final Duration RESTORE_TIMEOUT = Duration.ofSeconds(30);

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
    int lane = cluster.getTruncatedLane();
    Path laneDirectory = cluster.getConfig().getLaneDirectories().getFirst();
    Path path =
        laneDirectory.resolve("lane-" + lane + (random.nextBoolean() ? ".requests" : ".events"));
    // The first two sequencers are on the first lane directory.
    if (cluster.sequencers.stream().limit(2).noneMatch(ManagedProcess::isRunning)
        || !Files.exists(laneDirectory.resolve("control"))
        || !Files.exists(path)) {
      recorder.stop(false);
      return recorder.getName() + " (only killed: no sequencer runs)";
    }
    long sizeBytes = Files.size(path);
    long truncatedBytes = random.nextBoolean() ? 0 : random.nextLong(sizeBytes);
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
    findings.addCount("truncated lane files", 1);
    // A client that survives keeps writing to the zeroed file meanwhile.
    Thread.sleep(50);
    recorder.stop(false);
    Files.deleteIfExists(RecordCommand.getStateFile(cluster.recordDirectory, lane));
    return path.getFileName() + " to " + truncatedBytes + " bytes";
  }
}
