package dev.novara.cli.trading;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.novara.cli.FeedAccess;
import dev.novara.cli.FeedNames;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.JsonOutput;
import dev.novara.protocol.Limits;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.feed.OpenOrders;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "orders",
    description = {
      "Prints a firm's final resting orders and its last applied id.",
      "More than 65,536 orders are printed in pages, each as of its own step."
    })
public final class OrdersCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%19s %-4s %10s %10s%n";

  @Mixin private FeedAccess.Options options = new FeedAccess.Options();

  @Option(names = "--firm", paramLabel = "INDEX", required = true, description = "The firm.")
  private int firm;

  @Option(names = "--json", description = "Prints one JSON object for each page.")
  private boolean printsJson;

  record OrderRow(long clientOrderId, String side, int price, int quantity) {}

  record Page(int firm, long step, long lastAppliedId, List<OrderRow> orders) {}

  @Override
  public Integer call() throws JsonProcessingException {
    FeedAccess access = options.loadAccess();

    Ranges.checkRange("--firm", firm, 0, Limits.MAX_FIRMS - 1);
    try (FeedQueries queries = access.openQueries()) {
      access.checkFirmExists(queries, firm);
      OpenOrders page = queries.getOpenOrders(firm, 0, 0);
      printPage(page);
      while (page.hasMore()) {
        page = queries.getOpenOrders(firm, page.orders().getLast().clientOrderId(), page.step());
        printPage(page);
      }
    }
    return 0;
  }

  private void printPage(OpenOrders page) throws JsonProcessingException {
    List<OrderRow> rows =
        page.orders().stream()
            .map(
                order ->
                    new OrderRow(
                        order.clientOrderId(),
                        FeedNames.getSideName(order.side()),
                        order.price(),
                        order.quantity()))
            .toList();
    if (printsJson) {
      JsonOutput.print(new Page(firm, page.step(), page.lastOrderId(), rows));
      return;
    }
    System.out.printf(
        "firm %d, final step %d, last applied id %d%n", firm, page.step(), page.lastOrderId());
    System.out.printf(ROW_FORMAT, "client_order_id", "side", "price", "quantity");
    rows.forEach(
        row -> System.out.printf(ROW_FORMAT, row.clientOrderId, row.side, row.price, row.quantity));
  }
}
