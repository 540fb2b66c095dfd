package dev.novara.protocol.net;

import static dev.novara.protocol.net.FrameWriter.OVERHEAD_BYTES;
import static dev.novara.protocol.net.FrameWriter.PREFIX_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Splits a byte stream into frames, and decrypts and authenticates each in the receive buffer. */
final class FrameReader {
  private final int maxFrameBytes;
  private final ByteBuffer bytes;
  private final UnsafeBuffer buffer;
  private final Sha256 sha256 = new Sha256();
  private final byte[] digest = new byte[Sha256.BYTES];
  private final byte[] ciphertext = new byte[FrameCipher.CHUNK_BYTES];
  private int start;
  private int end;
  private int frameLength;
  private boolean hasNotice;

  FrameReader(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
    bytes = ByteBuffer.allocateDirect(OVERHEAD_BYTES + maxFrameBytes);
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

  int getUnreadBytes() {
    return end - start;
  }

  /** Moves to the next complete frame, and returns false if there is none. */
  boolean nextFrame(FrameCipher cipher) throws ProtocolException {
    while (end - start >= OVERHEAD_BYTES
        && buffer.getInt(start, LITTLE_ENDIAN) == FrameWriter.NOTICE_LENGTH) {
      verifyTag(cipher.computeNextTag(FrameWriter.NOTICE_DIGEST), start + PREFIX_BYTES);
      hasNotice = true;
      start += OVERHEAD_BYTES;
    }
    if (end - start < PREFIX_BYTES) {
      return false;
    }
    int length = buffer.getInt(start, LITTLE_ENDIAN);
    if (length == FrameWriter.NOTICE_LENGTH) {
      return false;
    }
    if (length < 0 || length > maxFrameBytes) {
      throw new ProtocolException(
          "frame length " + Integer.toUnsignedLong(length) + " exceeds " + maxFrameBytes);
    }
    if (end - start < OVERHEAD_BYTES + length) {
      return false;
    }
    decryptPayload(cipher, start + PREFIX_BYTES, length);
    frameLength = length;
    start += OVERHEAD_BYTES + length;
    return true;
  }

  /** Returns whether a notice has arrived since the last call. */
  boolean pollNotice() {
    boolean result = hasNotice;
    hasNotice = false;
    return result;
  }

  DirectBuffer getBuffer() {
    return buffer;
  }

  int getFrameOffset() {
    return start - FrameCipher.TAG_BYTES - frameLength;
  }

  int getFrameLength() {
    return frameLength;
  }

  void clear() {
    start = 0;
    end = 0;
    hasNotice = false;
  }

  private void decryptPayload(FrameCipher cipher, int offset, int length) throws ProtocolException {
    for (int position = 0; position < length; position += FrameCipher.CHUNK_BYTES) {
      int chunkLength = Math.min(FrameCipher.CHUNK_BYTES, length - position);
      buffer.getBytes(offset + position, ciphertext, 0, chunkLength);
      byte[] plaintext = cipher.transformChunk(ciphertext, 0, chunkLength);
      sha256.update(plaintext, chunkLength);
      buffer.putBytes(offset + position, plaintext, 0, chunkLength);
    }
    sha256.writeDigest(digest, 0);
    verifyTag(cipher.computeNextTag(digest), offset + length);
  }

  private void verifyTag(byte[] expectedTag, int offset) throws ProtocolException {
    // The comparison takes the same time wherever the tags differ.
    int difference = 0;
    for (int index = 0; index < FrameCipher.TAG_BYTES; index++) {
      difference |= expectedTag[index] ^ buffer.getByte(offset + index);
    }
    if (difference != 0) {
      throw new ProtocolException("a frame failed authentication: it was changed in transit");
    }
  }
}
