package dev.novara.cli.control;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.JsonOutput;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.feed.ControlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "controls",
    description =
        "Prints the final state of the halt and the limits, and each firm that was added, is suspended, has its own limits or has cancel on disconnect.")
public final class ControlsCommand implements Callable<Integer> {
  @Mixin private FeedAccess.Options options = new FeedAccess.Options();

  @Option(names = "--json", description = "Prints one JSON object, with every firm.")
  private boolean printsJson;

  record FirmRow(
      int firm, boolean suspended, long disconnectTimeoutNs, Map<String, @Nullable Long> limits) {}

  record Report(
      long step, boolean halted, Map<String, @Nullable Long> limits, List<FirmRow> firms) {}

  @Override
  public Integer call() throws JsonProcessingException {
    FeedAccess access = options.loadAccess();
    ControlState state;
    try (FeedQueries queries = access.openQueries()) {
      state = queries.getControlState(0);
    }
    if (printsJson) {
      JsonOutput.print(
          new Report(
              state.step(),
              state.isHalted(),
              toJsonValues(state.limits()),
              state.firms().stream().map(ControlsCommand::createRow).toList()));
      return 0;
    }
    System.out.printf(
        "final step %d, trading is %s%n", state.step(), state.isHalted() ? "halted" : "open");
    for (VenueLimit limit : VenueLimit.values()) {
      long value = state.limits().getOrDefault(limit, VenueLimit.NONE);
      System.out.printf("%-20s %s%n", limit.getKey(), VenueLimit.formatValue(value));
    }
    state.firms().forEach(firm -> printFirm(firm, access.config().venue().firmCount()));
    return 0;
  }

  private static void printFirm(ControlState.Firm firm, int initialFirmCount) {
    List<String> facts = new ArrayList<>();
    if (firm.firm() >= initialFirmCount) {
      facts.add("added");
    }
    if (firm.isSuspended()) {
      facts.add("suspended");
    }
    if (!firm.limits().isEmpty()) {
      facts.add(LimitOptions.formatValues(firm.limits()));
    }
    if (firm.disconnectTimeoutNanos() != 0) {
      long millis = TimeUnit.NANOSECONDS.toMillis(firm.disconnectTimeoutNanos());
      facts.add("cancel on disconnect after " + millis + " ms");
    }
    if (!facts.isEmpty()) {
      System.out.println("firm " + firm.firm() + ": " + String.join(", ", facts));
    }
  }

  private static FirmRow createRow(ControlState.Firm firm) {
    return new FirmRow(
        firm.firm(),
        firm.isSuspended(),
        firm.disconnectTimeoutNanos(),
        toJsonValues(firm.limits()));
  }

  /** A limit that is turned off is null. */
  private static Map<String, @Nullable Long> toJsonValues(Map<VenueLimit, Long> limits) {
    Map<String, @Nullable Long> values = new LinkedHashMap<>();
    limits.forEach(
        (limit, value) -> values.put(limit.getKey(), value == VenueLimit.NONE ? null : value));
    return values;
  }
}
