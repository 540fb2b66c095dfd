package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.remote.ByteStream;
import dev.novara.client.remote.TlsStream;
import dev.novara.gateway.transport.TlsFiles;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Random;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TlsStreamTest {
  @Test
  void readsAShortRecordThatPrecedesAPartOfAFullOneAndAKeyUpdate(@TempDir Path directory)
      throws Exception {
    SSLEngine engine = TlsFiles.loadContext(directory, "127.0.0.1").createSSLEngine();
    engine.setUseClientMode(false);
    byte[] sent = new byte[40_000];
    new Random(1).nextBytes(sent);
    try (var server = ServerSocketChannel.open();
        var executor = Executors.newSingleThreadExecutor()) {
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      var accepted = executor.submit(() -> TlsStream.runHandshake(server.accept(), engine));
      try (var socket = SocketChannel.open(server.getLocalAddress());
          var client =
              (SSLSocket)
                  createClientContext(directory)
                      .getSocketFactory()
                      .createSocket(socket.socket(), "127.0.0.1", 0, true)) {
        // All records then arrive before the first read.
        client.setTcpNoDelay(true);
        client.startHandshake();
        TlsStream stream = accepted.get();
        client.getOutputStream().write(sent, 0, 10_000);
        client.getOutputStream().write(sent, 10_000, 20_000);
        client.startHandshake();
        client.getOutputStream().write(sent, 30_000, 10_000);

        ByteBuffer received = ByteBuffer.allocate(sent.length);
        while (received.hasRemaining()) {
          ByteBuffer part = ByteBuffer.allocate(ByteStream.MIN_READ_BYTES);
          stream.read(part);
          received.put(part.flip());
        }
        assertThat(received.array()).isEqualTo(sent);
        stream.write(ByteBuffer.wrap(new byte[] {7}));
        assertThat(client.getInputStream().read()).isEqualTo(7);
        stream.close();
      }
    }
  }

  @Test
  void answersKeyUpdatesAfterThePeerHasReadItsBacklog(@TempDir Path directory) throws Exception {
    SSLEngine engine = TlsFiles.loadContext(directory, "127.0.0.1").createSSLEngine();
    engine.setUseClientMode(false);
    byte[] sent = new byte[4 << 20];
    new Random(1).nextBytes(sent);
    try (var executor = Executors.newSingleThreadExecutor();
        var server = ServerSocketChannel.open();
        var socket = SocketChannel.open()) {
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      socket.setOption(StandardSocketOptions.SO_RCVBUF, 64 << 10).connect(server.getLocalAddress());
      var client =
          (SSLSocket)
              createClientContext(directory)
                  .getSocketFactory()
                  .createSocket(socket.socket(), "127.0.0.1", 0, true);
      try (SocketChannel peer = server.accept()) {
        peer.setOption(StandardSocketOptions.SO_SNDBUF, 64 << 10);
        var accepted = executor.submit(() -> TlsStream.runHandshake(peer, engine));
        client.startHandshake();
        TlsStream stream = accepted.get();
        peer.configureBlocking(false);
        ByteBuffer source = ByteBuffer.wrap(sent);

        for (int count = 0; count < 8; count++) {
          assertThat(stream.write(source)).isFalse();
          client.startHandshake();
          client.getOutputStream().write(count);
          ByteBuffer part = ByteBuffer.allocate(ByteStream.MIN_READ_BYTES);
          while (part.position() == 0) {
            stream.read(part);
          }
          assertThat(part.get(0)).isEqualTo((byte) count);
        }

        peer.configureBlocking(true);
        var written = executor.submit(() -> stream.write(source));
        assertThat(client.getInputStream().readNBytes(sent.length)).isEqualTo(sent);
        assertThat(written.get()).isTrue();
      }
    }
  }

  private static SSLContext createClientContext(Path directory) throws Exception {
    var keyStore = KeyStore.getInstance("PKCS12");
    keyStore.load(null, null);
    try (InputStream input = Files.newInputStream(directory.resolve("tls.crt"))) {
      keyStore.setCertificateEntry(
          "gateway", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    managers.init(keyStore);
    var context = SSLContext.getInstance("TLS");
    context.init(null, managers.getTrustManagers(), null);
    return context;
  }
}
