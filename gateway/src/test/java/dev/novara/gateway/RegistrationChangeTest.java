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
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Changes of a registration that no session of the gateway has had confirmed. */
final class RegistrationChangeTest {
  private static final String ORDER = "35=D 54=2 44=100 38=5 ";
  private static final LaneListener IDLE_LISTENER =
      new LaneListener() {
        @Override
        public void onResponse(Response response) {}

        @Override
        public void onEventGap(long firstStep, long lastStep) {}
      };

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
      enterOrder(client);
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
      try (var laneClient = LaneClient.open(laneDirectory, 1, IDLE_LISTENER, options)) {
        waitUntil(() -> laneClient.poll() >= 0 && !laneClient.isCancelOnDisconnectPending());
      }

      String logon = client.getLogonFields() + " 34=1 7001=Y 52=" + formatTime(-600);
      client.connect().exchangeRaw(logon, "35=5");

      waitUntil(() -> venue.runCommand("tail", "--from", 1).contains(",disconnect_cancel,"));
    }
  }

  @Test
  void aStartKeepsTheOrdersOfALocalProgramThatHasEndedTheRegistration() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1).logOn(" 7001=Y")) {
      client.exchange(ORDER + "11=a", "150=0");
      // A sequencer does not count its own pause towards the timeout.
      List<Member> sequencers = Members.listByRole(venue.config, Role.SEQUENCER);
      sequencers.forEach(venue.cluster::pause);
      venue.cluster.kill(GATEWAY);
      var options = new LaneClientOptions().disableCancelOnDisconnect(client.firm);
      Path laneDirectory = venue.config.gateways().getFirst().laneDirectory();
      try (var laneClient = LaneClient.open(laneDirectory, 1, IDLE_LISTENER, options)) {
        sequencers.forEach(venue.cluster::resume);
        waitUntil(() -> laneClient.poll() >= 0 && !laneClient.isCancelOnDisconnectPending());
      }

      venue.restartGateway();

      enterOrder(client.logOn(""));
      assertThat(venue.countRestingOrders(client.firm)).isEqualTo(2);
    }
  }

  @Test
  void aRefusedLogonCancelsNoOrderAfterAHandoverFromALaneClient() throws Exception {
    try (var venue = new GatewayCluster();
        var client = venue.createClient(1);
        var executor = Executors.newSingleThreadExecutor()) {
      var options = new LaneClientOptions().setCancelOnDisconnect(Duration.ofHours(1), client.firm);
      Path laneDirectory = venue.config.gateways().getFirst().laneDirectory();
      Future<FixClient> logon;
      try (var laneClient = LaneClient.open(laneDirectory, 1, IDLE_LISTENER, options)) {
        waitUntil(() -> laneClient.poll() >= 0 && !laneClient.isCancelOnDisconnectPending());
        logon = executor.submit(() -> client.logOn(""));
        waitUntil(() -> venue.readGatewayLog().contains("waiting for lane 1"));
        laneClient.disableCancelOnDisconnect(client.firm);
        waitUntil(() -> laneClient.poll() >= 0 && !laneClient.isCancelOnDisconnectPending());
      }
      enterOrder(logon.get());
      client.logOut();

      String fields = client.getLogonFields() + " 34=1 141=Y 7001=Y 52=" + formatTime(-600);
      client.connect().exchangeRaw(fields, "35=5");

      // The fourth step ends the refused Logon's registration: by the gateway, or by the timeout.
      waitUntil(
          () ->
              venue
                      .runCommand("tail", "--from", 1)
                      .lines()
                      .filter(line -> line.contains("disconnect"))
                      .count()
                  >= 4);
      assertThat(venue.runCommand("tail", "--from", 1)).doesNotContain(",disconnect_cancel,");
    }
  }

  private static void enterOrder(FixClient client) {
    waitUntil(
        () -> {
          client.send(ORDER + "11=b");
          return getValue(client.receive(), 150).equals("0");
        });
  }
}
