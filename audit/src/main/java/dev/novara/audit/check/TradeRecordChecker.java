package dev.novara.audit.check;

import dev.novara.audit.check.RunHistory.FixPeriod;
import dev.novara.audit.fix.FixMessage;
import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.fix.Tag;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Compares the rows of {@code novara trades} with each FIX firm's ExecutionReports. */
public final class TradeRecordChecker {
  /** Runs {@code novara trades} for a firm. */
  public interface TradeSource {
    String readTrades(int firm, long firstStep) throws IOException, InterruptedException;
  }

  private record FillKey(String tradeId, String role) {}

  private record Fill(long step, String price, String quantity, String account, String clOrdId) {}

  private TradeRecordChecker() {}

  /** Checks the sessions since the last restore: all their fills, and then the later half. */
  public static void checkTrades(RunHistory history, TradeSource source, Findings findings)
      throws IOException, InterruptedException {
    // The log has no labels from before the import of a gateway's store.
    if (history.fixPeriods.isEmpty() || history.lastOldReleaseEpoch != 0) {
      return;
    }
    FixPeriod period = history.fixPeriods.getLast();
    for (FixRecord record : period.records()) {
      Map<FillKey, Fill> fills = collectFills(record);
      List<Long> steps = fills.values().stream().map(Fill::step).sorted().toList();
      var firstSteps = new TreeSet<>(List.of(period.firstStep()));
      if (!steps.isEmpty()) {
        firstSteps.add(Math.max(period.firstStep(), steps.get(steps.size() / 2)));
      }
      for (long firstStep : firstSteps) {
        Map<FillKey, Fill> expectedFills = new HashMap<>(fills);
        expectedFills.values().removeIf(fill -> fill.step < firstStep);
        compareRows(
            record.firm(), source.readTrades(record.firm(), firstStep), expectedFills, findings);
      }
    }
  }

  private static Map<FillKey, Fill> collectFills(FixRecord record) {
    Map<FillKey, Fill> fills = new HashMap<>();
    for (FixMessage report : record.reports()) {
      if (report.getType().equals("8") && report.get(Tag.EXEC_TYPE).equals("F")) {
        fills.put(
            new FillKey(
                report.get(Tag.SECONDARY_EXEC_ID),
                report.getInt(Tag.LAST_LIQUIDITY_IND) == 1 ? "maker" : "taker"),
            new Fill(
                report.getStep(),
                report.get(Tag.LAST_PX),
                report.get(Tag.LAST_QTY),
                report.get(Tag.ACCOUNT),
                report.get(Tag.CL_ORD_ID)));
      }
    }
    return fills;
  }

  /** The audit's texts need no quotes. */
  private static void compareRows(
      int firm, String trades, Map<FillKey, Fill> expectedFills, Findings findings) {
    List<String> lines = trades.lines().filter(line -> !line.startsWith("novara: ")).toList();
    List<String> columns = List.of(lines.getFirst().split(",", -1));
    for (String line : lines.subList(1, lines.size())) {
      Map<String, String> row = new HashMap<>();
      String[] cells = line.split(",", -1);
      for (int index = 0; index < cells.length; index++) {
        row.put(columns.get(index), cells[index]);
      }
      for (String role : List.of("taker", "maker")) {
        if (!String.valueOf(firm).equals(row.get(role + "_firm"))) {
          continue;
        }
        var fill =
            new Fill(
                Long.parseLong(cells[0]),
                row.getOrDefault("price", ""),
                row.getOrDefault("quantity", ""),
                row.getOrDefault(role + "_account", ""),
                row.getOrDefault(role + "_cl_ord_id", ""));
        Fill expected = expectedFills.remove(new FillKey(row.getOrDefault("trade_id", ""), role));
        findings.addCount("FIX fills in the trade record", 1);
        if (!fill.equals(expected)) {
          findings.addViolation(
              Promise.FIX,
              "firm %d: the trade record has %s, and the report %s"
                  .formatted(firm, fill, expected));
        }
      }
    }
    expectedFills.forEach(
        (key, fill) ->
            findings.addViolation(
                Promise.FIX, "firm %d: the trade record lacks %s".formatted(firm, fill)));
  }
}
