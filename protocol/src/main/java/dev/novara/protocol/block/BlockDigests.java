package dev.novara.protocol.block;

import static dev.novara.protocol.block.BlockHeader.HASH_OFFSET;
import static dev.novara.protocol.block.BlockHeader.LENGTH_OFFSET;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;

/** Computes a block's checksum and hashes from any kind of buffer, without allocating. */
final class BlockDigests {
  // The JDK's intrinsics need an array. A chunk of this size stays in the L1 cache.
  private static final int CHUNK_BYTES = 4096;

  private final byte[] chunk = new byte[CHUNK_BYTES];
  private final CRC32C crc = new CRC32C();
  private final MessageDigest sha256;

  BlockDigests() {
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  int computeChecksum(DirectBuffer buffer, int offset, int blockLength) {
    crc.reset();
    for (int position = LENGTH_OFFSET; position < blockLength; position += CHUNK_BYTES) {
      int length = Math.min(CHUNK_BYTES, blockLength - position);
      buffer.getBytes(offset + position, chunk, 0, length);
      crc.update(chunk, 0, length);
    }
    return (int) crc.getValue();
  }

  void computePayloadHash(DirectBuffer buffer, int offset, int blockLength, byte[] hash) {
    computeHash(buffer, offset + BlockHeader.BYTES, offset + blockLength, hash);
  }

  void computeHeaderHash(DirectBuffer buffer, int offset, byte[] hash) {
    computeHash(buffer, offset + LENGTH_OFFSET, offset + HASH_OFFSET, hash);
  }

  /**
   * Computes SHA-256 of {@code saltKey} and the header's fields up to the previous block's hash.
   */
  void computeSalt(byte[] saltKey, DirectBuffer buffer, int offset, byte[] hash) {
    sha256.update(saltKey);
    computeHash(
        buffer,
        offset + BlockHeader.VERSION_OFFSET,
        offset + BlockHeader.PAYLOAD_HASH_OFFSET,
        hash);
  }

  private void computeHash(DirectBuffer buffer, int start, int end, byte[] hash) {
    for (int position = start; position < end; position += CHUNK_BYTES) {
      int length = Math.min(CHUNK_BYTES, end - position);
      buffer.getBytes(position, chunk, 0, length);
      sha256.update(chunk, 0, length);
    }
    try {
      sha256.digest(hash, 0, BlockHash.BYTES);
    } catch (DigestException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
