package dev.novara.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.net.Network.Connection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A feed port in a child process that may open 256 files, and so serves 128 participants. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public class ConnectionLimitTest {
  private static final Principal SERVER = Principal.ofReplica(0);
  private static final int MAX_CONNECTION_COUNT = 128;

  private final List<TcpNetwork> networks = new ArrayList<>();
  private KeyDirectory keys;
  private Process server;
  private InetSocketAddress address;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    keys = KeyDirectory.create(directory, 1, 1);
    keys.issueKeys(IntStream.range(0, 70).mapToObj(Principal::ofFirm).toList(), 0);
    server =
        new ProcessBuilder(
                "prlimit",
                "--nofile=256",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                ConnectionLimitTest.class.getName(),
                directory.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    int port = Integer.parseInt(server.inputReader().readLine());
    address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  @AfterEach
  void stopServer() {
    server.destroyForcibly();
    CloseHelper.closeAll(networks);
  }

  @Test
  void refusesFurtherConnectionsAtHalfTheLimitAndFirstOnesAtTheLimit() {
    for (int index = 0; index < MAX_CONNECTION_COUNT / 2; index++) {
      assertThat(isServed(Principal.ofFirm(index / TcpNetwork.MAX_CONNECTIONS_PER_PEER))).isTrue();
    }
    assertThat(isServed(Principal.ofFirm(4))).isTrue();
    assertThat(isServed(Principal.ofFirm(4))).as("a key's second connection").isFalse();
    assertThat(isServed(Principal.ofFirm(0))).as("one that replaces the key's oldest").isTrue();

    for (int firm = 5; firm < 4 + MAX_CONNECTION_COUNT / 2; firm++) {
      assertThat(isServed(Principal.ofFirm(firm))).isTrue();
    }
    assertThat(isServed(Principal.ofFirm(69))).as("a key's first connection").isFalse();
    assertThat(isServed(Principal.OPERATOR)).isTrue();
  }

  /** Prints its port, and sends a frame on each connection that it serves. */
  public static void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    var handler = new RecordingHandler();
    try (var network =
        new TcpNetwork(
            KeyDirectory.open(directory).loadCredentials(SERVER), TcpSettings.FEED_SERVER)) {
      network.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      System.out.println(network.getListenAddress().getPort());
      while (Files.exists(directory)) {
        network.poll(handler, 100_000_000);
        handler.connected.forEach(
            connection -> connection.send(new UnsafeBuffer(new byte[1]), 0, 1));
        handler.connected.clear();
      }
    }
  }

  private boolean isServed(Principal self) {
    var network =
        new TcpNetwork(keys.loadCredentials(self), TcpSettings.FEED_CLIENT, new CachedNanoClock());
    networks.add(network);
    var handler = new RecordingHandler();
    Connection connection = network.connect(address, SERVER);
    while (handler.frames.isEmpty() && !handler.closed.contains(connection)) {
      network.poll(handler, 10_000_000);
    }
    return !handler.frames.isEmpty();
  }
}
