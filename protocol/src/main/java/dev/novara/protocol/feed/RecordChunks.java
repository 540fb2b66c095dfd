package dev.novara.protocol.feed;

import dev.novara.protocol.block.GatewayRecords;

/**
 * The feed records that carry a gateway record, 40 bytes in each. They precede their step's record,
 * and only {@link FeedFilter#GATEWAY} passes them.
 *
 * <pre>
 * word 0    step
 * word 1    bits 0-15 firm, 16-31 length of the gateway record, 32-39 {@link #KIND}, 40-63 index
 *           among the step's chunks
 * word 2-6  bytes of the gateway record, padded with zeros
 * word 7    time
 * </pre>
 */
public final class RecordChunks {
  public static final int KIND = 4;
  public static final int DATA_OFFSET = 2 * Long.BYTES;
  public static final int DATA_BYTES = 5 * Long.BYTES;

  /** Exceeds the index of every chunk. */
  private static final int GATEWAY_STEP_INDEX = GatewayRecords.MAX_SECTION_BYTES;

  private RecordChunks() {}

  public static long packHeader(int firm, int recordBytes, int chunkIndex) {
    return (long) chunkIndex << 40 | (long) KIND << 32 | (long) recordBytes << 16 | firm;
  }

  public static int unpackRecordBytes(long header) {
    return (int) header >>> 16;
  }

  /** Returns the index that a step's own record has in the positions of {@code filter}. */
  public static int getStepIndex(FeedFilter filter) {
    return filter == FeedFilter.GATEWAY ? GATEWAY_STEP_INDEX : 0;
  }

  /**
   * Returns the index of any feed record in a subscription's position, or -1 for a chunk if {@code
   * stepIndex} is 0.
   *
   * @param stepIndex the result of {@link #getStepIndex}
   */
  public static long getPositionIndex(long header, long detail, int stepIndex) {
    if (FeedRecord.unpackKind(header) == KIND) {
      return stepIndex == 0 ? -1 : header >>> 40;
    }
    return stepIndex + FeedRecord.unpackRecordIndex(header, detail);
  }
}
