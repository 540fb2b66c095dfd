package dev.novara.client.remote;

import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import javax.net.ssl.SSLContext;

/** The last valid content of a firm's file of trusted certificates. Any thread may call it. */
final class TrustFile {
  private final Path path;
  private SSLContext context;
  private byte[] loadedBytes = {};

  TrustFile(Path path) {
    this.path = path;
    context = GatewayConnector.createContext(path);
  }

  /** Keeps the context while the file is unchanged, so that TLS sessions can be resumed. */
  synchronized SSLContext reloadContext() {
    try {
      byte[] bytes = Files.readAllBytes(path);
      if (!Arrays.equals(bytes, loadedBytes)) {
        context = GatewayConnector.createContext(path);
        loadedBytes = bytes;
      }
    } catch (IOException | NovaraException _) {
      // The file can be missing or incomplete while it is replaced.
    }
    return context;
  }
}
