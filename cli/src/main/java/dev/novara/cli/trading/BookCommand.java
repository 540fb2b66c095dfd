package dev.novara.cli.trading;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.JsonOutput;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.feed.Depth;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "book", description = "Prints the best price levels of the final book.")
public final class BookCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-4s %10s %14s%n";

  @Mixin private FeedAccess.Options options = new FeedAccess.Options();

  @Option(
      names = "--levels",
      paramLabel = "N",
      description = "Levels on each side, up to 1000. Default: ${DEFAULT-VALUE}.")
  private int levelCount = 10;

  @Option(names = "--json", description = "Prints one JSON object.")
  private boolean printsJson;

  @Override
  public Integer call() throws JsonProcessingException {
    Ranges.checkRange("--levels", levelCount, 1, Depth.MAX_LEVEL_COUNT);
    Depth depth;
    try (FeedQueries queries = options.loadAccess().openQueries()) {
      depth = queries.getDepth(levelCount, 0);
    }
    if (printsJson) {
      JsonOutput.print(depth);
      return 0;
    }
    System.out.printf(
        "final step %d, resting orders %d%n", depth.step(), depth.restingOrderCount());
    System.out.printf(ROW_FORMAT, "side", "price", "quantity");
    printLevels("sell", depth.asks().reversed());
    printLevels("buy", depth.bids());
    return 0;
  }

  private static void printLevels(String side, List<Depth.Level> levels) {
    levels.forEach(level -> System.out.printf(ROW_FORMAT, side, level.price(), level.quantity()));
  }
}
