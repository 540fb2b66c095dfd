package dev.novara.gateway.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LogonListenerTest {
  @ParameterizedTest
  @CsvSource({"8000,0", "50,50"})
  void theAcceptTimePrecedesALongDelayInTheBacklog(long delayMillis, long expectedMillis)
      throws Exception {
    var nowNanos = new AtomicLong();
    var result = new CompletableFuture<Long>();
    InetAddress host = InetAddress.getLoopbackAddress();
    try (var listener = new LogonListener(new InetSocketAddress(host, 0), nowNanos::get);
        var _ = new Socket(host, listener.getPort())) {
      nowNanos.set(MILLISECONDS.toNanos(delayMillis));

      listener.start(
          "test-acceptor", (_, acceptNanos, _) -> result.complete(acceptNanos), () -> {});

      assertThat(result.get(60, SECONDS)).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
    }
  }
}
