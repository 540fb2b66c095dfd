package dev.novara.gateway.upgrade;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Reads a file in which an earlier release kept the count of its store's commits. It was not
 * flushed, so a power loss can have left a lower count. Its words are little-endian.
 *
 * <pre>
 *  0  format version     8  id of the store     16  its commit count
 * </pre>
 */
final class CommitMarker {
  private static final long FORMAT_VERSION = 3;
  private static final int FILE_BYTES = 3 * Long.BYTES;

  private CommitMarker() {}

  /** Returns 0 unless {@code file} is about the store {@code storeId}. */
  static long readCommitCount(Path file, long storeId) throws IOException {
    if (file.toFile().length() != FILE_BYTES) {
      return 0;
    }
    ByteBuffer words = ByteBuffer.wrap(Files.readAllBytes(file)).order(LITTLE_ENDIAN);
    return words.getLong() == FORMAT_VERSION && words.getLong() == storeId ? words.getLong() : 0;
  }
}
