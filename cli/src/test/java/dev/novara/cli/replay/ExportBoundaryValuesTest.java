package dev.novara.cli.replay;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logs each request type and control kind with boundary values, and replays the export. */
class ExportBoundaryValuesTest {
  private static final int[] VALUES = {Integer.MIN_VALUE, -1, 0, 2, Integer.MAX_VALUE};
  private static final Set<String> SUCCESS_RESULTS =
      Set.of("accepted", "resting", "filled", "pending");

  private final StepBatch page = new StepBatch(StepFile.PAGE_STEP_COUNT);
  private long lastOrderId;

  @TempDir private Path directory;

  @Test
  void bothModesGiveTheLoggedRejectionsAndTradedQuantities() throws IOException {
    String export = createExport();
    Path exportPath = Files.writeString(directory.resolve("export.csv"), export);

    String events = runNovara("replay", exportPath, "--offline").assertSuccess();

    assertThat(parseReplayedResults(events)).isEqualTo(parseLoggedResults(export));
    assertThat(runNovara("replay", exportPath).assertSuccess()).isEqualTo(events);
  }

  /** Returns the rejection or the traded quantity of each step that has one. */
  private static Map<String, String> parseLoggedResults(String export) {
    List<String[]> rows = export.lines().map(line -> line.split(",", -1)).toList();
    List<String> header = List.of(rows.getFirst());
    Map<String, String> results = new TreeMap<>();
    for (String[] cells : rows.subList(1, rows.size())) {
      String result = cells[header.indexOf("result")];
      results.put(
          cells[0], SUCCESS_RESULTS.contains(result) ? cells[header.indexOf("traded")] : result);
    }
    results.values().removeIf("0"::equals);
    return results;
  }

  private static Map<String, String> parseReplayedResults(String events) {
    Map<String, String> results = new TreeMap<>();
    for (String[] cells : events.lines().map(line -> line.split(",", -1)).toList()) {
      if (cells[1].equals("reject")) {
        results.put(cells[0], cells[8]);
      } else if (cells[1].equals("trade")) {
        results.merge(
            cells[0],
            cells[5],
            (total, quantity) -> Long.toString(Long.parseLong(total) + Long.parseLong(quantity)));
      }
    }
    return results;
  }

  private String createExport() throws IOException {
    var options =
        new LocalClusterOptions(new VenueSettings(1, 2, 20_000), CpuLayout.createSleeping());
    try (var steps = new StepFile(directory);
        var cluster = LocalCluster.start(options)) {
      for (int type = OrderType.LIMIT; type <= OrderType.MASS_CANCEL; type++) {
        addRequests(steps, type);
      }
      addRequests(steps, OrderType.AMEND);
      addControls(steps);
      steps.appendPage(page);
      assertThat(new RowSender(steps, true).sendRows(cluster.getConfig())).isTrue();
      Path replicaDirectory = cluster.getConfig().replicas().getFirst().directory();
      return await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () -> runNovara("export", replicaDirectory).output(),
              text ->
                  text.contains(
                      "\n" + (RowSender.INITIAL_STEP_COUNT + steps.getStepCount()) + ","));
    }
  }

  /** Adds a request for each combination of flags and values, each after a new target. */
  private void addRequests(StepFile steps, int type) {
    for (int flags = 0; flags < 16; flags++) {
      if ((flags & ~OrderFlags.getValidFlags(type)) != 0) {
        addStep(steps, type, flags, 2, 2, 1);
        continue;
      }
      for (int price : VALUES) {
        for (int quantity : VALUES) {
          addStep(steps, OrderType.LIMIT, OrderFlags.BUY, 2, 5, 0);
          addStep(steps, type, flags, price, quantity, lastOrderId);
          addStep(steps, type, flags, price, quantity, Long.MIN_VALUE);
          addStep(steps, OrderType.MASS_CANCEL, 0, 0, 0, 0);
        }
      }
    }
  }

  private void addControls(StepFile steps) {
    for (ControlKind kind : ControlKind.values()) {
      for (int operand :
          new int[] {-1, 0, VenueLimit.MAX_REQUEST_RATE.getCode(), Integer.MAX_VALUE}) {
        // The revocation of lane 0's key would end the sender's access to the feed.
        if (kind != ControlKind.REVOKE_LANE_KEY || operand != 0) {
          page.add(
              kind.hasFirm() ? 1 : 0,
              OrderType.CONTROL,
              0,
              0,
              kind.getCode(),
              operand,
              Long.MIN_VALUE);
          appendFullPage(steps);
        }
      }
    }
  }

  private void addStep(
      StepFile steps, int type, int flags, int price, int quantity, long targetId) {
    page.add(0, type, flags, ++lastOrderId, price, quantity, targetId);
    appendFullPage(steps);
  }

  private void appendFullPage(StepFile steps) {
    if (page.getCount() == StepFile.PAGE_STEP_COUNT) {
      steps.appendPage(page);
      page.setCount(0);
    }
  }
}
