package dev.novara.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ProtocolException;
import java.util.Arrays;
import java.util.List;

/** No input from a peer without the key may complete either side of a handshake. */
public final class HandshakeFuzzer {
  private HandshakeFuzzer() {}

  public static List<byte[]> createSeeds() {
    byte[] hello = HandshakeTest.takeOutput(startClient());
    return List.of(Arrays.copyOf(hello, Handshake.HELLO_BYTES + 40));
  }

  public static void fuzzerTestOneInput(byte[] input) {
    for (Handshake handshake : List.of(startClient(), HandshakeTest.startServer())) {
      try {
        HandshakeTest.deliverBytes(handshake, input);
      } catch (ProtocolException exception) {
        assertThat(exception.getMessage()).isNotBlank();
      }
      assertThat(handshake.isComplete()).isFalse();
    }
  }

  private static Handshake startClient() {
    return Handshake.startClient(HandshakeTest.CLIENT_CREDENTIALS, HandshakeTest.SERVER);
  }
}
