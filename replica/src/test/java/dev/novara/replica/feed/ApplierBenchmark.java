package dev.novara.replica.feed;

import dev.novara.book.OrderBook;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.runtime.IdleMode;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.disk.FileSystemDisk;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.LogReader;
import dev.novara.simulator.disk.SimulatedDisk;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.List;
import org.agrona.concurrent.SystemNanoClock;

/**
 * Prints the applier's CPU time on the log of a replica directory, such as one from {@code bench
 * --keep-files}. The log is first copied to memory. The argument is the directory.
 */
final class ApplierBenchmark {
  private static final long MAX_STEP_COUNT = 50_000_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int PASS_COUNT = 3;
  private static final int BLOCKS_PER_TURN = 300;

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
          measurePass(directory, venue);
        }
      }
    }
  }

  /** The variants take turns, so that a change of the host's speed affects all alike. */
  private static void measurePass(ReplicaDirectory directory, VenueSettings venue)
      throws IOException {
    var decoder = new BlockDecoder();
    var bookDecoder = new BlockDecoder();
    long lastStep = directory.getLog().getFlushedPosition().lastStep();
    try (LogReader reader = directory.getLog().newReader();
        LogReader bookReader = directory.getLog().newReader();
        var book = new OrderBook(venue);
        Applier recording = createApplier(directory, venue, true);
        Applier deferring = createApplier(directory, venue, false)) {
      List<Runnable> variants =
          List.of(
              () -> decodeBlock(reader, decoder),
              () -> book.applyAll(decodeBlock(bookReader, bookDecoder)),
              recording::doWork,
              deferring::doWork);
      double[] nanosPerStep = new double[variants.size()];
      while (book.getLastStep() < lastStep) {
        for (int index = 0; index < variants.size(); index++) {
          nanosPerStep[index] += measureNanos(variants.get(index), BLOCKS_PER_TURN) / lastStep;
        }
      }
      System.out.printf(
          "%d steps in %d blocks, ns per step: read and decode %.1f, with the book %.1f, applier with subscribers %.1f, without %.1f%n",
          lastStep,
          directory.getLog().getFlushedBlockIndex(),
          nanosPerStep[0],
          nanosPerStep[1],
          nanosPerStep[2],
          nanosPerStep[3]);
      measurePauses(deferring);
    }
  }

  private static void measurePauses(Applier applier) throws IOException {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    applier.setHasSubscribers(true);
    int deferredCount = 0;
    while (applier.doWork() > 0) {
      deferredCount++;
    }
    long recordedNanos = THREADS.getCurrentThreadCpuTime();
    applier.getBook().writeSnapshot(OutputStream.nullOutputStream());
    System.out.printf(
        "  records of %d deferred blocks %.1f ms; copy of %d orders %.1f ms%n",
        deferredCount,
        (recordedNanos - startNanos) / 1e6,
        applier.getBook().getRestingOrderCount(),
        (THREADS.getCurrentThreadCpuTime() - recordedNanos) / 1e6);
  }

  private static Applier createApplier(
      ReplicaDirectory directory, VenueSettings venue, boolean hasSubscribers) {
    var settings = FeedSettings.createDefault(Long.MAX_VALUE / 2, IdleMode.SPIN);
    var applier =
        new Applier(
            settings, venue, 0, directory, SystemNanoClock.INSTANCE, Counters.createInMemory());
    applier.setHasSubscribers(hasSubscribers);
    // The first duty cycle clears the book.
    applier.doWork();
    return applier;
  }

  private static StepBatch decodeBlock(LogReader reader, BlockDecoder decoder) {
    BlockHeader block = reader.readFinalBlock();
    return block == null ? new StepBatch(0) : decoder.decodeSteps(block);
  }

  private static double measureNanos(Runnable action, int runCount) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    for (int run = 0; run < runCount; run++) {
      action.run();
    }
    return (double) (THREADS.getCurrentThreadCpuTime() - startNanos);
  }
}
