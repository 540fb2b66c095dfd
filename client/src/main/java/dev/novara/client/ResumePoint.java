package dev.novara.client;

import dev.novara.client.recovery.KnownHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A step to resume from, with the history that leads to it. A firm stores it with its own data.
 * Unlike a bare step number, it tells the next client whether a restore came before or after it,
 * and whether the venue was formatted again. It is immutable.
 */
public final class ResumePoint {
  /**
   * @hidden
   */
  public static final long UNKNOWN_INCARNATION = -1;

  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

  /**
   * The id of the cluster, or 0 if it is unknown.
   *
   * @hidden
   */
  public final long clusterId;

  /**
   * A result of {@link KnownHistory#encode}, or empty if the history is unknown.
   *
   * @hidden
   */
  public final byte[] history;

  /**
   * Without a history, the incarnation in which the firm saw the earlier steps, if it is known.
   *
   * @hidden
   */
  public final long incarnation;

  private final long step;

  /**
   * @hidden
   */
  public ResumePoint(long step, long clusterId, byte[] history) {
    this(step, clusterId, history, UNKNOWN_INCARNATION);
  }

  /**
   * @hidden
   */
  public ResumePoint(long step, long clusterId, long incarnation) {
    this(step, clusterId, new byte[0], incarnation);
    Ranges.checkMinimum("the incarnation", incarnation, 0);
  }

  private ResumePoint(long step, long clusterId, byte[] history, long incarnation) {
    if (step < 1) {
      throw new NovaraException("the resume step must be 1 or more, but is " + step);
    }
    this.step = step;
    this.clusterId = clusterId;
    this.history = history;
    this.incarnation = incarnation;
  }

  /** Returns the point of a bare step number. */
  public static ResumePoint ofStep(long step) {
    return new ResumePoint(step, 0, new byte[0]);
  }

  /** Returns the point of a step whose predecessor is of {@link LaneClient#getIncarnation}. */
  public static ResumePoint ofStep(long step, long incarnation) {
    return new ResumePoint(step, 0, incarnation);
  }

  /** Decodes a result of {@link #encode}. */
  public static ResumePoint decode(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length >= HEADER_BYTES && buffer.get() == FORMAT_VERSION) {
      long step = buffer.getLong();
      long clusterId = buffer.getLong();
      if (buffer.remaining() == Long.BYTES) {
        return new ResumePoint(step, clusterId, buffer.getLong());
      }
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
    byte[] body =
        incarnation == UNKNOWN_INCARNATION
            ? history
            : ByteBuffer.allocate(Long.BYTES).putLong(incarnation).array();
    return ByteBuffer.allocate(HEADER_BYTES + body.length)
        .put(FORMAT_VERSION)
        .putLong(step)
        .putLong(clusterId)
        .put(body)
        .array();
  }

  /** Returns the first step that a client delivers from this point. */
  public long getStep() {
    return step;
  }

  /** Returns the point of {@code otherStep} in the same history. */
  public ResumePoint withStep(long otherStep) {
    return new ResumePoint(otherStep, clusterId, history, incarnation);
  }
}
