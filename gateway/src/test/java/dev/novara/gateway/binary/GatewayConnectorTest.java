package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.RemoteConfig;
import dev.novara.client.remote.GatewayConnector;
import dev.novara.client.remote.MessageReader;
import dev.novara.client.remote.MessageWriter;
import dev.novara.client.remote.TlsStream;
import dev.novara.client.remote.codec.Flag;
import dev.novara.client.remote.codec.LoggedOnEncoder;
import dev.novara.client.remote.codec.OrderQueryEndEncoder;
import dev.novara.gateway.transport.TlsFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GatewayConnectorTest {
  @Test
  void orderQueryIsAnsweredWhileTheFirstGatewayIsPaused(@TempDir Path directory) throws Exception {
    SSLEngine engine = TlsFiles.loadContext(directory, "127.0.0.1").createSSLEngine();
    engine.setUseClientMode(false);
    var anyPort = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    try (var executor = Executors.newSingleThreadExecutor();
        var paused = ServerSocketChannel.open().bind(anyPort);
        var running = ServerSocketChannel.open().bind(anyPort)) {
      var server = executor.submit(() -> answerQuery(running, engine));
      var addresses =
          List.of(
              (InetSocketAddress) paused.getLocalAddress(),
              (InetSocketAddress) running.getLocalAddress());
      var config = new RemoteConfig(addresses, directory.resolve("tls.crt"), 1, "password");

      assertThat(new GatewayConnector(config).queryOrders(0, 1).step()).isEqualTo(7);
      server.get().close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nextConnectionUsesTheLastValidTrustFile(boolean isAppended, @TempDir Path directory)
      throws Exception {
    Path oldDirectory = Files.createDirectory(directory.resolve("old"));
    SSLContext oldContext = TlsFiles.loadContext(oldDirectory, "127.0.0.1");
    SSLContext newContext = TlsFiles.loadContext(directory, "127.0.0.1");
    SSLEngine engine = (isAppended ? newContext : oldContext).createSSLEngine();
    engine.setUseClientMode(false);
    Path trustFile = oldDirectory.resolve("tls.crt");
    var anyPort = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    try (var executor = Executors.newSingleThreadExecutor();
        var gateway = ServerSocketChannel.open().bind(anyPort)) {
      var server = executor.submit(() -> answerQuery(gateway, engine));
      var addresses = List.of((InetSocketAddress) gateway.getLocalAddress());
      var connector = new GatewayConnector(new RemoteConfig(addresses, trustFile, 1, "password"));
      String bothCertificates =
          Files.readString(trustFile) + Files.readString(directory.resolve("tls.crt"));
      Files.writeString(trustFile, isAppended ? bothCertificates : "");

      assertThat(connector.queryOrders(0, 1).step()).isEqualTo(7);
      server.get().close();
    }
  }

  private static TlsStream answerQuery(ServerSocketChannel server, SSLEngine engine)
      throws IOException {
    TlsStream stream = TlsStream.runHandshake(server.accept(), engine);
    var reader = new MessageReader();
    var writer = new MessageWriter();
    reader.waitForMessage(stream);
    reader.consumeMessage();
    writer.append(new LoggedOnEncoder()).clusterId(1).finalityBoundNanos(1000);
    writer.writeTo(stream);
    reader.waitForMessage(stream);
    writer.append(new OrderQueryEndEncoder()).step(7).lastOrderId(0).hasMore(Flag.FALSE);
    writer.writeTo(stream);
    return stream;
  }
}
