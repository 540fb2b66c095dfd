package dev.novara.sequencer.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.net.MemberState;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GatewayLinkTest {
  private static final InetSocketAddress CONFIGURED_ADDRESS =
      InetSocketAddress.createUnresolved("configured", 1);
  private static final InetSocketAddress LISTED_ADDRESS =
      InetSocketAddress.createUnresolved("listed", 1);
  private static final MemberState REMOVED = createState(List.of());
  private static final MemberState MOVED = createState(List.of(LISTED_ADDRESS));

  @Test
  void removedGatewayGetsNoConnection() {
    assertThat(listConnectedAddresses(CONFIGURED_ADDRESS, REMOVED)).isEmpty();
  }

  @Test
  void gatewayThatReturnsWithoutAMoveHasItsConfiguredAddress() {
    assertThat(listConnectedAddresses(CONFIGURED_ADDRESS, REMOVED, MemberState.INITIAL))
        .containsExactly(CONFIGURED_ADDRESS);
  }

  @Test
  void listedAddressAppliesOnlyToAGatewayThatTheClusterFileLacks() {
    assertThat(listConnectedAddresses(CONFIGURED_ADDRESS, MOVED))
        .containsExactly(CONFIGURED_ADDRESS);
    assertThat(listConnectedAddresses(null, MOVED)).containsExactly(LISTED_ADDRESS);
  }

  private static MemberState createState(List<InetSocketAddress> addresses) {
    return new MemberState(1, MemberState.INITIAL.replicaIds(), Map.of(0, addresses));
  }

  private static List<InetSocketAddress> listConnectedAddresses(
      InetSocketAddress configuredAddress, MemberState... states) {
    var network = new RecordingNetwork();
    var link =
        new GatewayLink(
            0, configuredAddress, network, new IngressTiming(1_000, 1_000_000, 1_000_000), 0);
    for (MemberState state : states) {
      link.selectAddress(state, 0);
    }
    link.maintainConnection(0);
    return network.addresses;
  }

  private static final class RecordingNetwork implements Network {
    final List<InetSocketAddress> addresses = new ArrayList<>();

    @Override
    public Connection connect(InetSocketAddress address, Principal expectedPeer) {
      addresses.add(address);
      return null;
    }

    @Override
    public void listen(InetSocketAddress address) {}

    @Override
    public int poll(Handler handler, long timeoutNanos) {
      return 0;
    }

    @Override
    public void wakeUp() {}

    @Override
    public void close() {}
  }
}
