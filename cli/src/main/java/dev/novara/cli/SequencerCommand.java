package dev.novara.cli;

import dev.novara.consensus.ClusterConfig;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.runtime.BusErrors;
import dev.novara.sequencer.SequencerProcess;
import dev.novara.testkit.ClusterControl.Role;
import dev.novara.testkit.fault.FaultSwitch;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "sequencer", description = "Runs a sequencer, as the active one or as a standby.")
final class SequencerCommand extends ServeCommand {
  @Option(names = "--fault-switch", hidden = true)
  private @Nullable Path faultSwitchFile;

  @Option(
      names = "--accept-data-loss",
      description =
          "Lets this sequencer be elected although too few replicas have an intact log. Final steps that only the other replicas hold are lost.")
  private boolean acceptsDataLoss;

  SequencerCommand() {
    super(Role.SEQUENCER);
  }

  @Override
  AutoCloseable startProcess(ClusterConfig config, int index) {
    // A client can truncate its lane files. The guards then restore their size.
    BusErrors.retryFaultingAccesses();
    UnaryOperator<Network> networkDecorator =
        faultSwitchFile == null
            ? UnaryOperator.identity()
            : FaultSwitch.open(faultSwitchFile)::decorateNetwork;
    return SequencerProcess.start(config, index, networkDecorator, acceptsDataLoss);
  }
}
