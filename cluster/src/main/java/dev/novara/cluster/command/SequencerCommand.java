package dev.novara.cluster.command;

import static java.util.Objects.requireNonNull;

import dev.novara.cluster.config.Role;
import dev.novara.consensus.election.KeptStepSelector;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.sequencer.SequencerProcess;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "sequencer", description = "Runs a sequencer, as the active one or as a standby.")
public class SequencerCommand extends ServeCommand {
  @Option(
      names = "--accept-data-loss",
      description =
          "Lets all five replicas elect this sequencer although too few have an intact log. Final steps that only the lost disks held are lost.")
  private boolean acceptsDataLoss;

  @Option(
      names = "--keep-through-step",
      paramLabel = "STEP",
      description =
          "With --accept-data-loss: the last step to keep, if the remaining logs end with steps that they do not record as final.")
  private @Nullable Long keptStep;

  private @Nullable SequencerProcess process;

  public SequencerCommand() {
    super(Role.SEQUENCER);
  }

  @Override
  public AutoCloseable startProcess(ClusterConfig config, int index) {
    if (keptStep != null && !acceptsDataLoss) {
      throw new NovaraException("--keep-through-step needs --accept-data-loss");
    }
    OptionalLong option = keptStep == null ? OptionalLong.empty() : OptionalLong.of(keptStep);
    process =
        SequencerProcess.start(
            config,
            index,
            this::decorateNetwork,
            acceptsDataLoss ? KeptStepSelector.createForOption(option) : null);
    ExposedKeyRevoker.startRevokers(config);
    StoredGrantChecker.startChecker(config, index);
    return process;
  }

  @Override
  protected void warmUpProcess() {
    requireNonNull(process).completeStart();
  }
}
