package dev.novara.cli.status;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;

/** A scrape waits neither for another HTTP client nor for a name server. */
class MetricsBlockingTest {
  private static final String HOST = "127.0.0.1";

  @Test
  void incompleteRequestsDoNotBlockAScrape() throws IOException {
    var sockets = new ArrayList<Socket>();
    try (HTTPServer server = MetricsCommand.startServer(new PrometheusRegistry(), HOST, 0)) {
      try {
        for (int index = 0; index < 40; index++) {
          sockets.add(new Socket(InetAddress.ofLiteral(HOST), server.getPort()));
          sockets.getLast().getOutputStream().write("GET /metrics".getBytes(US_ASCII));
        }
        Socket scraper = sockets.getLast();
        scraper.setSoTimeout(30_000);
        scraper.getOutputStream().write(" HTTP/1.0\r\n\r\n".getBytes(US_ASCII));

        assertThat(scraper.getInputStream().readAllBytes()).asString(US_ASCII).contains("200 OK");
      } finally {
        CloseHelper.closeAll(sockets);
      }
    }
  }

  @Test
  void nameLookupsRunOnTheExecutorOneRefreshAtATime() {
    var members = List.of(new Member(Role.REPLICA, 0), new Member(Role.REPLICA, 1));
    var localIndex = new AtomicInteger();
    var tasks = new ArrayDeque<Runnable>();
    var cache =
        new LocalMemberCache(
            () -> members, member -> member.index() == localIndex.get(), tasks::add);
    localIndex.set(1);

    assertThat(cache.getLocalMembers()).containsExactly(members.getFirst());
    assertThat(cache.getLocalMembers()).containsExactly(members.getFirst());
    assertThat(tasks).hasSize(1);

    tasks.remove().run();
    assertThat(cache.getLocalMembers()).containsExactly(members.getLast());
    assertThat(tasks).hasSize(1);
  }
}
