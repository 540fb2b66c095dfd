package dev.novara.bench.command;

import dev.novara.bench.workload.Workload;
import dev.novara.cluster.command.ExtensionCommand;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench} command. */
@Command(
    name = "bench",
    description =
        "Runs a workload, measures every response and checks the history. Exits with 1 if a safety promise is broken or a request is unanswered.")
public final class BenchCommand implements ExtensionCommand {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--workload",
      required = true,
      paramLabel = "FILE",
      description = "A workload file, such as workloads/open.toml.")
  private Path workloadFile = Path.of("");

  @Option(
      names = "--rate-scale",
      paramLabel = "X",
      description = "Multiplies every rate, burst rates included.")
  private double rateScale = 1;

  @Mixin private ReportFiles reportFiles = new ReportFiles();
  @Mixin private RunOptions options = new RunOptions();

  @Override
  public Integer call() throws IOException {
    RunOptions.checkPositive("--rate-scale", rateScale);
    reportFiles.checkWritable();
    Workload workload = WorkloadFile.readWorkload(workloadFile).scaleRates(rateScale);
    var report =
        BenchLauncher.runBenchmark(workload, options, spec.commandLine().getErr()::println);
    return reportFiles.writeReport(report, spec.commandLine().getOut());
  }
}
