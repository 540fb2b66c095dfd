package dev.novara.cli.replay;

import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.Limits;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.VenueSettings;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replay",
    description = {
      "Sends the rows of a CSV file through a new local cluster, and prints the final events as CSV.",
      "The columns are described in docs/matching.md. Example: examples/example_orders.csv."
    })
public final class ReplayCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ORDERS.csv", description = "The orders, one in each row.")
  private Path path = Path.of("");

  @Option(names = "--offline", description = "Uses the book alone. The output is the same.")
  private boolean isOffline;

  @Option(
      names = "--book-capacity",
      paramLabel = "N",
      description = "The most resting orders. Default: enough for every row.")
  private @Nullable Integer bookCapacity;

  @Override
  public Integer call() throws IOException {
    if (bookCapacity != null) {
      Ranges.checkRange("--book-capacity", bookCapacity, 1, Limits.MAX_BOOK_CAPACITY);
    }
    // System.out would hide a failed write, such as to a full disk.
    var writer = new EventCsvWriter(new FileOutputStream(FileDescriptor.out));
    try (var steps = new StepFile(LocalClusterOptions.DEFAULT_PARENT_DIRECTORY)) {
      for (String column : OrderFile.readSteps(path, steps).getUnknownColumns()) {
        System.err.println("novara: " + path + ": ignoring the unknown column " + column);
      }
      if (isOffline) {
        replayOffline(steps, writer);
      } else {
        int capacity = bookCapacity != null ? bookCapacity : steps.getSufficientCapacity();
        ClusterReplay.replaySteps(createVenue(capacity), steps, writer);
      }
      writer.finish();
    }
    return 0;
  }

  static VenueSettings createVenue(int capacity) {
    return new VenueSettings(1, Limits.MAX_FIRMS, capacity);
  }

  private void replayOffline(StepFile steps, EventCsvWriter writer) {
    if (bookCapacity == null) {
      OfflineReplay.replayInGrowingBook(steps, writer);
    } else {
      OfflineReplay.replaySteps(bookCapacity, steps, writer);
    }
  }
}
