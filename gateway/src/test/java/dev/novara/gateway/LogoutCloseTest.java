package dev.novara.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which ends of the TCP connection confirm the output, once the TLS input has ended. */
final class LogoutCloseTest {
  /** Ignores the close timeout of the connection, which runs on the real clock. */
  private static final class GatewaySocket extends Socket {
    @Override
    public void close() {}

    void closeDescriptor() throws IOException {
      super.close();
    }
  }

  private final GatewaySocket gatewaySocket = new GatewaySocket();
  private long nowNanos;
  private final Connection connection = new Connection(gatewaySocket, null, () -> nowNanos);
  private Socket firmSocket;

  @BeforeEach
  void sendLogout() throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      gatewaySocket.connect(listener.getLocalSocketAddress());
      firmSocket = listener.accept();
    }
    connection.awaitClose();
    connection.disconnect();
    connection.prepareFlush().run();
    gatewaySocket.getOutputStream().write(5);
  }

  @AfterEach
  void closeSockets() throws IOException {
    firmSocket.close();
    gatewaySocket.closeDescriptor();
  }

  @Test
  void aCloseAfterAllOutputWasReadConfirmsIt() throws IOException {
    assertThat(firmSocket.getInputStream().read()).isEqualTo(5);
    firmSocket.close();
    assertThat(isOutputConfirmed()).isTrue();
  }

  @Test
  void aLateCloseConfirmsNothing() throws IOException {
    assertThat(firmSocket.getInputStream().read()).isEqualTo(5);
    nowNanos = 250_000_000;
    firmSocket.close();
    assertThat(isOutputConfirmed()).isFalse();
  }

  @Test
  void aResetThatFollowsTheEndOfTlsConfirmsNothing() throws IOException {
    firmSocket.setSoLinger(true, 0);
    firmSocket.close();
    assertThat(isOutputConfirmed()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "the gateway receives the same segments as after a close in reply",
      withExceptions = AssertionError.class)
  void aCloseThatDiscardsTheOutputConfirmsNothing() throws IOException {
    firmSocket.getInputStream().skipNBytes(1);
    firmSocket.close();
    assertThat(isOutputConfirmed()).isFalse();
  }

  private boolean isOutputConfirmed() {
    connection.recordOrderlyClose();
    return connection.isClosedInReply();
  }
}
