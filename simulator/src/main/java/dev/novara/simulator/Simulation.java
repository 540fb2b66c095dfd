package dev.novara.simulator;

import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs seeds. A seed decides the topology, the load, the faults and every interleaving. */
public final class Simulation {
  /** From this seed on, replicas use zeroed files. Lower seeds keep their schedules. */
  static final long FIRST_ZEROED_FILES_SEED = 1_000_000;

  private static final long FAULT_PHASE_NANOS = 120 * Profile.MILLISECOND;

  /** One seed in this many then loses its cluster, and restores one backup twice. */
  private static final int SEEDS_PER_RESTORE = 8;

  private static final int RESTORE_COUNT = 2;

  private static final double PERSISTENT_FAULT_PROBABILITY = 0.25;

  /**
   * The result of a range of seeds.
   *
   * @param violations the first broken promise of each failed seed, by seed
   */
  public record Report(long runCount, Coverage coverage, SortedMap<Long, Violation> violations) {}

  private Simulation() {}

  /**
   * Runs one seed, and passes each fault and state change to {@code traceSink}.
   *
   * @throws Violation if a promise is broken
   */
  public static Coverage runSeed(long seed, @Nullable Consumer<String> traceSink) {
    var random = new SplittableRandom(seed);
    Profile profile = Profile.draw(random);
    var coverage = new Coverage();
    boolean hasZeroedFiles = seed >= FIRST_ZEROED_FILES_SEED;
    BackupStore backups = seed % SEEDS_PER_RESTORE == 0 ? new BackupStore() : null;
    runCluster(
        new Environment(new Scheduler(), random, profile, coverage, traceSink, hasZeroedFiles),
        backups);
    for (int count = 0; count < RESTORE_COUNT && backups != null && backups.hasBackup(); count++) {
      runCluster(
          new Environment(new Scheduler(), random, profile, coverage, traceSink, hasZeroedFiles),
          backups);
    }
    return coverage;
  }

  /** Runs a new cluster, or one that is restored if {@code backups} has a backup. */
  private static void runCluster(Environment environment, @Nullable BackupStore backups) {
    environment.trace(environment.profile().toString());
    try (var cluster = new Cluster(environment)) {
      if (backups != null && backups.hasBackup()) {
        backups.restoreCluster(cluster);
      }
      var disconnectCheck = new DisconnectCheck(cluster);
      if (environment.drawChance(0.8)) {
        cluster.waitUntil("a sequencer is active", () -> cluster.findActiveSequencer().isPresent());
      }
      if (environment.drawChance(0.5)) {
        cluster.startOperator().setDrawing(true);
      }
      new SimulatedFaultInjector(cluster, backups).run(FAULT_PHASE_NANOS);
      cluster.operator.setDrawing(false);
      environment.trace("all faults have ended");
      new FinalCheck(cluster)
          .run(
              () -> {
                if (environment.drawChance(PERSISTENT_FAULT_PROBABILITY)) {
                  new PersistentFaultCheck(cluster).run();
                }
              },
              disconnectCheck::disconnectFirm);
      disconnectCheck.checkLog();
      if (backups != null) {
        backups.retireCluster(cluster);
      }
    } catch (RuntimeException exception) {
      throw new Violation(Violation.Kind.EXCEPTION, exception.toString(), exception);
    }
    environment
        .coverage()
        .add(
            Coverage.Event.SIMULATED_MILLISECONDS,
            environment.scheduler().getNowNanos() / Profile.MILLISECOND);
  }

  /**
   * Runs {@code runCount} consecutive seeds on all processors. It starts no further seed after
   * {@code maxViolationCount} have failed, so the lowest failing seed is always reported.
   *
   * @param progressSink receives the count of finished runs, from any thread
   */
  public static Report runSeeds(
      long firstSeed, long runCount, int maxViolationCount, LongConsumer progressSink) {
    return runSeeds(
        seed -> runSeed(seed, null), firstSeed, runCount, maxViolationCount, progressSink);
  }

  static Report runSeeds(
      LongFunction<Coverage> runner,
      long firstSeed,
      long runCount,
      int maxViolationCount,
      LongConsumer progressSink) {
    var violations = new ConcurrentSkipListMap<Long, Violation>();
    var coverage = new Coverage();
    var startedCount = new AtomicLong();
    var finishedCount = new AtomicLong();
    Runnable worker =
        () -> {
          long index;
          while (violations.size() < maxViolationCount
              && (index = startedCount.getAndIncrement()) < runCount) {
            try {
              coverage.addAll(runner.apply(firstSeed + index));
            } catch (Violation violation) {
              violations.put(firstSeed + index, violation);
            }
            progressSink.accept(finishedCount.incrementAndGet());
          }
        };
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, Runtime.getRuntime().availableProcessors())
          .mapToObj(_ -> CompletableFuture.runAsync(worker, executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
    return new Report(finishedCount.get(), coverage, violations);
  }
}
