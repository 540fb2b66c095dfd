package dev.novara.client.remote;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;

/** The bytes of one connection. One thread reads and writes, and any thread may close it. */
public interface ByteStream extends Closeable {
  /** The space that {@link #read} needs in its destination. */
  int MIN_READ_BYTES = 20 << 10;

  /**
   * Appends what has arrived to {@code destination}, and returns the byte count.
   *
   * @throws java.io.EOFException if the peer has closed the connection
   */
  int read(ByteBuffer destination) throws IOException;

  /** Writes from {@code source}, and returns whether the socket has taken all output. */
  boolean write(ByteBuffer source) throws IOException;

  SelectionKey register(Selector selector, Object attachment) throws IOException;
}
