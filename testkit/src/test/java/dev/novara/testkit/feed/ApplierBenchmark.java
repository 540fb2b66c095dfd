package dev.novara.testkit.feed;

import dev.novara.book.OrderBook;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.runtime.Counters;
import dev.novara.replica.feed.Applier;
import dev.novara.replica.feed.FeedSettings;
import dev.novara.replica.storage.BlockLog;
import dev.novara.replica.storage.FileSystemDisk;
import dev.novara.replica.storage.LogReader;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.testkit.SimulatedDisk;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import org.agrona.concurrent.SystemNanoClock;

/**
 * Prints the applier's CPU time on the log of a replica directory, such as one from {@code bench
 * --keep-files}. The log is first copied to memory. The argument is the directory.
 */
final class ApplierBenchmark {
  private static final long MAX_STEP_COUNT = 50_000_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int PASS_COUNT = 4;

  private ApplierBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    try (LogReader source = ReplicaDirectory.readLog(new FileSystemDisk(Path.of(arguments[0])))) {
      BlockHeader block = source.readFinalBlock();
      VenueSettings venue = BlockDecoder.decodeVenueSettings(block);
      var identity = new ReplicaIdentity(1, 0, venue);
      var disk = new SimulatedDisk(1);
      ReplicaDirectory.format(disk, identity);
      try (var directory =
          ReplicaDirectory.open(
              disk, identity, StorageSettings.DEFAULT, SystemNanoClock.INSTANCE)) {
        BlockLog log = directory.getLog();
        for (;
            block != null && block.getFirstStep() <= MAX_STEP_COUNT;
            block = source.readFinalBlock()) {
          while (!log.append(block.getBuffer(), block.getOffset(), block.getLength())) {
            log.flush();
          }
        }
        log.flush();
        log.advanceFinalBlockIndex(log.getFlushedBlockIndex());
        for (int pass = 0; pass < PASS_COUNT; pass++) {
          measureStages(log, venue);
          measureApplier(directory, venue, true);
          measureApplier(directory, venue, false);
        }
      }
    }
  }

  private static void measureStages(BlockLog log, VenueSettings venue) {
    var decoder = new BlockDecoder();
    var steps = new StepBatch(BlockHeader.MAX_STEPS);
    try (LogReader reader = log.newReader();
        var book = new OrderBook(venue)) {
      long bookNanos = 0;
      long startNanos = THREADS.getCurrentThreadCpuTime();
      for (BlockHeader block = reader.readFinalBlock();
          block != null;
          block = reader.readFinalBlock()) {
        decoder.decodeSteps(block, steps);
        long decodedNanos = THREADS.getCurrentThreadCpuTime();
        book.applyAll(steps);
        bookNanos += THREADS.getCurrentThreadCpuTime() - decodedNanos;
      }
      double stepCount = (double) book.getLastStep();
      System.out.printf(
          "%d steps in %d blocks: read and decode %.1f ns, book %.1f ns%n",
          book.getLastStep(),
          log.getFlushedBlockIndex(),
          (THREADS.getCurrentThreadCpuTime() - startNanos - bookNanos) / stepCount,
          bookNanos / stepCount);
    }
  }

  private static void measureApplier(
      ReplicaDirectory directory, VenueSettings venue, boolean hasSubscribers) throws IOException {
    long lastStep = directory.getLog().getFlushedPosition().lastStep();
    var settings = FeedSettings.createDefault(Long.MAX_VALUE / 2);
    try (var applier =
        new Applier(
            settings, venue, 0, directory, SystemNanoClock.INSTANCE, Counters.createInMemory())) {
      applier.setHasSubscribers(hasSubscribers);
      long startNanos = THREADS.getCurrentThreadCpuTime();
      while (applier.getAppliedStep() < lastStep) {
        applier.doWork();
      }
      long appliedNanos = THREADS.getCurrentThreadCpuTime();
      applier.setHasSubscribers(true);
      int deferredCount = 0;
      while (applier.doWork() > 0) {
        deferredCount++;
      }
      long recordedNanos = THREADS.getCurrentThreadCpuTime();
      applier.getBook().writeSnapshot(OutputStream.nullOutputStream());
      double nanosPerStep = (double) (appliedNanos - startNanos) / lastStep;
      System.out.printf(
          "  applier %s subscribers %.1f ns (%.1fM steps/s); %d deferred blocks %.1f ms; copy of %d orders %.1f ms%n",
          hasSubscribers ? "with" : "without",
          nanosPerStep,
          1000 / nanosPerStep,
          deferredCount,
          (recordedNanos - appliedNanos) / 1e6,
          applier.getBook().getRestingOrderCount(),
          (THREADS.getCurrentThreadCpuTime() - recordedNanos) / 1e6);
    }
  }
}
