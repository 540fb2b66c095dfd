package dev.novara.platform.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AsyncOutputStreamTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void dropsAndCountsTheLinesThatExceedTheBufferWhileTheTargetBlocks() {
    var blocked = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Boolean>();
    var target =
        new ByteArrayOutputStream() {
          @Override
          public void flush() {
            blocked.complete(true);
            released.join();
          }
        };
    var stream = AsyncOutputStream.startWriter(new PrintStream(target, false, UTF_8), 10);
    var output = new PrintStream(stream, false, UTF_8);
    output.println("first");
    blocked.join();

    output.println("second");
    output.println("third");
    output.println("4");
    stream.waitUntilDrained(Duration.ofMillis(1));
    assertThat(target.toString(UTF_8)).isEqualTo("first\n");

    released.complete(true);
    stream.waitUntilDrained(TIMEOUT);
    output.println("fifth");
    Thread.currentThread().interrupt();
    stream.waitUntilDrained(TIMEOUT);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(target.toString(UTF_8).lines())
        .containsExactly(
            "first", "second", "novara: dropped 2 log lines: the log buffer was full", "fifth");
  }
}
