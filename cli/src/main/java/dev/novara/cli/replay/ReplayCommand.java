package dev.novara.cli.replay;

import dev.novara.cli.launch.LocalClusterOptions;
import dev.novara.protocol.Limits;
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
    try (var steps = new StepFile(LocalClusterOptions.DEFAULT_PARENT_DIRECTORY)) {
      // An invalid row is reported before any row is applied.
      OrderHeader header = OrderFile.readSteps(path, steps);
      int capacity = bookCapacity != null ? bookCapacity : steps.getSufficientCapacity();
      var venue = new VenueSettings(1, Limits.MAX_FIRMS, capacity);
      for (String column : header.getUnknownColumns()) {
        System.err.println("novara: " + path + ": ignoring the unknown column " + column);
      }
      // System.out would hide a failed write, such as to a full disk.
      var writer = new EventCsvWriter(new FileOutputStream(FileDescriptor.out));
      if (!isOffline) {
        ClusterReplay.replaySteps(venue, steps, writer);
      } else if (bookCapacity == null) {
        OfflineReplay.replayInGrowingBook(venue, steps, writer);
      } else {
        OfflineReplay.replaySteps(venue, steps, writer);
      }
      writer.finish();
    }
    return 0;
  }
}
