package dev.novara.protocol.ingress;

import static dev.novara.protocol.ingress.IngressMessages.HEADER_BYTES;
import static dev.novara.protocol.ingress.IngressMessages.MAX_FRAME_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.net.Network.Connection;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the {@link IngressMessages} of one connection into frames. If the connection's queue is
 * full it closes the connection, so that the peer receives a prefix of the messages.
 */
public final class LinkWriter {
  private static final int LENGTH_OFFSET = Integer.BYTES;

  private final UnsafeBuffer frame = new UnsafeBuffer(new byte[MAX_FRAME_BYTES]);
  private @Nullable Connection connection;
  private int frameBytes;

  // The header of the frame's last message. The type and firm are 0 in an empty frame.
  private int headerOffset;
  private int typeAndFirm;
  private long lastKey;

  /** Discards the collected messages. Without a connection, all messages are discarded. */
  public void setConnection(@Nullable Connection newConnection) {
    connection = null;
    flush();
    connection = newConnection;
  }

  /** Starts a message. The caller must then put exactly {@code bodyBytes}. */
  public LinkWriter beginMessage(int type, int firm, long key, int bodyBytes) {
    if (frameBytes + HEADER_BYTES + bodyBytes > MAX_FRAME_BYTES) {
      flush();
    }
    headerOffset = frameBytes;
    typeAndFirm = firm << 16 | type;
    lastKey = key;
    return putWord((long) bodyBytes << Integer.SIZE | typeAndFirm).putWord(key);
  }

  /** As {@link #beginMessage}, but extends the last message if it has the same header. */
  public LinkWriter beginRecords(int type, int firm, long key, int recordBytes) {
    if (typeAndFirm != (firm << 16 | type)
        || lastKey != key
        || frameBytes + recordBytes > MAX_FRAME_BYTES) {
      return beginMessage(type, firm, key, recordBytes);
    }
    frame.putInt(
        headerOffset + LENGTH_OFFSET,
        frameBytes + recordBytes - headerOffset - HEADER_BYTES,
        LITTLE_ENDIAN);
    return this;
  }

  public LinkWriter putWord(long word) {
    frame.putLong(frameBytes, word, LITTLE_ENDIAN);
    frameBytes += Long.BYTES;
    return this;
  }

  public void putBytes(DirectBuffer source, int offset, int length) {
    frame.putBytes(frameBytes, source, offset, length);
    frameBytes += length;
  }

  /** Queues the collected messages as one frame, which the network's next poll writes. */
  public void flush() {
    if (frameBytes > 0 && connection != null && !connection.send(frame, 0, frameBytes)) {
      connection.close();
      connection = null;
    }
    frameBytes = 0;
    typeAndFirm = 0;
  }
}
