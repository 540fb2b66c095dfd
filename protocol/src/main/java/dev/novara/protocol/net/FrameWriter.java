package dev.novara.protocol.net;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A bounded circular queue of outgoing frames: a u32 length, the encrypted payload and a tag. */
final class FrameWriter {
  static final int PREFIX_BYTES = Integer.BYTES;
  static final int OVERHEAD_BYTES = PREFIX_BYTES + FrameCipher.TAG_BYTES;

  /** The length of a notice, which says that the sender's member list has changed. */
  static final int NOTICE_LENGTH = -1;

  /** A notice has no payload, and its tag covers these zeros in place of a hash. */
  static final byte[] NOTICE_DIGEST = new byte[Sha256.BYTES];

  private final ByteBuffer bytes;
  private final UnsafeBuffer buffer;
  private final byte[] prefixBytes = new byte[PREFIX_BYTES];
  private final UnsafeBuffer prefix = new UnsafeBuffer(prefixBytes);
  private final OutgoingPayload payload;
  private final int capacity;
  private int head;
  private int queuedBytes;

  FrameWriter(int capacity, OutgoingPayload payload) {
    this.payload = payload;
    this.capacity = capacity;
    bytes = ByteBuffer.allocateDirect(capacity);
    buffer = new UnsafeBuffer(bytes);
  }

  int getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns false if the frame does not fit. */
  boolean offer(FrameCipher cipher, DirectBuffer source, int offset, int length) {
    source.boundsCheck(offset, length);
    if (OVERHEAD_BYTES + length > capacity - queuedBytes) {
      return false;
    }
    prefix.putInt(0, length, LITTLE_ENDIAN);
    appendBytes(prefixBytes, PREFIX_BYTES);
    payload.copyFrom(source, offset, length);
    for (int position = 0; position < length; position += FrameCipher.CHUNK_BYTES) {
      int chunkLength = Math.min(FrameCipher.CHUNK_BYTES, length - position);
      appendBytes(cipher.transformChunk(payload.getBytes(), position, chunkLength), chunkLength);
    }
    appendBytes(cipher.computeNextTag(payload.getDigest()), FrameCipher.TAG_BYTES);
    return true;
  }

  /** Returns false if the notice does not fit. */
  boolean offerNotice(FrameCipher cipher) {
    if (OVERHEAD_BYTES > capacity - queuedBytes) {
      return false;
    }
    prefix.putInt(0, NOTICE_LENGTH, LITTLE_ENDIAN);
    appendBytes(prefixBytes, PREFIX_BYTES);
    appendBytes(cipher.computeNextTag(NOTICE_DIGEST), FrameCipher.TAG_BYTES);
    return true;
  }

  /** Writes as much as {@code channel} accepts, and returns true if the queue is then empty. */
  boolean writeTo(WritableByteChannel channel) throws IOException {
    while (queuedBytes > 0) {
      int length = Math.min(queuedBytes, capacity - head);
      int writtenBytes = channel.write(bytes.limit(head + length).position(head));
      head = (head + writtenBytes) % capacity;
      queuedBytes -= writtenBytes;
      if (writtenBytes < length) {
        return false;
      }
    }
    // Restarting at offset 0 keeps the bytes in use in the cache.
    clear();
    return true;
  }

  void clear() {
    head = 0;
    queuedBytes = 0;
  }

  private void appendBytes(byte[] source, int length) {
    int tail = (head + queuedBytes) % capacity;
    int firstLength = Math.min(length, capacity - tail);
    buffer.putBytes(tail, source, 0, firstLength);
    if (firstLength < length) {
      buffer.putBytes(0, source, firstLength, length - firstLength);
    }
    queuedBytes += length;
  }
}
