package dev.novara.protocol.net;

import dev.novara.protocol.ProtocolVersions;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;

/** What a server states in its handshake, which its pair key with the operator authenticates. */
public record ServerProbe(ProtocolVersions versions, long membersVersion) {
  /** Blocks for the first two messages of a handshake. {@code timeout} holds for each read. */
  public static ServerProbe run(
      Credentials operator, InetSocketAddress address, Principal server, Duration timeout)
      throws IOException {
    Handshake handshake = Handshake.startClient(operator, server);
    try (var socket = new Socket()) {
      socket.connect(operator.findCurrentAddress(server, address), (int) timeout.toMillis());
      socket.setSoTimeout((int) timeout.toMillis());
      byte[] hello = new byte[handshake.getOutput().remaining()];
      handshake.getOutput().get(hello);
      socket.getOutputStream().write(hello);
      while (!handshake.isComplete()) {
        ByteBuffer input = handshake.getInput();
        if (input.put(socket.getInputStream().readNBytes(input.remaining())).hasRemaining()) {
          throw new EOFException("the peer closed the connection during the handshake");
        }
        handshake.advance();
      }
    }
    return new ServerProbe(
        handshake.getPeerVersions(), handshake.getPeerMembersVersion().orElseThrow());
  }
}
