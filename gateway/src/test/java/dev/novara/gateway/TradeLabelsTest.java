package dev.novara.gateway;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.CommandResult;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The Account and ClOrdID in {@code novara trades} depend on neither the range nor the source. */
final class TradeLabelsTest {
  @Test
  void everyRangeHasTheLabelsOfTheReports() throws Exception {
    try (var venue = new GatewayCluster()) {
      int makerFirm = 1;
      // The gateway continues the firm's ids above this one, which is no time.
      venue.runCommand(
          "order",
          "--firm",
          makerFirm,
          "--side",
          "sell",
          "--price",
          104,
          "--quantity",
          1,
          "--id",
          1L << 61);
      try (var maker = venue.createClient(makerFirm).logOn(" 141=Y");
          var taker = venue.createClient(2).logOn(" 141=Y")) {
        do {
          maker.send("35=D 11=a 1=Müller 54=2 44=100 38=9");
        } while (!FixMessages.getValue(maker.receive(), 150).equals("0"));
        taker.exchange("35=D 11=x 1==1+1 54=1 44=99 38=1", "150=0");
        taker.exchange("35=G 11=y 41=x 54=1 44=100 38=1", "150=5", "150=F");
        maker.expect("150=F");
        // The firm's own order follows the reduction before the gateway can report that.
        maker.send("35=G 11=b 41=a 1=new 54=2 44=100 38=2");
        maker.exchange("35=D 11=c 54=1 44=104 38=2", "150=5", "150=0");
      }

      List<String> rows = venue.runCommand("trades").lines().skip(1).toList();
      assertThat(rows)
          .satisfiesExactly(
              row -> assertThat(row).endsWith(",'=1+1,y,Müller,a"),
              row -> assertThat(row).endsWith(",,c,new,b"),
              row -> assertThat(row).endsWith(",,c,,"));
      long lastStep = getStep(rows.getLast());
      waitUntilStored(venue, lastStep);
      for (long step : List.of(1L, getStep(rows.getFirst()), lastStep - 1, lastStep)) {
        List<String> expected = rows.stream().filter(row -> getStep(row) >= step).toList();
        assertThat(venue.runCommand("trades", "--from", step).lines().skip(1))
            .containsExactlyElementsOf(expected);
        assertThat(readFiles(venue, step).assertSuccess().lines().skip(1))
            .containsExactlyElementsOf(expected);
      }
    }
  }

  @Test
  void onlyALabelThatDependsOnMissingStepsIsAnError() throws Exception {
    try (var venue = new GatewayCluster();
        var maker = venue.createClient(1).logOn(" 141=Y")) {
      maker.exchange("35=D 11=old 1=first 54=2 44=101 38=1", "150=0");
      // Firm 4 has the same lane, and no FIX session.
      venue.runCommand("order", "--firm", 4, "--side", "buy", "--price", 90, "--quantity", 1);
      venue.runCommand("halt");
      venue.pruneWithoutArchive();
      maker.exchange("35=D 11=new 1=second 54=2 44=100 38=1", "150=0");

      long newStep = buyOne(venue, maker);
      assertThat(venue.runCommand("trades", "--from", newStep)).endsWith(",second,new\n");
      assertThat(readFiles(venue, newStep).assertSuccess()).endsWith(",second,new\n");

      venue.runCommand("order", "--firm", 0, "--side", "sell", "--price", 90, "--quantity", 1);
      assertThat(venue.runCommand("trades", "--from", newStep + 1)).endsWith(",,,,\n");

      long oldStep = buyOne(venue, maker);
      Path file = venue.cluster.getConfigFile();
      for (CommandResult result :
          List.of(runNovara("trades", "-c", file, "--from", oldStep), readFiles(venue, oldStep))) {
        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.output()).doesNotContain(",101,");
        assertThat(result.errorOutput()).contains("the Account and ClOrdID of order");
      }
      assertThat(venue.runCommand("trades", "--from", oldStep, "--no-labels").lines())
          .hasSize(2)
          .allMatch(row -> row.split(",", -1).length == 10);
    }
  }

  /** Returns the step of the trade. */
  private static long buyOne(GatewayCluster venue, FixClient maker) throws Exception {
    venue.runCommand("order", "--firm", 0, "--side", "buy", "--price", 101, "--quantity", 1);
    long step = Long.parseLong(FixMessages.getValue(maker.receive(), 527).split("-", 2)[0]);
    waitUntilStored(venue, step);
    return step;
  }

  private static void waitUntilStored(GatewayCluster venue, long step) {
    GatewayCluster.waitUntil(
        () ->
            runNovara(
                        "trades",
                        "--directory",
                        getDirectory(venue),
                        "--from",
                        step,
                        "--to",
                        step,
                        "--no-labels")
                    .exitCode()
                == 0);
  }

  private static CommandResult readFiles(GatewayCluster venue, long firstStep) {
    return runNovara("trades", "--directory", getDirectory(venue), "--from", firstStep);
  }

  private static Path getDirectory(GatewayCluster venue) {
    return venue.config.replicas().getFirst().directory();
  }

  private static long getStep(String row) {
    return Long.parseLong(row.substring(0, row.indexOf(',')));
  }
}
