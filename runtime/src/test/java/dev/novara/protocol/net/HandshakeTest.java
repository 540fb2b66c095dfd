package dev.novara.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.net.Principal.Role;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HandshakeTest {
  static final Principal CLIENT = Principal.ofSequencer(1);
  static final Principal SERVER = Principal.ofReplica(2);
  static final Credentials CLIENT_CREDENTIALS = createCredentials(CLIENT, SERVER, 1);
  static final Credentials SERVER_CREDENTIALS = createCredentials(SERVER, CLIENT, 1);

  private final Handshake client = Handshake.startClient(CLIENT_CREDENTIALS, SERVER);
  private final Handshake server = startServer();

  @Test
  void completesWithBothIdentities() throws ProtocolException {
    runHandshake(client, server, -1);
    assertThat(client.isComplete() && server.isComplete()).isTrue();
    assertThat(server.getPeer()).isEqualTo(CLIENT);
  }

  @Test
  void matchesTheSpecifiedLayoutAndTags() throws ProtocolException {
    byte[] hello = takeOutput(client);
    assertThat(HexFormat.of().formatHex(hello, 0, 32))
        .isEqualTo("4e56524101000000" + "0100010000000200" + "07" + "00".repeat(15));
    deliverBytes(server, hello);
    byte[] challenge = takeOutput(server);
    deliverBytes(client, challenge);
    byte[] pairKey =
        Credentials.createMac(Arrays.copyOf(new byte[] {7}, 16)).doFinal(new byte[] {1});
    byte[] message =
        ByteBuffer.allocate(105).put(hello).put(challenge, 0, 40).put((byte) 1).array();
    assertThat(challenge).endsWith(Credentials.createMac(pairKey).doFinal(message));
    message[104] = 2;
    assertThat(takeOutput(client)).isEqualTo(Credentials.createMac(pairKey).doFinal(message));
  }

  @Test
  void everyFlippedBitFails() {
    for (int bitIndex = 0; bitIndex < 8 * (64 + 72 + 32); bitIndex++) {
      Handshake receiver = startServer();
      int flippedBit = bitIndex;
      assertThatThrownBy(
              () ->
                  runHandshake(
                      Handshake.startClient(CLIENT_CREDENTIALS, SERVER), receiver, flippedBit))
          .isInstanceOf(ProtocolException.class);
      assertThat(receiver.isComplete()).isFalse();
    }
  }

  @Test
  void anotherKeyImpersonatesNeitherEnd() throws ProtocolException {
    Handshake falseServer =
        Handshake.startServer(createCredentials(SERVER, CLIENT, 2), Set.of(Role.SEQUENCER));
    assertThatThrownBy(() -> runHandshake(client, falseServer, -1))
        .hasMessageContaining("authentication as replica2");

    deliverBytes(
        server, takeOutput(Handshake.startClient(createCredentials(CLIENT, SERVER, 2), SERVER)));
    byte[] reflectedTag = Arrays.copyOfRange(takeOutput(server), 40, 72);
    assertThatThrownBy(() -> deliverBytes(server, reflectedTag))
        .hasMessageContaining("authentication as sequencer1");
  }

  @Test
  void recordedMessagesCannotBeReplayed() throws ProtocolException {
    byte[] hello = takeOutput(client);
    deliverBytes(server, hello);
    byte[] challenge = takeOutput(server);
    deliverBytes(client, challenge);
    Handshake secondServer = startServer();
    deliverBytes(secondServer, hello);
    assertThatThrownBy(() -> deliverBytes(secondServer, takeOutput(client)))
        .isInstanceOf(ProtocolException.class);
    assertThatThrownBy(
            () -> deliverBytes(Handshake.startClient(CLIENT_CREDENTIALS, SERVER), challenge))
        .isInstanceOf(ProtocolException.class);
  }

  @Test
  void unknownVersionIsRefusedNamingBoth() {
    byte[] hello = takeOutput(client);
    hello[4] = 3;
    assertThatThrownBy(() -> deliverBytes(server, hello))
        .hasMessageContainingAll("version 3", "uses 1");
    assertThat(HexFormat.of().formatHex(takeOutput(server))).isEqualTo("4e56524101000100");
  }

  static Handshake startServer() {
    return Handshake.startServer(SERVER_CREDENTIALS, Set.of(Role.SEQUENCER));
  }

  static void deliverBytes(Handshake handshake, byte[] bytes) throws ProtocolException {
    for (int index = 0; index < bytes.length && !handshake.isComplete(); index++) {
      if (!handshake.getInput().put(bytes[index]).hasRemaining()) {
        handshake.advance();
      }
    }
  }

  /** Flips one bit of the three messages, unless {@code flippedBit} is negative. */
  private static void runHandshake(Handshake client, Handshake server, int flippedBit)
      throws ProtocolException {
    int bitIndex = flippedBit;
    for (int messageIndex = 0; messageIndex < 3; messageIndex++) {
      byte[] message = takeOutput(messageIndex == 1 ? server : client);
      if (bitIndex >= 0 && bitIndex < 8 * message.length) {
        message[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      }
      bitIndex -= 8 * message.length;
      deliverBytes(messageIndex == 1 ? client : server, message);
    }
  }

  static byte[] takeOutput(Handshake handshake) {
    byte[] bytes = new byte[handshake.getOutput().remaining()];
    handshake.getOutput().get(bytes);
    return bytes;
  }

  private static Credentials createCredentials(Principal self, Principal peer, int secret) {
    return new Credentials(
        self, Arrays.copyOf(new byte[] {7}, 16), Map.of(peer, new byte[] {(byte) secret}));
  }
}
