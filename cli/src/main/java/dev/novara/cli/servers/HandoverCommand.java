package dev.novara.cli.servers;

import dev.novara.cluster.command.ConfigOption;
import dev.novara.cluster.command.ControlSender;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "handover",
    description = {
      "Makes a standby the active sequencer, without revoking any result.",
      "The old sequencer becomes a standby. The exit code is 1 if no other sequencer took over."
    })
public final class HandoverCommand implements Callable<Integer> {

  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(
      names = "--to",
      paramLabel = "NAME",
      description =
          "The sequencer that is to lead, such as sequencer1. It keeps the lead while it is healthy, whichever host has the lane clients, until the next handover.")
  private @Nullable String targetName;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "How long to wait for a ready standby and the new leader. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 15;

  @Override
  public Integer call() {
    Ranges.checkMinimum("--timeout", timeoutSeconds, 1);
    ClusterConfig config = configOption.readConfig();
    if (targetName != null) {
      pinSequencer(config, Members.getMember(config, targetName));
      return 0;
    }

    try (var sender = new ControlSender(config, timeoutSeconds)) {
      ControlSender.Handover result = sender.sendHandover();
      int oldIndex = result.oldIndex();
      int newIndex = result.newIndex();
      if (newIndex == oldIndex) {
        System.out.printf(
            "No standby was ready to take over: sequencer%d is active, in epoch %d.%n",
            newIndex, result.newEpoch());
        return 1;
      }
      System.out.printf(
          "sequencer%d took over from sequencer%d, in epoch %d.%n",
          newIndex, oldIndex, result.newEpoch());
      return 0;
    }
  }

  private void pinSequencer(ClusterConfig config, Member target) {
    if (target.role() != Role.SEQUENCER) {
      throw new NovaraException("--to must name a sequencer, but is " + target.getName());
    }
    try (var sender = new ControlSender(config, timeoutSeconds)) {
      System.out.printf(
          "%s leads in epoch %d, and keeps the lead while it is healthy.%n",
          target.getName(), sender.sendPin(target.index()));
    }
  }
}
