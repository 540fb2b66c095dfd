package dev.novara.client.remote;

import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_TASK;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING;

import java.io.EOFException;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.agrona.CloseHelper;

/** TLS on a socket. It blocks exactly if the socket does. */
public final class TlsStream implements ByteStream {
  /** Limits the key updates and session tickets in one read. */
  private static final int MAX_EMPTY_RECORD_COUNT = 16;

  private final SocketChannel socket;
  private final SSLEngine engine;
  private final ByteBuffer noBytes = ByteBuffer.allocate(0);

  /** Holds the unread records before its position. */
  private final ByteBuffer input;

  /** Holds the unwritten records between its position and its limit. */
  private final ByteBuffer output;

  /** The count of key updates whose answers wait in the engine, because the socket is full. */
  private int pendingUpdateCount;

  private TlsStream(SocketChannel socket, SSLEngine engine) {
    this.socket = socket;
    this.engine = engine;
    input = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    output = ByteBuffer.allocate(input.capacity()).flip();
  }

  /** Runs the handshake of TLS 1.3 on {@code socket}, which must block. */
  public static TlsStream runHandshake(SocketChannel socket, SSLEngine engine) throws IOException {
    return runHandshake(socket, engine, "TLSv1.3");
  }

  /** Runs the handshake of one of {@code protocols} on {@code socket}, which must block. */
  public static TlsStream runHandshake(SocketChannel socket, SSLEngine engine, String... protocols)
      throws IOException {
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    engine.setEnabledProtocols(protocols);
    engine.beginHandshake();
    var stream = new TlsStream(socket, engine);
    try {
      while (stream.advanceHandshake()) {
        if (!stream.unwrapRecord(stream.noBytes)) {
          stream.readSocket();
        }
      }
    } catch (SSLException exception) {
      // The alert tells the peer the cause.
      CloseHelper.quietClose(stream::shutDownOutput);
      throw exception;
    }
    return stream;
  }

  /** Leaves no complete record behind, so that a selector reports all further input. */
  @Override
  public int read(ByteBuffer destination) throws IOException {
    int startPosition = destination.position();
    unwrapRecords(destination);
    if (destination.position() == startPosition && readSocket() > 0) {
      unwrapRecords(destination);
    }
    return destination.position() - startPosition;
  }

  @Override
  public boolean write(ByteBuffer source) throws IOException {
    while (flushOutput()) {
      if (!source.hasRemaining()) {
        return true;
      }
      wrapRecord(source);
    }
    return false;
  }

  /** Sends the last alert, and ends the output. Returns false if it must be called again. */
  public boolean shutDownOutput() throws IOException {
    engine.closeOutbound();
    while (flushOutput()) {
      int byteCount =
          engine.isOutboundDone() ? 0 : engine.wrap(noBytes, output.clear()).bytesProduced();
      output.position(0).limit(byteCount);
      if (byteCount == 0) {
        socket.shutdownOutput();
        return true;
      }
    }
    return false;
  }

  @Override
  public SelectionKey register(Selector selector, Object attachment) throws IOException {
    return socket.register(selector, SelectionKey.OP_READ, attachment);
  }

  /** Sends no alert: the protocol gives a truncated stream no meaning. */
  @Override
  public void close() throws IOException {
    socket.close();
  }

  /** The thread serves other connections too, so the peer must not cause much computation. */
  private void unwrapRecords(ByteBuffer destination) throws IOException {
    int emptyRecordCount = 0;
    for (int position = destination.position();
        input.position() > 0 && unwrapRecord(destination);
        position = destination.position()) {
      if (destination.position() == position) {
        if (++emptyRecordCount > MAX_EMPTY_RECORD_COUNT) {
          throw new SSLException(
              "over " + MAX_EMPTY_RECORD_COUNT + " TLS records of one read have no data");
        }
        if (engine.getHandshakeStatus() == NEED_WRAP
            && ++pendingUpdateCount > MAX_EMPTY_RECORD_COUNT) {
          throw new SSLException(
              "the peer requests over "
                  + MAX_EMPTY_RECORD_COUNT
                  + " key updates, but does not read");
        }
        if (engine.getHandshakeStatus() != NOT_HANDSHAKING
            && engine.getSession().getProtocol().equals("TLSv1.2")) {
          throw new SSLException("TLS renegotiation is not supported");
        }
      }
      // A key update needs an answer.
      advanceHandshake();
    }
  }

  /** Does all that needs no input, and returns whether the handshake continues. */
  private boolean advanceHandshake() throws IOException {
    while (true) {
      var status = engine.getHandshakeStatus();
      if (status == NEED_TASK) {
        engine.getDelegatedTask().run();
      } else if (status != NEED_WRAP) {
        return status != NOT_HANDSHAKING;
      } else if (flushOutput()) {
        wrapRecord(noBytes);
        flushOutput();
      } else {
        // The engine sends the answer to a key update before the next data (RFC 8446, 4.6.3).
        return true;
      }
    }
  }

  /** Returns false if the record is incomplete. */
  private boolean unwrapRecord(ByteBuffer destination) throws IOException {
    SSLEngineResult result = engine.unwrap(input.flip(), destination);
    if (input.position() == 0) {
      input.position(input.limit()).limit(input.capacity());
    } else {
      input.compact();
    }
    return switch (result.getStatus()) {
      case OK -> true;
      // The engine checks the space from a record's header, before it has the rest. Every
      // complete record fits, because the destination has space for all of the input.
      case BUFFER_UNDERFLOW, BUFFER_OVERFLOW -> false;
      case CLOSED -> throw new EOFException("the peer closed the connection");
    };
  }

  private void wrapRecord(ByteBuffer source) throws IOException {
    SSLEngineResult result = engine.wrap(source, output.clear());
    output.flip();
    if (engine.getHandshakeStatus() != NEED_WRAP) {
      pendingUpdateCount = 0;
    }
    if (result.getStatus() != SSLEngineResult.Status.OK
        || (source.hasRemaining() && result.bytesProduced() == 0)) {
      throw new SSLException("cannot encrypt a TLS record: " + result.getStatus());
    }
  }

  private int readSocket() throws IOException {
    if (!input.hasRemaining()) {
      throw new SSLException("a TLS record exceeds " + input.capacity() + " bytes");
    }
    int byteCount = socket.read(input);
    if (byteCount < 0) {
      throw new EOFException("the peer closed the connection");
    }
    return byteCount;
  }

  private boolean flushOutput() throws IOException {
    if (output.hasRemaining()) {
      socket.write(output);
    }
    return !output.hasRemaining();
  }
}
