package dev.novara.gateway.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.ModelGateway;
import dev.novara.gateway.model.ModelVenue;
import dev.novara.gateway.model.SimulatedFirm;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A firm with cancel on disconnect and HeartBtInt 1, whose gateway is slow or cut off. */
final class GatewayStallTest {
  private static final String ORDER = "35=D 54=2 44=100 38=10 11=";

  private final FixSimulation simulation = new FixSimulation(1);
  private final ModelVenue venue = simulation.venue;
  private final ModelGateway gateway = simulation.gateways[0];
  private final SimulatedFirm firm = simulation.createFirm(1);

  @BeforeEach
  void enterOrder() {
    simulation.logOn(firm, 0, " 108=1 7001=Y");
    simulation.exchange(firm, ORDER + "a", "150=0");
  }

  @Test
  void aGatewayWithoutAFeedReleasesItsFirmsAfterFiveSeconds() {
    gateway.isFeedStalled = true;
    sendOrders(4900);
    assertThat(firm.isConnected()).isTrue();
    sendOrders(300);
    assertThat(firm.isConnected()).isFalse();
    simulation.logOn(firm, 1, " 141=Y");
    simulation.runFor(100);
    assertThat(venue.countOrders(firm.number)).isZero();
  }

  @Test
  void aFirmThatSendsIsNotSilentWhileTheReplicasWorkOnABacklog() {
    gateway.isFeedBehind = true;
    sendOrders(29_000);
    gateway.isFeedBehind = false;
    sendOrders(1000);
    assertThat(firm.isLoggedOn()).isTrue();
    assertThat(venue.countOrders(firm.number)).isPositive();
  }

  @Test
  void aBacklogWithoutAnyDeliveryReleasesTheFirmsAfterThirtySeconds() {
    gateway.isFeedBehind = true;
    sendOrders(30_200);
    assertThat(firm.isConnected()).isFalse();
    simulation.logOn(firm, 1, " 141=Y");
  }

  @Test
  void anOutageOfTheVenueReleasesNoFirm() {
    venue.failOver(Integer.MAX_VALUE);
    venue.hasSequencer = false;
    gateway.isFeedStalled = true;
    sendOrders(10_000);
    assertThat(firm.isConnected()).isTrue();
  }

  @Test
  void aPauseOfTheGatewayIsNotTheFirmsSilence() {
    firm.send("35=0");
    simulation.runFor(10);
    simulation.isPaused[0] = true;
    simulation.runFor(2600);
    simulation.isPaused[0] = false;
    // The socket's thread has not yet read what the firm sent during the pause.
    simulation.runFor(10);
    simulation.exchange(firm, "35=H 11=a 54=2", "150=I 39=0");
  }

  @Test
  void aSilentFirmStillTimesOut() {
    gateway.isFeedBehind = true;
    simulation.runFor(2600);
    gateway.isFeedBehind = false;
    simulation.runFor(50);
    assertThat(firm.isConnected()).isFalse();
    assertThat(venue.countOrders(firm.number)).isZero();
  }

  /** Sends 200 orders a second. */
  private void sendOrders(int durationMillis) {
    for (int count = 0; count < durationMillis / 5; count++) {
      firm.send(ORDER + venue.clock.nanoTime());
      simulation.runFor(5);
    }
  }
}
