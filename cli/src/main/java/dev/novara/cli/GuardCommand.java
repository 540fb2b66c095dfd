package dev.novara.cli;

import dev.novara.cli.config.Role;
import dev.novara.consensus.ClusterConfig;
import dev.novara.sequencer.round.GuardProcess;
import picocli.CommandLine.Command;

@Command(
    name = "guard",
    description = "Runs a guard, which answers BUSY when no sequencer answers in time.")
final class GuardCommand extends ServeCommand {
  GuardCommand() {
    super(Role.GUARD);
  }

  @Override
  protected AutoCloseable startProcess(ClusterConfig config, int index) {
    return GuardProcess.start(config, index);
  }
}
