package dev.novara.gateway.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which ends of a TLS connection confirm the output that precedes the reply to a Logout. */
final class LogoutCloseTest {
  private static SSLContext gatewayContext;
  private static SSLContext firmContext;

  /** The end of TLS sends only its alert. */
  private static final class FirmSocket extends Socket {
    @Override
    public void shutdownOutput() {}

    void sendFin() throws IOException {
      super.shutdownOutput();
    }
  }

  private final FirmSocket firmSocket = new FirmSocket();
  private long nowNanos;
  private final Connection connection = new Connection(new Socket(), null, () -> nowNanos);
  private MonitoredSocket gatewaySocket;
  private SSLSocket gatewayTls;
  private SSLSocket firmTls;

  @BeforeAll
  static void createContexts(@TempDir Path directory) throws Exception {
    gatewayContext = TlsFiles.loadContext(directory, "localhost");
    var trustStore = KeyStore.getInstance("PKCS12");
    trustStore.load(null, null);
    try (var input = Files.newInputStream(directory.resolve("tls.crt"))) {
      trustStore.setCertificateEntry(
          "gateway", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    var trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(trustStore);
    firmContext = SSLContext.getInstance("TLS");
    firmContext.init(null, trustManagers.getTrustManagers(), null);
  }

  @AfterEach
  void closeSockets() {
    CloseHelper.closeAll(firmSocket, gatewaySocket);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void aCloseAfterBothAlertsConfirmsTheOutput(String protocol) throws Exception {
    sendLogout(protocol);
    assertThat(firmTls.getInputStream().read()).isEqualTo(5);
    firmTls.shutdownOutput();
    assertThat(gatewayTls.getInputStream().read()).isNegative();
    gatewayTls.shutdownOutput();
    assertThat(firmTls.getInputStream().read()).isNegative();
    firmSocket.close();
    assertThat(gatewaySocket.waitForOrderlyEnd()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"TLSv1.2, true", "TLSv1.2, false", "TLSv1.3, true", "TLSv1.3, false"})
  void aCloseAfterAllOutputWasReadConfirmsIt(String protocol, boolean sendsAlert) throws Exception {
    sendLogout(protocol);
    assertThat(firmTls.getInputStream().read()).isEqualTo(5);
    if (sendsAlert) {
      firmTls.shutdownOutput();
    }
    assertThat(closeAndCheckConfirmation()).isTrue();
  }

  @Test
  void aLateCloseConfirmsNothing() throws Exception {
    sendLogout("TLSv1.3");
    assertThat(firmTls.getInputStream().read()).isEqualTo(5);
    nowNanos = 250_000_000;
    assertThat(closeAndCheckConfirmation()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void aResetThatFollowsTheEndOfTlsConfirmsNothing(String protocol) throws Exception {
    sendLogout(protocol);
    firmTls.shutdownOutput();
    firmSocket.setSoLinger(true, 0);
    assertThat(closeAndCheckConfirmation()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"TLSv1.2, true", "TLSv1.2, false", "TLSv1.3, true", "TLSv1.3, false"})
  void aResetThatFollowsTheFinConfirmsNothing(String protocol, boolean sendsAlert)
      throws Exception {
    sendLogout(protocol);
    if (sendsAlert) {
      firmTls.shutdownOutput();
    }
    firmSocket.sendFin();
    firmSocket.setSoLinger(true, 0);
    assertThat(closeAndCheckConfirmation()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "the gateway receives the same segments as after a close in reply",
      withExceptions = AssertionError.class)
  void aCloseThatDiscardsTheOutputConfirmsNothing() throws Exception {
    sendLogout("TLSv1.3");
    firmTls.getInputStream().skipNBytes(1);
    assertThat(closeAndCheckConfirmation()).isFalse();
  }

  private void sendLogout(String protocol) throws Exception {
    try (var listener = new MonitoredSocket.Listener()) {
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      firmSocket.connect(listener.getLocalSocketAddress());
      firmSocket.setTcpNoDelay(true);
      gatewaySocket = listener.accept();
    }
    gatewayTls =
        (SSLSocket) gatewayContext.getSocketFactory().createSocket(gatewaySocket, null, true);
    firmTls =
        (SSLSocket) firmContext.getSocketFactory().createSocket(firmSocket, "localhost", 1, false);
    firmTls.setEnabledProtocols(new String[] {protocol});
    var writer =
        new FutureTask<Void>(
            () -> {
              gatewayTls.getOutputStream().write(5);
              return null;
            });
    Thread.startVirtualThread(writer);
    firmTls.startHandshake();
    writer.get();
    gatewaySocket.setEndCondition(connection::isCloseAwaited);
    connection.awaitClose();
    connection.disconnect();
    connection.prepareFlush().run();
  }

  private boolean closeAndCheckConfirmation() throws IOException {
    firmSocket.close();
    assertThat(gatewayTls.getInputStream().read()).isNegative();
    connection.recordClose(gatewaySocket::waitForOrderlyEnd);
    return connection.isClosedInReply();
  }
}
