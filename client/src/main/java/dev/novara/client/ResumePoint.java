package dev.novara.client;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.NovaraException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A step to resume from, with the history that leads to it. A firm stores it with its own data.
 * Unlike a bare step number, it lets the next client notice a venue that was restored from a backup
 * or formatted again. It is immutable.
 */
public final class ResumePoint {
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

  /** The id of the cluster, or 0 if it is unknown. */
  final long clusterId;

  /** A result of {@link KnownHistory#encode}, or empty if the history is unknown. */
  final byte[] history;

  private final long step;

  ResumePoint(long step, long clusterId, byte[] history) {
    if (step < 1) {
      throw new NovaraException("the resume step must be 1 or more, but is " + step);
    }
    this.step = step;
    this.clusterId = clusterId;
    this.history = history;
  }

  /** Returns the point of a bare step number. */
  public static ResumePoint ofStep(long step) {
    return new ResumePoint(step, 0, new byte[0]);
  }

  /** Decodes a result of {@link #encode}. */
  public static ResumePoint decode(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length >= HEADER_BYTES && buffer.get() == FORMAT_VERSION) {
      long step = buffer.getLong();
      long clusterId = buffer.getLong();
      if (!buffer.hasRemaining() || KnownHistory.isEncoding(buffer)) {
        return new ResumePoint(
            step, clusterId, Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
      }
    }
    throw new MalformedDataException(
        "the %d bytes are not a resume point of format version %d"
            .formatted(bytes.length, FORMAT_VERSION));
  }

  /** Returns 33 bytes and 16 for each epoch, and at most 66 KB. */
  public byte[] encode() {
    return ByteBuffer.allocate(HEADER_BYTES + history.length)
        .put(FORMAT_VERSION)
        .putLong(step)
        .putLong(clusterId)
        .put(history)
        .array();
  }

  /** Returns the first step that a client delivers from this point. */
  public long getStep() {
    return step;
  }

  /** Returns the point of {@code otherStep} in the same history. */
  public ResumePoint withStep(long otherStep) {
    return new ResumePoint(otherStep, clusterId, history);
  }
}
