package dev.novara.bench.command;

import dev.novara.bench.fault.ProcessControl;
import dev.novara.cluster.launch.ChildProcess;
import dev.novara.cluster.launch.JvmRole;
import dev.novara.cluster.launch.ProcessSupervisor;
import dev.novara.platform.thread.CpuList;
import dev.novara.protocol.NovaraException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts and signals one generator process. It is thread-safe. */
final class GeneratorProcess implements ProcessControl {
  private final RunSetup setup;
  private final ProcessSupervisor supervisor;
  private final int index;
  private ChildProcess process;
  private boolean isKilled;

  GeneratorProcess(RunSetup setup, ProcessSupervisor supervisor, int index, boolean hasHistory) {
    this.setup = setup;
    this.supervisor = supervisor;
    this.index = index;
    process = startProcess(setup, supervisor, index, hasHistory, false);
  }

  /** Returns where the child process {@code name} of a benchmark logs. */
  static Path getLogFile(RunSetup setup, String name) {
    return (setup.cluster().processes() == null
            ? setup.directory().path()
            : setup.cluster().processes().getDirectory())
        .resolve(name + ".log");
  }

  String getName() {
    return "client" + index;
  }

  synchronized long getProcessId() {
    return process.getProcess().pid();
  }

  /** Fails if the process has exited for any reason but a fault. */
  synchronized void checkRunning() {
    if (!isKilled && !process.isAlive()) {
      throw new NovaraException(
          supervisor.isClosed() ? "the benchmark was stopped" : process.describeExit());
    }
  }

  @Override
  public synchronized void kill() {
    isKilled = true;
    process.kill();
  }

  @Override
  public synchronized void pause() {
    process.pause();
  }

  @Override
  public synchronized void resume() {
    process.resume();
  }

  @Override
  public synchronized void restart() {
    if (!process.isAlive()) {
      process = startProcess(setup, supervisor, index, true, true);
      isKilled = false;
    }
  }

  private static ChildProcess startProcess(
      RunSetup setup,
      ProcessSupervisor supervisor,
      int index,
      boolean hasHistory,
      boolean isRestart) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "bench-client",
                "--config=" + setup.cluster().configFile(),
                "--lane-directory=" + setup.cluster().laneDirectory(),
                "--run-directory=" + setup.directory().path(),
                "--index=" + index,
                "--background-cpus=" + CpuList.format(setup.cpus().backgroundCpus())));
    arguments.add("--via=" + setup.options().via);
    if (hasHistory) {
      arguments.add("--adopt-orders");
    }
    // Before the run the generator's CPUs are free, and many processes start faster with them.
    List<Integer> cpus = isRestart ? setup.cpus().backgroundCpus() : setup.cpus().listUsedCpus();
    String name = "client" + index;
    return supervisor.start(
        name, JvmRole.GENERATOR.createCommand(List.of(), arguments), cpus, getLogFile(setup, name));
  }
}
