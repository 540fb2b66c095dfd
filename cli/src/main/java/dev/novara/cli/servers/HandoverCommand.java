package dev.novara.cli.servers;

import dev.novara.cluster.command.ConfigOption;
import dev.novara.cluster.command.ControlSender;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.protocol.ClusterConfig;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "handover",
    description = {
      "Makes a standby the active sequencer, without revoking any result.",
      "The old sequencer becomes a standby. The exit code is 1 if no other sequencer took over."
    })
public final class HandoverCommand implements Callable<Integer> {
  private static final int TIMEOUT_SECONDS = 15;

  @Mixin private ConfigOption configOption = new ConfigOption();

  @Override
  public Integer call() {
    ClusterConfig config = configOption.readConfig();
    var settings = ConsensusSettings.from(config);
    try (var sender = new ControlSender(config, TIMEOUT_SECONDS)) {
      ControlSender.Handover result = sender.sendHandover();
      int oldIndex = settings.getEpochOwner(result.oldEpoch());
      int newIndex = settings.getEpochOwner(result.newEpoch());
      if (newIndex == oldIndex) {
        System.out.printf(
            "No standby took over: sequencer%d is active again, in epoch %d.%n",
            newIndex, result.newEpoch());
        return 1;
      }
      System.out.printf(
          "sequencer%d took over from sequencer%d, in epoch %d.%n",
          newIndex, oldIndex, result.newEpoch());
      return 0;
    }
  }
}
