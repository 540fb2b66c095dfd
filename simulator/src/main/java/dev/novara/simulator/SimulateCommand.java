package dev.novara.simulator;

import dev.novara.cluster.command.ExtensionCommand;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "simulate",
    description = "Runs the production code under seeded faults. Exit 1 prints the failing seed.")
@SuppressWarnings("NullAway.Init")
public final class SimulateCommand implements ExtensionCommand {
  private static final int PROGRESS_INTERVAL = 1000;

  /** Simulated disk faults make the replicas log warnings. */
  private final Logger replicaLogger = Logger.getLogger("dev.novara.replica");

  @Spec private CommandSpec spec;

  @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: 1).")
  private long firstSeed = 1;

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "The count of consecutive seeds (default: 1).")
  private long runCount = 1;

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Stop after this many seeds have failed (default: 1).")
  private int maxFailureCount = 1;

  @Option(names = "--trace", description = "Print the faults and state changes of one seed.")
  private boolean isTracing;

  @Option(
      names = "--network",
      description = "Add network lanes, gateways, remote firms and their faults.")
  private boolean hasNetworkLanes;

  @Option(
      names = "--records",
      description = "As --network, and the remote firms also send gateway records.")
  private boolean hasRecords;

  @Override
  public Integer call() {
    Ranges.checkMinimum("--runs", runCount, 1);
    Ranges.checkMinimum("--max-failures", maxFailureCount, 1);
    if (isTracing && runCount > 1) {
      throw new NovaraException("--trace needs --runs 1, but --runs is " + runCount);
    }
    replicaLogger.setLevel(Level.OFF);
    PrintWriter output = spec.commandLine().getOut();
    return isTracing ? traceSeed(output) : runSeeds(output);
  }

  private int traceSeed(PrintWriter output) {
    try {
      printCoverage(runSeed(firstSeed, output::println), output);
      return 0;
    } catch (Violation violation) {
      output.print("seed " + firstSeed + " failed: ");
      violation.printStackTrace(output);
      output.flush();
      return 1;
    }
  }

  private int runSeeds(PrintWriter output) {
    Simulation.Report report =
        Simulation.runSeeds(
            seed -> runSeed(seed, null), firstSeed, runCount, maxFailureCount, this::printProgress);
    if (report.violations().isEmpty()) {
      printCoverage(report.coverage(), output);
      output.println(report.runCount() + " seeds passed, from seed " + firstSeed);
      return 0;
    }
    report
        .violations()
        .forEach(
            (seed, violation) ->
                output.println("seed " + seed + " failed: " + violation.getMessage()));
    output.printf(
        "%d of %d seeds failed. Repeat one with: novara simulate --seed %d --trace%s%n",
        report.violations().size(),
        report.runCount(),
        report.violations().firstKey(),
        hasRecords ? " --records" : hasNetworkLanes ? " --network" : "");
    return 1;
  }

  private Coverage runSeed(long seed, @Nullable Consumer<String> traceSink) {
    return hasNetworkLanes || hasRecords
        ? NetworkSimulation.runSeed(seed, hasRecords, traceSink)
        : Simulation.runSeed(seed, traceSink);
  }

  private void printProgress(long finishedCount) {
    if (finishedCount % PROGRESS_INTERVAL == 0) {
      spec.commandLine().getErr().println(finishedCount + " of " + runCount + " seeds");
    }
  }

  private static void printCoverage(Coverage coverage, PrintWriter output) {
    for (Fault fault : Fault.values()) {
      printCount("fault " + fault, coverage.getCount(fault), output);
    }
    for (Coverage.Event event : Coverage.Event.values()) {
      printCount(event.name(), coverage.getCount(event), output);
    }
  }

  private static void printCount(String name, long count, PrintWriter output) {
    output.printf(
        Locale.ROOT, "%-34s %,14d%n", name.toLowerCase(Locale.ROOT).replace('_', ' '), count);
  }
}
