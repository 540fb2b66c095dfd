package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.assertFields;
import static dev.novara.gateway.FixMessages.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.StoredCluster;
import dev.novara.cluster.launch.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quickfix.Message;

/** Starts a gateway on the directory of a release that was killed with an order in flight. */
final class GatewayUpgradeTest {
  @ParameterizedTest
  @EnumSource(from = "VERSION_4")
  void storedOrdersContinue(StoredCluster stored, @TempDir Path directory) throws Exception {
    Path configFile = stored.unpackFiles(directory);
    try (var venue = new GatewayCluster(LocalCluster.start(configFile, directory.resolve("logs")));
        var client = venue.createClient(2).logOn(" 141=Y")) {
      if (stored == StoredCluster.VERSION_6) {
        // That release kept its sessions in the log, which lacks the order in flight.
        assertThat(venue.runCommand("trades")).isEqualTo(stored.readOutput("trades.csv"));
        client.send("35=H 11=in-flight 54=2");
      }
      Message report = client.receive();
      while (getValue(report, 11).equals("resting")) {
        assertFields(report, "97=Y");
        report = client.receive();
      }
      if (stored == StoredCluster.VERSION_6) {
        assertFields(report, "11=in-flight 150=I 39=8");
      } else {
        assertFields(report, "11=in-flight 150=8");
        assertThat(getValue(report, 58)).startsWith("busy");
      }

      venue.runCommand("order", "--firm", 0, "--side", "buy", "--price", 101, "--quantity", 4);
      client.expect("150=F 11=resting 32=1 14=3 151=6");
      client.exchange("35=F 11=cancel 41=resting 54=2", "150=4 14=3");
    }
  }
}
