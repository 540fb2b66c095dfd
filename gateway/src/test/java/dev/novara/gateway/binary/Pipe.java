package dev.novara.gateway.binary;

import dev.novara.client.remote.ByteStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.function.IntUnaryOperator;

/** One end of a connection in memory. */
final class Pipe implements ByteStream {
  private static final int CAPACITY = 64 << 10;

  private final ByteBuffer input = ByteBuffer.allocate(CAPACITY);
  private final IntUnaryOperator readLimiter;
  private Pipe peer = this;

  /** The connection breaks when the peer starts a write with a message of this template. */
  int breakingTemplateId = -1;

  private boolean isClosed;

  /** {@code readLimiter} turns the count of available bytes into that of one read. */
  Pipe(IntUnaryOperator readLimiter) {
    this.readLimiter = readLimiter;
  }

  Pipe createPeer() {
    peer = new Pipe(readLimiter);
    peer.peer = this;
    return peer;
  }

  @Override
  public int read(ByteBuffer destination) throws IOException {
    if (isClosed || (peer.isClosed && input.position() == 0)) {
      throw new EOFException("closed");
    }
    int count = readLimiter.applyAsInt(Math.min(input.position(), MIN_READ_BYTES));
    if (count > 0) {
      destination.put(input.slice(0, count));
      input.flip().position(count).compact();
    }
    return count;
  }

  @Override
  public boolean write(ByteBuffer source) throws IOException {
    isClosed |=
        peer.breakingTemplateId >= 0
            && source.hasRemaining()
            && source.get(source.position() + Short.BYTES) == peer.breakingTemplateId;
    if (isClosed || peer.isClosed) {
      throw new IOException("broken pipe");
    }
    int count = Math.min(source.remaining(), peer.input.remaining());
    peer.input.put(source.slice(source.position(), count));
    return !source.position(source.position() + count).hasRemaining();
  }

  @Override
  public SelectionKey register(Selector selector, Object attachment) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
