package dev.novara.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.Network.Connection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each network has a key directory of its own, as on separate hosts. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MemberGossipTest extends MemberFixture {
  private static final Principal OTHER_REPLICA = Principal.ofReplica(0);

  private record Node(
      Path host, Credentials credentials, TcpNetwork network, RecordingHandler events) {}

  private final List<Node> nodes = new ArrayList<>();

  @AfterEach
  void closeNetworks() {
    nodes.forEach(node -> node.network.close());
    // Afterwards no running exchange can write to a directory that JUnit deletes.
    for (Node source : nodes) {
      nodes.forEach(
          node -> node.credentials.getKeyRing().offerList(source.credentials.getMembers()));
    }
  }

  @Test
  void listPassesThroughAnOpenConnectionInBothDirections() throws IOException {
    Node first = startNode(OTHER_REPLICA);
    Node second = startNode(Principal.ofReplica(1));
    Node sequencer = startNode(SEQUENCER);
    Connection connection = connectNodes(sequencer, first);
    connectNodes(sequencer, second);

    MemberList list = replaceServer(REPLICA);
    first.credentials.getKeyRing().offerList(list);
    pollUntil(() -> second.network.getMemberState().version() == list.getVersion());

    assertThat(second.network.getMemberState().replicaIds())
        .containsExactly(0L, 0L, list.getVersion(), 0L, 0L);
    connection.send(new UnsafeBuffer(new byte[1]), 0, 1);
    pollUntil(() -> !first.events.frames.isEmpty());
    assertThat(sequencer.events.closed).isEmpty();
    assertThat(sequencer.events.frames).isEmpty();
  }

  @Test
  void clientLeavesAReplacedServerAndFindsItsSuccessor() throws IOException {
    Node oldServer = startNode(REPLICA);
    Node peer = startNode(OTHER_REPLICA);
    Node sequencer = startNode(SEQUENCER);
    Connection oldConnection = connectNodes(sequencer, oldServer);
    connectNodes(sequencer, peer);
    replaceServer(REPLICA);
    Node newServer = startNode(REPLICA);

    // A second list adds the address, which is known only once the new server listens.
    MemberList current = KeyDirectory.open(operatorHost).readMembers();
    MemberEntry entry = current.getEntry(REPLICA);
    var moved =
        new MemberEntry(
            REPLICA,
            entry.serverId(),
            entry.version(),
            false,
            entry.keys(),
            List.of(getAddress(oldServer), getAddress(newServer)));
    peer.credentials
        .getKeyRing()
        .offerList(
            MemberCodec.signList(
                current.getVersion() + 1,
                current.listOperatorKeys().getFirst(),
                List.of(moved),
                KeyDirectory.open(operatorHost)
                    .readPrivateKey(Principal.OPERATOR)
                    .getSigningKey()));
    pollUntil(() -> sequencer.events.closed.contains(oldConnection));
    connectNodes(sequencer, oldServer);

    assertThat(newServer.events.connected).hasSize(1);
    assertThat(oldServer.events.connected).hasSize(1);
  }

  @Test
  void replacedClientIsRefusedAndLearnsWhy() throws IOException {
    Node sequencer = startNode(SEQUENCER);
    var cause = new CompletableFuture<NovaraException>();
    sequencer.credentials.setReplacementHandler(cause::complete);
    replaceServer(SEQUENCER);
    Node replica = startNode(REPLICA);

    sequencer.network.connect(replica.network.getListenAddress(), REPLICA);
    pollUntil(cause::isDone);

    assertThat(cause.join()).hasMessageContaining("replaced or removed sequencer0");
    assertThat(replica.events.connected).isEmpty();
  }

  @Test
  void serverLoadsItsRotatedKeyOnceTheFileArrives() throws IOException {
    Node replica = startNode(REPLICA);
    Node sequencer = startNode(SEQUENCER);
    Connection oldConnection = connectNodes(sequencer, replica);
    byte[] oldSigningKey = replica.credentials.getSigningKey();

    MemberList list = rotateKey(operatorHost, REPLICA);
    sequencer.credentials.getKeyRing().offerList(list);
    pollUntil(
        () ->
            replica.network.getMemberState().version() == list.getVersion()
                && sequencer.events.closed.contains(oldConnection));
    assertThat(replica.credentials.getPairKey(SEQUENCER, 0)).isNull();
    Files.copy(
        operatorHost.resolve("replica2.key"),
        replica.host.resolve("replica2.key"),
        StandardCopyOption.REPLACE_EXISTING);
    pollUntil(() -> replica.credentials.getPairKey(SEQUENCER, 0) != null);

    connectNodes(sequencer, replica);
    assertThat(replica.credentials.getSigningKey()).isNotEqualTo(oldSigningKey);
    assertThat(replica.network.getMemberState().replicaIds()).containsOnly(0L);
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void laneClientReadsItsKeyDirectoryAgainWhenAConnectionFails() throws IOException {
    Node client = startNode(Principal.ofLane(0));
    Node silentServer = startNode(SEQUENCER);
    MemberList list = replaceServer(REPLICA);
    MemberFile.storeList(client.host, list);
    // Only the client polls, so its handshake stays unanswered.
    client.network.connect(silentServer.network.getListenAddress(), REPLICA).close();
    while (client.network.getMemberState().version() != list.getVersion()) {
      client.network.poll(client.events, 100_000);
    }
    assertThat(client.network.getMemberState().replicaIds()).contains(list.getVersion());
  }

  private Node startNode(Principal principal) throws IOException {
    Path host = copyHost();
    Credentials credentials = loadCredentials(host, principal);
    var network =
        new TcpNetwork(
            credentials,
            new TcpSettings(TcpSettings.REPLICATION.acceptedRoles(), 64, 256, 0),
            SystemNanoClock.INSTANCE);
    network.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    nodes.add(new Node(host, credentials, network, new RecordingHandler()));
    return nodes.getLast();
  }

  /** Returns once both ends have opened the connection. */
  private Connection connectNodes(Node client, Node server) {
    long expectedCount = countConnected() + 2;
    Connection connection =
        client.network.connect(server.network.getListenAddress(), server.credentials.getSelf());
    pollUntil(() -> countConnected() == expectedCount || client.events.closed.contains(connection));
    assertThat(client.events.closed).as(connection.getCloseReason()).doesNotContain(connection);
    return connection;
  }

  private long countConnected() {
    return nodes.stream().mapToLong(node -> node.events.connected.size()).sum();
  }

  private static MemberEntry.Address getAddress(Node node) {
    InetSocketAddress address = node.network.getListenAddress();
    return new MemberEntry.Address(address.getHostString(), List.of(address.getPort()));
  }

  private void pollUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      nodes.forEach(node -> node.network.poll(node.events, 100_000));
    }
  }
}
