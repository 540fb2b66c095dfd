package dev.novara.cluster.launch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreePortsTest {
  /** Two independent draws of 400 ports have seven in common on average. */
  @Test
  void aPortIsReturnedOnceAndAServerCanBindIt() throws IOException {
    List<Integer> ports = FreePorts.findPorts(400);

    assertThat(FreePorts.findPorts(400)).doesNotContainAnyElementsOf(ports);
    for (int port : ports) {
      try (var server = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        assertThat(server.getLocalPort()).isEqualTo(port);
      }
    }
  }
}
