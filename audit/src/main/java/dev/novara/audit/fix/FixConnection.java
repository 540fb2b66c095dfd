package dev.novara.audit.fix;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** One TLS connection to a gateway. */
final class FixConnection implements AutoCloseable {
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 5_000;
  private static final int READ_TIMEOUT_MILLIS = 5;
  private static final String TRAILER_PREFIX = "\u000110=";
  private static final int TRAILER_LENGTH = TRAILER_PREFIX.length() + 4;

  private final SSLSocket socket;
  private final StringBuilder input = new StringBuilder();
  private final byte[] buffer = new byte[4_096];

  FixConnection(InetSocketAddress address, Path certificateFile) throws IOException {
    socket = (SSLSocket) createContext(certificateFile).getSocketFactory().createSocket();
    try {
      socket.connect(address, HANDSHAKE_TIMEOUT_MILLIS);
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
      socket.startHandshake();
      socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    } catch (IOException exception) {
      socket.close();
      throw exception;
    }
  }

  void writeMessage(FixMessage message) throws IOException {
    socket.getOutputStream().write(message.encode());
  }

  /** Returns null if no complete message arrives within a few milliseconds. */
  @Nullable FixMessage readMessage() throws IOException {
    while (true) {
      int trailerIndex = input.indexOf(TRAILER_PREFIX);
      if (trailerIndex >= 0 && input.length() >= trailerIndex + TRAILER_LENGTH) {
        FixMessage message = FixMessage.parse(input.substring(0, trailerIndex));
        input.delete(0, trailerIndex + TRAILER_LENGTH);
        return message;
      }
      try {
        int byteCount = socket.getInputStream().read(buffer);
        if (byteCount < 0) {
          throw new EOFException();
        }
        input.append(new String(buffer, 0, byteCount, StandardCharsets.ISO_8859_1));
      } catch (SocketTimeoutException _) {
        return null;
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static SSLContext createContext(Path certificateFile) throws IOException {
    try (InputStream certificate = Files.newInputStream(certificateFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry(
          "gateway", CertificateFactory.getInstance("X.509").generateCertificate(certificate));
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException exception) {
      throw new IOException("cannot trust " + certificateFile, exception);
    }
  }
}
