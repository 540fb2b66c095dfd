package dev.novara.protocol.net;

import static dev.novara.protocol.net.FrameWriter.PREFIX_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Splits a byte stream into frames, which stay in the receive buffer. */
final class FrameReader {
  private final int maxFrameBytes;
  private final ByteBuffer bytes;
  private final UnsafeBuffer buffer;
  private int start;
  private int end;
  private int frameLength;

  FrameReader(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
    bytes = ByteBuffer.allocateDirect(PREFIX_BYTES + maxFrameBytes);
    buffer = new UnsafeBuffer(bytes);
  }

  /**
   * Reads once, and returns false at the end of the stream. {@link #nextFrame} must have returned
   * false since the last call.
   */
  boolean readFrom(ReadableByteChannel channel) throws IOException {
    if (start > 0) {
      // Each byte moves at most once: a partial frame then stays at offset 0 until it is complete.
      buffer.putBytes(0, buffer, start, end - start);
      end -= start;
      start = 0;
    }
    int byteCount = channel.read(bytes.clear().position(end));
    end = bytes.position();
    return byteCount >= 0;
  }

  /** Moves to the next complete frame, and returns false if there is none. */
  boolean nextFrame() throws ProtocolException {
    if (end - start < PREFIX_BYTES) {
      return false;
    }
    int length = buffer.getInt(start, LITTLE_ENDIAN);
    if (length < 0 || length > maxFrameBytes) {
      throw new ProtocolException(
          "frame length " + Integer.toUnsignedLong(length) + " exceeds " + maxFrameBytes);
    }
    if (end - start < PREFIX_BYTES + length) {
      return false;
    }
    frameLength = length;
    start += PREFIX_BYTES + length;
    return true;
  }

  DirectBuffer getBuffer() {
    return buffer;
  }

  int getFrameOffset() {
    return start - frameLength;
  }

  int getFrameLength() {
    return frameLength;
  }

  void clear() {
    start = 0;
    end = 0;
  }
}
