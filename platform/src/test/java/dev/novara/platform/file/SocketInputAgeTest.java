package dev.novara.platform.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ingress.InputAge;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Each limit follows from the order of the calls, so a slow host cannot violate it. */
class SocketInputAgeTest {
  private static final Duration DELAY = Duration.ofMillis(100);

  @Test
  void measuresFromTheLastDataAndIgnoresTheEndOfTheStream() throws Exception {
    try (var server = ServerSocketChannel.open()) {
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      try (var client = SocketChannel.open(server.getLocalAddress());
          var accepted = server.accept()) {
        var age = new SocketInputAge(accepted);
        Thread.sleep(DELAY.multipliedBy(2));
        long sendNanos = System.nanoTime();
        client.write(ByteBuffer.allocate(1));
        assertThat(accepted.read(ByteBuffer.allocate(1))).isOne();
        Thread.sleep(DELAY);
        assertThat(age.isEstablished()).isTrue();
        client.shutdownOutput();
        assertThat(accepted.read(ByteBuffer.allocate(1))).isEqualTo(-1);
        assertThat(age.isEstablished()).isFalse();

        long ageNanos = age.measureNanos();

        assertThat(ageNanos).isBetween(DELAY.toNanos() / 2, System.nanoTime() - sendNanos);
      }
    }
  }

  @Test
  void ageOfAClosedSocketIsUnknown() throws IOException {
    var socket = SocketChannel.open();
    var age = new SocketInputAge(socket);

    socket.close();

    assertThat(age.measureNanos()).isEqualTo(InputAge.UNKNOWN_NANOS);
    assertThat(age.isEstablished()).isFalse();
  }
}
