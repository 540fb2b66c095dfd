package dev.novara.gateway.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.remote.GatewayConnector;
import dev.novara.gateway.transport.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GatewayWarmUpTest {
  @TempDir private Path directory;

  /** A rejection or a missing report throws. */
  @Test
  void everyRequestOfTheSessionsIsAcceptedAndNoFileIsLeft() throws IOException {
    assertThat(FixWarmUp.runSessions(directory.resolve("warm-up"), 20, 2)).isGreaterThan(1000);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void theConnectionsCompleteTheirHandshakesAndCarryData() throws IOException {
    SSLContext serverContext = TlsFiles.loadContext(directory, "localhost");
    SSLContext clientContext = GatewayConnector.createContext(directory.resolve("tls.crt"));
    assertThat(TlsWarmUp.runConnections(serverContext, clientContext, 2)).isGreaterThan(100_000);
  }
}
