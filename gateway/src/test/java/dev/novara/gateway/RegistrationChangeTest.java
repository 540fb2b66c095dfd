package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.formatTime;
import static dev.novara.gateway.FixMessages.getValue;
import static dev.novara.gateway.GatewayCluster.GATEWAY;
import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.Response;
import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A registration that the gateway requests, but that no session gets. */
final class RegistrationChangeTest {
  private static final String ORDER = "35=D 54=2 44=100 38=5 ";

  @Test
  void anUnconfirmedRenewalDoesNotReviveTheSessionsCancel() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1).logOn(" 7001=Y")) {
      client.exchange(ORDER + "11=a", "150=0");
      venue.cluster.pause(GATEWAY);
      waitUntil(() -> venue.countRestingOrders(client.firm) == 0);
      List<Member> sequencers = Members.listByRole(venue.config, Role.SEQUENCER);
      sequencers.forEach(venue.cluster::kill);
      venue.cluster.resume(GATEWAY);
      client.expect("150=4 11=a 58=cancel_on_disconnect");
      client.logOut();
      client.logOn("");

      sequencers.forEach(venue.cluster::restart);
      waitUntil(
          () -> {
            client.send(ORDER + "11=b");
            return getValue(client.receive(), 150).equals("0");
          });
      assertThat(venue.runCommand("tail", "--from", 1)).doesNotContain(",mass_cancel,");
    }
  }

  /** QuickFIX/J checks the SendingTime only after the Logon's registration is final. */
  @Test
  void aRefusedFirstLogonKeepsTheCancelOfAProgramThatHasEnded() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1)) {
      var options = new LaneClientOptions().setCancelOnDisconnect(Duration.ofHours(1), client.firm);
      Path laneDirectory = venue.config.gateways().getFirst().laneDirectory();
      var listener =
          new LaneListener() {
            @Override
            public void onResponse(Response response) {}

            @Override
            public void onEventGap(long firstStep, long lastStep) {}
          };
      try (var laneClient = LaneClient.open(laneDirectory, 1, listener, options)) {
        waitUntil(() -> laneClient.poll() >= 0 && !laneClient.isCancelOnDisconnectPending());
      }

      String logon = client.getLogonFields() + " 34=1 7001=Y 52=" + formatTime(-600);
      client.connect().exchangeRaw(logon, "35=5");

      waitUntil(() -> venue.runCommand("tail", "--from", 1).contains(",disconnect_cancel,"));
    }
  }
}
