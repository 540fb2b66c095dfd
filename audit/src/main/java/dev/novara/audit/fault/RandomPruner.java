package dev.novara.audit.fault;

import dev.novara.audit.check.Findings;
import dev.novara.audit.check.Promise;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code snapshot} and {@code prune} at random times on its own thread. Faults may fail both.
 */
final class RandomPruner {
  private static final Pattern SEGMENT_COUNT = Pattern.compile("archived segments: (\\d+)");

  private final AuditCluster cluster;
  private final Findings findings;
  private final SplittableRandom random;
  private @Nullable Thread thread;
  private volatile boolean isStopping;

  RandomPruner(AuditCluster cluster, long seed, Findings findings) {
    this.cluster = cluster;
    this.findings = findings;
    random = new SplittableRandom(seed);
  }

  void start() {
    isStopping = false;
    thread = Thread.ofPlatform().daemon().start(this::runPrunes);
  }

  void stop() throws InterruptedException {
    isStopping = true;
    if (thread != null) {
      thread.join();
    }
  }

  private void runPrunes() {
    try {
      while (!isStopping) {
        Thread.sleep(random.nextInt(3_000));
        if (random.nextInt(4) != 0) {
          cluster.runCommand("snapshot", "--timeout-ms=3000");
        }
        SEGMENT_COUNT
            .matcher(cluster.runCommand("prune").output())
            .results()
            .forEach(match -> findings.addCount("pruned segments", Long.parseLong(match.group(1))));
      }
    } catch (IOException | InterruptedException exception) {
      findings.addViolation(Promise.RECOVERY, "the pruner failed: " + exception);
    }
  }
}
