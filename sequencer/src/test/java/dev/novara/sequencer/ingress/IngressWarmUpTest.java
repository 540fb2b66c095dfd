package dev.novara.sequencer.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.novara.book.OrderBook;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IngressWarmUpTest {
  @Test
  void reachesTheCodeThatAnswersRequests() {
    assertThat(IngressWarmUp.run()).isGreaterThan(10_000);
  }

  @Test
  void boundSessionsAllocateNothingAtEitherEndOfTheLink(@TempDir Path directory) {
    KeyDirectory.create(directory, 1, 1).addGatewayKeys(1);
    KeyDirectory keys = KeyDirectory.open(directory);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (var network =
            new TcpNetwork(keys.loadCredentials(Principal.ofSequencer(0)), TcpSettings.INGRESS);
        var gateway =
            new TcpNetwork(keys.loadCredentials(Principal.ofGateway(0)), TcpSettings.INGRESS);
        Arena arena = Arena.ofConfined();
        var book = new OrderBook(IngressWarmUp.VENUE)) {
      gateway.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      var rig = new IngressWarmUp(arena, book, network, gateway, gateway.getListenAddress());
      // The binds and the first calls allocate, so one of the passes must not.
      long minBytes = Long.MAX_VALUE;
      for (int pass = 0; pass < 10 && minBytes > 0; pass++) {
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        long endCount = rig.getResponseCount() + 10_000;
        for (int cycle = 0; rig.getResponseCount() < endCount; cycle++) {
          rig.runCycle(cycle, false);
        }
        minBytes = Math.min(minBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
      }

      assertThat(minBytes).isZero();
    }
  }
}
