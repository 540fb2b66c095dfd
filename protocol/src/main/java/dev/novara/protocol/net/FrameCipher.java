package dev.novara.protocol.net;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encrypts and authenticates the frames of one direction of a connection, without allocating. As in
 * SSH (RFC 4253 and RFC 4344), the payloads form one AES-CTR stream, and a frame's tag is an HMAC
 * of its sequence number and plaintext. The plaintext enters the HMAC as its SHA-256 digest, which
 * a sender computes once for all recipients. See journal/transport.md.
 */
final class FrameCipher {
  static final int TAG_BYTES = 16;

  /** The JDK's intrinsics need arrays. Two of this size stay in the L1 cache. */
  static final int CHUNK_BYTES = 4096;

  private static final int AES_BLOCK_BYTES = 16;
  private static final int HMAC_BLOCK_BYTES = 64;
  private static final int DIGEST_OFFSET = HMAC_BLOCK_BYTES + Long.BYTES;

  private final Cipher cipher;
  private final Sha256 sha256 = new Sha256();
  private final byte[] innerInput;
  private final byte[] outerInput;
  private final UnsafeBuffer innerBuffer;
  private final byte[] tag = new byte[Sha256.BYTES];
  private final byte[] chunk = new byte[CHUNK_BYTES];
  private long sequenceNumber;

  /** Both keys have 32 bytes, and must serve no other direction or connection. */
  FrameCipher(byte[] encryptionKey, byte[] authenticationKey) {
    try {
      cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(encryptionKey, "AES"),
          new IvParameterSpec(new byte[AES_BLOCK_BYTES]));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(exception);
    }
    innerInput = padKey(authenticationKey, 0x36, DIGEST_OFFSET + Sha256.BYTES);
    outerInput = padKey(authenticationKey, 0x5C, HMAC_BLOCK_BYTES + Sha256.BYTES);
    innerBuffer = new UnsafeBuffer(innerInput);
  }

  /**
   * Encrypts or decrypts the stream's next bytes, at most {@link #CHUNK_BYTES}. The result starts
   * at index 0 of the returned array, and is valid until the next call.
   */
  byte[] transformChunk(byte[] input, int offset, int length) {
    try {
      cipher.update(input, offset, length, chunk, 0);
      return chunk;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /**
   * Returns an array that starts with the next frame's tag, and is valid until the next call. This
   * is the HMAC of RFC 2104, because {@code javax.crypto.Mac} allocates for each result.
   */
  byte[] computeNextTag(byte[] payloadDigest) {
    innerBuffer.putLong(HMAC_BLOCK_BYTES, sequenceNumber++, LITTLE_ENDIAN);
    innerBuffer.putBytes(DIGEST_OFFSET, payloadDigest);
    sha256.update(innerInput, innerInput.length);
    sha256.writeDigest(outerInput, HMAC_BLOCK_BYTES);
    sha256.update(outerInput, outerInput.length);
    sha256.writeDigest(tag, 0);
    return tag;
  }

  private static byte[] padKey(byte[] key, int padByte, int length) {
    byte[] padded = Arrays.copyOf(key, length);
    for (int index = 0; index < HMAC_BLOCK_BYTES; index++) {
      padded[index] ^= (byte) padByte;
    }
    return padded;
  }
}
