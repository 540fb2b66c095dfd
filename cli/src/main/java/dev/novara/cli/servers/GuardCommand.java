package dev.novara.cli.servers;

import dev.novara.cluster.command.ServeCommand;
import dev.novara.cluster.config.Role;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.runtime.ResourceStack;
import dev.novara.sequencer.ExitMonitor;
import dev.novara.sequencer.round.GuardProcess;
import picocli.CommandLine.Command;

@Command(
    name = "guard",
    description = "Runs a guard, which answers BUSY when no sequencer answers in time.")
public final class GuardCommand extends ServeCommand {
  GuardCommand() {
    super(Role.GUARD);
  }

  @Override
  protected AutoCloseable startProcess(ClusterConfig config, int index) {
    var resources = new ResourceStack();
    resources.closeOnFailure(
        () -> {
          ExitMonitor.start(config, index, resources);
          resources.add(GuardProcess.start(config, index));
        });
    return resources;
  }
}
