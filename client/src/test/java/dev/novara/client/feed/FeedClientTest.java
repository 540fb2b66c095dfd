package dev.novara.client.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.net.ForwardingNetwork;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FeedClientTest {
  private static final long TIMEOUT_NANOS = 1000;

  @Test
  void pollAfterAPauseLeavesTheWaitForASilentReplicaToAnotherThread(@TempDir Path directory)
      throws IOException {
    var clock = new CachedNanoClock();
    var credentials = KeyDirectory.create(directory, 1, 1).loadCredentials(Principal.ofLane(0));
    var network =
        new ForwardingNetwork(new TcpNetwork(credentials, TcpSettings.FEED_CLIENT)) {
          @Override
          public int poll(Handler handler, long timeoutNanos) {
            clock.advance(timeoutNanos);
            return super.poll(handler, 0);
          }
        };
    List<Runnable> tasks = new ArrayList<>();
    try (var silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      var addresses = List.of((InetSocketAddress) silent.getLocalSocketAddress());
      var client =
          new FeedClient(
              network, clock, addresses, 0, TIMEOUT_NANOS, new FeedListener() {}, tasks::add);
      client.subscribe(1, FeedFilter.ALL);
      clock.advance(2 * TIMEOUT_NANOS);
      client.poll(0);
      client.poll(0);
      assertThat(clock.nanoTime()).isEqualTo(2 * TIMEOUT_NANOS);
      assertThat(tasks).hasSize(1);
      tasks.getFirst().run();
      assertThat(client.getLastFailure()).contains("no response");
      client.close();
    }
  }
}
