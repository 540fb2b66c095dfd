package dev.novara.cli;

import dev.novara.cluster.command.ConfigOption;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.HandoverClient;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import java.util.concurrent.Callable;
import org.agrona.concurrent.SystemNanoClock;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "handover",
    description = {
      "Makes a standby the active sequencer, without revoking any result.",
      "The old sequencer becomes a standby. The exit code is 1 if no other sequencer took over."
    })
final class HandoverCommand implements Callable<Integer> {
  @Mixin private ConfigOption configOption = new ConfigOption();

  @Override
  public Integer call() {
    ClusterConfig config = configOption.readConfig();
    var settings = ConsensusSettings.from(config);
    Credentials credentials =
        KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.OPERATOR);
    try (var network = new TcpNetwork(credentials, TcpSettings.REPLICATION)) {
      var result = HandoverClient.requestHandover(settings, network, SystemNanoClock.INSTANCE);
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
