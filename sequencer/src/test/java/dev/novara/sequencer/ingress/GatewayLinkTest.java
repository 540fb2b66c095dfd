package dev.novara.sequencer.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.net.MemberState;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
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

  @Test
  void gatewayBelowTheProtocolVersionOfTheLogLosesItsLink() {
    var network = new RecordingNetwork();
    var link = createLink(CONFIGURED_ADDRESS, network);
    var connection = new FirstVersionConnection();
    network.connection = connection;
    link.maintainConnection(0);
    link.onConnected(connection, 0);
    assertThat(link.tryCloseOutdated(ProtocolVersions.FIRST)).isFalse();
    assertThat(connection.isClosed).isFalse();

    assertThat(link.tryCloseOutdated(ProtocolVersions.SECOND)).isTrue();
    link.onClosed(0);

    assertThat(connection.isClosed).isTrue();
    assertThat(link.areReservationsUnknown()).isFalse();
    link.maintainConnection(4_000_000_000L);
    assertThat(network.addresses).hasSize(1);
    link.maintainConnection(5_000_000_000L);
    assertThat(network.addresses).hasSize(2);
  }

  private static GatewayLink createLink(InetSocketAddress configuredAddress, Network network) {
    return new GatewayLink(
        0, configuredAddress, network, new IngressTiming(1_000, 1_000_000, 1_000_000), 0);
  }

  private static MemberState createState(List<InetSocketAddress> addresses) {
    return new MemberState(1, MemberState.INITIAL.replicaIds(), Map.of(0, addresses));
  }

  private static List<InetSocketAddress> listConnectedAddresses(
      InetSocketAddress configuredAddress, MemberState... states) {
    var network = new RecordingNetwork();
    var link = createLink(configuredAddress, network);
    for (MemberState state : states) {
      link.selectAddress(state, 0);
    }
    link.maintainConnection(0);
    return network.addresses;
  }

  private static final class FirstVersionConnection implements Network.Connection {
    boolean isClosed;

    @Override
    public int getCommonVersion() {
      return ProtocolVersions.FIRST;
    }

    @Override
    public Principal getPeer() {
      return Principal.ofGateway(0);
    }

    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
      return true;
    }

    @Override
    public int getQueuedBytes() {
      return 0;
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }

  private static final class RecordingNetwork implements Network {
    Connection connection;
    final List<InetSocketAddress> addresses = new ArrayList<>();

    @Override
    public Connection connect(InetSocketAddress address, Principal expectedPeer) {
      addresses.add(address);
      return connection;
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
