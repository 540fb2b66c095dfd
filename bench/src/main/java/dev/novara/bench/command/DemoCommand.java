package dev.novara.bench.command;

import dev.novara.bench.workload.Workload;
import dev.novara.cluster.command.ExtensionCommand;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.JvmRole;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code demo} command. */
@Command(
    name = "demo",
    description =
        "Starts a local cluster, runs a short market open, checks the promises and prints the report.")
public final class DemoCommand implements ExtensionCommand {
  /** Turns the burst of 40M requests/s into one of 200,000, which two shared CPUs can offer. */
  private static final double SLEEPING_RATE_SCALE = 0.005;

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private ReportFiles reportFiles = new ReportFiles();

  @Override
  public Integer call() throws IOException {
    reportFiles.checkWritable();
    Workload workload =
        WorkloadFile.readWorkload(
            JvmRole.getInstallationDirectory().resolve("workloads/demo.toml"));
    var options = new RunOptions();
    CpuLayout layout = CpuLayout.chooseForLocalCluster();
    if (!layout.isDedicated()) {
      options.boundMicros = layout.getBoundNanos() / 1_000;
      options.clientProcessCount = 1;
      workload = workload.scaleRates(SLEEPING_RATE_SCALE);
    }
    var report =
        BenchLauncher.runBenchmark(workload, options, spec.commandLine().getErr()::println);
    return reportFiles.writeReport(report, spec.commandLine().getOut());
  }
}
