package dev.novara.cli.replay;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.CommandResult;
import dev.novara.cluster.launch.JvmRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayCommandTest {
  static final Path EXAMPLE_ORDERS = Path.of("../examples/example_orders.csv");
  static final Path EXAMPLE_EVENTS = Path.of("../examples/example_events.csv");

  @TempDir private Path directory;

  @Test
  void offlineReplayPrintsTheExampleEvents() throws IOException {
    assertThat(runNovara("replay", EXAMPLE_ORDERS, "--offline").assertSuccess())
        .isEqualTo(Files.readString(EXAMPLE_EVENTS));
  }

  /** The example's 14 rows, then a long order with self-trade prevention, and a mass cancel. */
  @Test
  void clusterPrintsTheSameEventsAsTheBookAlone() throws IOException {
    var orders =
        new StringBuilder(
            Files.readString(EXAMPLE_ORDERS).replaceFirst("\n", ",self_trade_prevention\n"));
    for (int id = 1; id <= 40; id++) {
      orders.append("%d,limit,%d,sell,%d,1%n".formatted(id == 30 ? 4095 : 0, id, 200 + id));
    }
    orders.append("4095,limit,31,buy,5,1\n4095,replace,32,,300,50,31,true\n4095,mass_cancel,33\n");
    Path path = Files.writeString(directory.resolve("orders.csv"), orders);
    String events = runNovara("replay", path).assertSuccess();
    assertThat(events)
        .isEqualTo(runNovara("replay", path, "--offline").assertSuccess())
        .startsWith(Files.readString(EXAMPLE_EVENTS))
        .contains("\n56,cancel,4095,31,5,1,,,\n56,trade,4095,32,201,1,0,1,\n")
        .contains("\n56,cancel,4095,30,230,1,,,\n")
        .endsWith("\n56,rest,4095,32,300,11,,,\n57,cancel,4095,32,300,11,,,\n");
  }

  /** The steps alone would take 64 MB. */
  @Test
  void streamsAPipeThatIsLargerThanTheHeap() {
    String script =
        """
        set -o pipefail
        { echo firm,type,client_order_id,side,price,quantity; seq -f 0,ioc,%.0f,buy,5,5 2000000; } |
          "$@" | tail -n 1
        """;
    List<String> command = new ArrayList<>(List.of("bash", "-c", script, "bash"));
    command.addAll(
        JvmRole.TOOL.createCommand(
            List.of("-Xms48m", "-Xmx48m"), List.of("replay", "/dev/stdin", "--offline")));
    assertThat(CommandResult.runProcess(new ProcessBuilder(command)).assertSuccess())
        .isEqualTo("2000000,expire,0,2000000,,5,,,\n");
  }

  /** The book has applied most rows by then. */
  @Test
  void anInvalidLastRowOfALargeFilePrintsNoEvents() throws IOException {
    String rows = "0,mass_cancel,1\n".repeat(1_000_000);
    Path path = directory.resolve("orders.csv");
    Files.writeString(path, "firm,type,client_order_id\n" + rows + "0,stop,1\n");
    CommandResult result = runNovara("replay", path, "--offline");
    result.assertUserError("row 1000001 (line 1000002): type");
    assertThat(result.output()).isEmpty();
  }

  @Test
  void aPathThatTheShellDidNotExpandIsRefused() {
    runNovara("replay", "~/orders.csv").assertUserError("~ and variables are not expanded");
  }

  @Test
  void invalidRowPrintsOneLineAndNoEvents() throws IOException {
    Path path = directory.resolve("orders.csv");
    Files.writeString(path, Files.readString(EXAMPLE_ORDERS) + "1,stop,7,buy,5,5,\n");
    CommandResult result = runNovara("replay", path);
    result.assertUserError("orders.csv: row 15 (line 16): type", "'stop'");
    assertThat(result.output()).isEmpty();
  }
}
