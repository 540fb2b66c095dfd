package dev.novara.protocol.net;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.net.Principal.Role;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void aMonitorUsesTheKeyOfItsSequencer() throws ProtocolException {
    Principal replica = SERVER_CREDENTIALS.getSelf();
    Handshake receiver = Handshake.startServer(SERVER_CREDENTIALS, Set.of(Role.MONITOR));
    Credentials monitor = createCredentials(CLIENT, replica, 1).toMonitor();

    runHandshake(Handshake.startClient(monitor, replica), receiver, -1);

    assertThat(receiver.isComplete()).isTrue();
    assertThat(receiver.getPeer()).isEqualTo(new Principal(Role.MONITOR, CLIENT.index()));
  }

  @Test
  void matchesTheSpecifiedLayoutAndTags() throws ProtocolException {
    byte[] hello = takeOutput(client);
    assertThat(HexFormat.of().formatHex(hello, 0, 32))
        .isEqualTo("4e56524103000000" + "0100010000000200" + "07" + "00".repeat(15));
    assertThat(HexFormat.of().formatHex(hello, 72, 88)).isEqualTo("01000200" + "00".repeat(12));
    deliverBytes(server, hello);
    byte[] challenge = takeOutput(server);
    deliverBytes(client, challenge);
    byte[] pairKey = {1};
    byte[] message =
        ByteBuffer.allocate(145).put(hello).put(challenge, 0, 56).put((byte) 1).array();
    assertThat(challenge).endsWith(Credentials.createMac(pairKey).doFinal(message));
    message[144] = 2;
    assertThat(takeOutput(client)).isEqualTo(Credentials.createMac(pairKey).doFinal(message));
  }

  @Test
  void framesMatchTheSpecifiedKeysCipherAndTags() throws Exception {
    byte[] hello = takeOutput(client);
    deliverBytes(server, hello);
    byte[] challenge = takeOutput(server);
    deliverBytes(client, challenge);
    deliverBytes(server, takeOutput(client));
    byte[] transcript = ByteBuffer.allocate(144).put(hello).put(challenge, 0, 56).array();

    assertFramesMatchSpecification(server.createSendCipher(), transcript, 3);
    assertFramesMatchSpecification(client.createSendCipher(), transcript, 5);
  }

  @Test
  void everyFlippedBitFails() {
    for (int bitIndex = 0; bitIndex < 8 * (88 + 88 + 32); bitIndex++) {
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
    byte[] reflectedTag = Arrays.copyOfRange(takeOutput(server), 56, 88);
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
  void version2CompletesWithoutExtensions() throws Exception {
    byte[] hello = Arrays.copyOf(takeOutput(client), 72);
    hello[4] = 2;
    deliverBytes(server, hello);
    byte[] challenge = takeOutput(server);
    byte[] transcript = ByteBuffer.allocate(112).put(hello).put(challenge, 0, 40).array();
    deliverBytes(server, deriveKey(transcript, 2));

    assertThat(challenge)
        .hasSize(72)
        .startsWith(Arrays.copyOf(hello, 8))
        .endsWith(deriveKey(transcript, 1));
    assertThat(server.isComplete()).isTrue();
    assertThat(server.getCommonVersion()).isOne();
    assertFramesMatchSpecification(server.createSendCipher(), transcript, 3);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "1, 9, 2", "8, 9, 0"})
  void peersAgreeOnTheirHighestCommonVersion(byte min, byte max, int expectedVersion)
      throws ProtocolException {
    byte[] hello = takeOutput(client);
    hello[72] = min;
    hello[74] = max;
    deliverBytes(server, hello);
    deliverBytes(
        server,
        deriveKey(ByteBuffer.allocate(144).put(hello).put(takeOutput(server), 0, 56).array(), 2));

    assertThat(server.getCommonVersion()).isEqualTo(expectedVersion);
    if (expectedVersion == 0) {
      assertThatThrownBy(server::checkCommonVersion)
          .hasMessage(
              "sequencer1 supports protocol versions 8 to 9, but this release supports versions 1 to 2");
    }
  }

  @Test
  void operatorGetsAChallengeButNoConnectionOnAPortOfOtherRoles() {
    Handshake prober =
        Handshake.startClient(createCredentials(Principal.OPERATOR, SERVER, 1), SERVER);
    Handshake receiver =
        Handshake.startServer(
            createCredentials(SERVER, Principal.OPERATOR, 1), Set.of(Role.SEQUENCER));

    assertThatThrownBy(() -> runHandshake(prober, receiver, -1))
        .hasMessageContaining("does not accept");
    assertThat(prober.isComplete()).isTrue();
    assertThat(receiver.isComplete()).isFalse();
  }

  @Test
  void version1IsRefusedNamingBoth() {
    byte[] hello = takeOutput(client);
    hello[4] = 1;
    assertThatThrownBy(() -> deliverBytes(server, hello))
        .hasMessageContainingAll("version 1", "uses 3");
    assertThat(HexFormat.of().formatHex(takeOutput(server))).isEqualTo("4e56524103000100");
  }

  private static void assertFramesMatchSpecification(
      FrameCipher frameCipher, byte[] transcript, int label) throws Exception {
    Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
    cipher.init(
        Cipher.DECRYPT_MODE,
        new SecretKeySpec(deriveKey(transcript, label), "AES"),
        new IvParameterSpec(new byte[16]));
    Mac mac = Credentials.createMac(deriveKey(transcript, label + 1));
    long sequenceNumber = 0;
    for (byte[] payload : FrameCipherTest.PAYLOADS) {
      ByteBuffer frame =
          ByteBuffer.wrap(FrameCipherTest.sealFrame(frameCipher, payload)).order(LITTLE_ENDIAN);
      assertThat(frame.getInt()).isEqualTo(payload.length);
      ByteBuffer plaintext = ByteBuffer.allocate(payload.length);
      cipher.update(frame.slice(4, payload.length), plaintext);
      assertThat(plaintext.flip()).isEqualTo(ByteBuffer.wrap(payload));
      mac.update(ByteBuffer.allocate(8).order(LITTLE_ENDIAN).putLong(sequenceNumber++).flip());
      byte[] tag = mac.doFinal(MessageDigest.getInstance("SHA-256").digest(payload));
      assertThat(frame.position(4 + payload.length)).isEqualTo(ByteBuffer.wrap(tag, 0, 16));
    }
  }

  private static byte[] deriveKey(byte[] transcript, int label) {
    Mac mac = Credentials.createMac(new byte[] {1});
    mac.update(transcript);
    return mac.doFinal(new byte[] {(byte) label});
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
        self, Arrays.copyOf(new byte[] {7}, 16), 0, Map.of(peer, new byte[] {(byte) secret}));
  }
}
