package dev.novara.cluster.command;

import dev.novara.cluster.config.Role;
import dev.novara.protocol.ClusterConfig;
import dev.novara.sequencer.SequencerProcess;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "sequencer", description = "Runs a sequencer, as the active one or as a standby.")
public class SequencerCommand extends ServeCommand {
  @Option(
      names = "--accept-data-loss",
      description =
          "Lets this sequencer be elected although too few replicas have an intact log. Final steps that only the other replicas hold are lost.")
  private boolean acceptsDataLoss;

  public SequencerCommand() {
    super(Role.SEQUENCER);
  }

  @Override
  public AutoCloseable startProcess(ClusterConfig config, int index) {
    return SequencerProcess.start(config, index, this::decorateNetwork, acceptsDataLoss);
  }
}
