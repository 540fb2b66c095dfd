package dev.novara.protocol.net;

import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * The plaintext of the frame that is being queued, and its digest. The connections of a network
 * share one instance, so that a sequencer hashes the same frame for five replicas only once.
 */
final class OutgoingPayload {
  private final Sha256 sha256 = new Sha256();
  private final byte[] digest = new byte[Sha256.BYTES];
  private byte[] bytes;
  private byte[] previousBytes;
  private int previousLength = -1;

  OutgoingPayload(int maxLength) {
    bytes = new byte[maxLength];
    previousBytes = new byte[maxLength];
  }

  void copyFrom(DirectBuffer source, int offset, int length) {
    byte[] target = previousBytes;
    previousBytes = bytes;
    bytes = target;
    source.getBytes(offset, bytes, 0, length);
    if (length != previousLength || !Arrays.equals(bytes, 0, length, previousBytes, 0, length)) {
      sha256.update(bytes, length);
      sha256.writeDigest(digest, 0);
    }
    previousLength = length;
  }

  byte[] getBytes() {
    return bytes;
  }

  byte[] getDigest() {
    return digest;
  }
}
