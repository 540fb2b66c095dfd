package dev.novara.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GatewayProbeTest {
  private static final String HOST = "127.0.0.1";

  @Test
  void distinguishesARunningAPausedAndAStoppedListener() throws IOException {
    var probe = new GatewayProbe(Duration.ofMinutes(1));
    int port;
    try (var listener = new ServerSocket(0, 8, InetAddress.ofLiteral(HOST))) {
      port = listener.getLocalPort();
      var state =
          CompletableFuture.supplyAsync(() -> probe.probePort(HOST, listener.getLocalPort()));
      listener.accept().close();
      assertThat(state.join()).isEqualTo(ProcessState.REMOTE);

      assertThat(new GatewayProbe(Duration.ofSeconds(1)).probePort(HOST, port))
          .isEqualTo(ProcessState.PAUSED);
    }
    assertThat(probe.probePort(HOST, port)).isEqualTo(ProcessState.STOPPED);
  }
}
