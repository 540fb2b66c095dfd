package dev.novara.protocol.net;

import dev.novara.protocol.NovaraException;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import org.agrona.CloseHelper;

/**
 * A connection of its own on which a client and a server send each other their member lists, and
 * each adopts the newer one. It needs no handshake, because a list is signed, and a peer with an
 * old list may have no valid pair key.
 *
 * <pre>
 * request   preamble with the status 256, cluster id 16, list
 * response  list, after the server has tried to adopt that of the request
 * list      big-endian u32 length, and the bytes of the {@code members} file; none without that file
 * </pre>
 */
final class MemberExchange {
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** A further request is closed, and its client repeats it. */
  private static final int MAX_SERVED_COUNT = 16;

  private final Credentials credentials;
  private final Semaphore permits = new Semaphore(MAX_SERVED_COUNT);

  MemberExchange(Credentials credentials) {
    this.credentials = credentials;
  }

  /** Blocks until the server has answered, tries to adopt its list, and returns that. */
  MemberList exchangeLists(InetSocketAddress address) throws IOException {
    MemberList list = sendList(address, credentials.getMembers());
    credentials.getKeyRing().offerList(list);
    return list;
  }

  /** Returns the server's list, whose signer is not checked yet. */
  MemberList sendList(InetSocketAddress address, MemberList list) throws IOException {
    try (var socket = new Socket()) {
      MemberTasks.scheduleClose(socket, TIMEOUT);
      socket.connect(address);
      socket.getOutputStream().write(Handshake.createExchangeRequest(credentials));
      writeList(socket, list);
      return receiveList(socket);
    }
  }

  /** Takes over {@code channel}, whose preamble has been read. It does not block. */
  void startServing(SocketChannel channel) {
    if (permits.tryAcquire()) {
      MemberTasks.startTask(() -> serveRequest(channel));
    } else {
      CloseHelper.quietClose(channel);
    }
  }

  private void serveRequest(SocketChannel channel) {
    try (channel) {
      MemberTasks.scheduleClose(channel, TIMEOUT);
      channel.configureBlocking(true);
      byte[] clusterId = credentials.getClusterId();
      if (Arrays.equals(
          channel.socket().getInputStream().readNBytes(clusterId.length), clusterId)) {
        credentials.getKeyRing().offerList(receiveList(channel.socket()));
        writeList(channel.socket(), credentials.getMembers());
      }
    } catch (IOException _) {
      // The client repeats the exchange.
    } finally {
      permits.release();
    }
  }

  private static void writeList(Socket socket, MemberList list) throws IOException {
    byte[] bytes = list.getEncoding();
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Integer.BYTES + bytes.length)
                .putInt(bytes.length)
                .put(bytes)
                .array());
  }

  private static MemberList receiveList(Socket socket) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    int length = input.readInt();
    if (length < 0 || length > MemberCodec.MAX_BYTES) {
      throw new ProtocolException(
          "member list length " + length + " exceeds " + MemberCodec.MAX_BYTES);
    }
    try {
      return length == 0 ? MemberList.EMPTY : MemberCodec.decodeList(input.readNBytes(length));
    } catch (NovaraException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }
}
