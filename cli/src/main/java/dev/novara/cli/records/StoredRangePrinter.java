package dev.novara.cli.records;

import com.sun.management.OperatingSystemMXBean;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.replica.feed.StoredFeed;
import dev.novara.replica.storage.StoredLog;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Prints a range of steps from a replica's files, as a picocli mixin. It splits the range at
 * snapshots, and replays the parts in parallel. The rows do not depend on the count of threads.
 */
final class StoredRangePrinter {
  /** A shorter part would spend much of its time on loading its snapshot. */
  private static final long MIN_PART_STEPS = 16_000_000;

  /** An upper bound for a book, by its capacity. */
  private static final long BOOK_BYTES_PER_ORDER = 200;

  interface PrinterFactory {
    RecordPrinter createPrinter(long firstStep, long lastStep);
  }

  private final long minPartSteps;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The most threads that read files. Default: one for each CPU.")
  private @Nullable Integer maxThreadCount;

  StoredRangePrinter() {
    this(MIN_PART_STEPS);
  }

  StoredRangePrinter(long minPartSteps) {
    this.minPartSteps = minPartSteps;
  }

  /** {@code defectListener} gets each defect once, after the rows before it. */
  void printRange(
      StoredLog log,
      long firstStep,
      long lastStep,
      PrinterFactory factory,
      Consumer<String> defectListener) {
    List<Long> partStarts = listPartStarts(log, firstStep, lastStep);
    int threadCount = Math.min(partStarts.size(), chooseThreadCount(log));
    Path spillDirectory =
        Path.of(
            Objects.requireNonNullElse(
                System.getenv("TMPDIR"), System.getProperty("java.io.tmpdir")));
    var output =
        new OrderedOutput(
            System.out, spillDirectory, spillDirectory.toFile().getUsableSpace() / 2 / threadCount);
    var job =
        new Job(
            log,
            output,
            ProgressReporter.startForSteps(firstStep, lastStep),
            new HashSet<>(),
            defectListener);
    var results = new ArrayList<CompletableFuture<Boolean>>();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < partStarts.size(); index++) {
        int partIndex = index;
        long endStep = index + 1 < partStarts.size() ? partStarts.get(index + 1) - 1 : lastStep;
        RecordPrinter printer = factory.createPrinter(partStarts.get(index), endStep);
        results.add(
            CompletableFuture.supplyAsync(() -> job.printPart(partIndex, printer), executor));
      }
    }
    try {
      if (results.stream().map(CompletableFuture::join).toList().contains(false)) {
        throw new NovaraException(RecordPrinter.CLOSED_OUTPUT_MESSAGE);
      }
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  private List<Long> listPartStarts(StoredLog log, long firstStep, long lastStep) {
    var partStarts = new ArrayList<>(List.of(firstStep));
    if (lastStep - firstStep >= 2 * minPartSteps) {
      for (long step : log.listSnapshotSteps()) {
        if (step + 1 - partStarts.getLast() >= minPartSteps && step < lastStep) {
          partStarts.add(step + 1);
        }
      }
    }
    return partStarts;
  }

  /** The books take at most a quarter of the host's memory. */
  private int chooseThreadCount(StoredLog log) {
    int threadCount =
        Objects.requireNonNullElse(maxThreadCount, Runtime.getRuntime().availableProcessors());
    Ranges.checkMinimum("--threads", threadCount, 1);
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long bookBytes = BOOK_BYTES_PER_ORDER * StoredFeed.readVenueSettings(log).bookCapacity();
    return Math.clamp(memoryBytes / 4 / bookBytes, 1, threadCount);
  }

  /** Only the thread of the output's current part uses {@code defects}. */
  private record Job(
      StoredLog log,
      OrderedOutput output,
      ProgressReporter progress,
      Set<String> defects,
      Consumer<String> defectListener) {
    boolean printPart(int index, RecordPrinter printer) {
      return output.writePart(
          index,
          part -> {
            printer.redirectRows(part::appendText, index == 0);
            printer.printStoredRecords(
                log,
                progress,
                defect -> {
                  if (part.awaitTurn() && defects.add(defect)) {
                    defectListener.accept(defect);
                  }
                });
          });
    }
  }
}
