package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.assertFields;
import static dev.novara.gateway.GatewayCluster.waitUntil;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The timeouts of a Logon that waits for the venue. */
final class FirstLogonTest {
  @Test
  void theWaitForASequencerDoesNotCountAsTheFirmsTimeToLogOn(@TempDir Path directory)
      throws Exception {
    try (var gateway = new InProcessGateway(directory);
        var client = gateway.createClient();
        var silentClient = gateway.createClient()) {
      gateway.setSequencerPresent(false);
      client.connect().send(client.getLogonFields());
      waitUntil(() -> gateway.getSessionCount() == 1);

      // Its timeout follows the one that the earlier connection had.
      silentClient.connect().assertDisconnected();
      gateway.setSequencerPresent(true);

      assertFields(client.readMessage(), "35=A");
    }
  }
}
