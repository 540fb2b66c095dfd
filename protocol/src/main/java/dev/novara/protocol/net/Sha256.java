package dev.novara.protocol.net;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The JDK's SHA-256 without checked exceptions or allocation. */
final class Sha256 {
  static final int BYTES = 32;

  private final MessageDigest digest;

  Sha256() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  void update(byte[] input, int length) {
    digest.update(input, 0, length);
  }

  /** Ends the message, and starts the next one. */
  void writeDigest(byte[] output, int offset) {
    try {
      digest.digest(output, offset, BYTES);
    } catch (DigestException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
