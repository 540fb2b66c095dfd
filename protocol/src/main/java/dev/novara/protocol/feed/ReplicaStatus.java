package dev.novara.protocol.feed;

/**
 * The state and positions of one replica.
 *
 * @param hasSequencer whether it follows a live sequencer
 * @param isHalted whether its applied steps end in a halt
 * @param firstBlockIndex the oldest block that was not pruned
 * @param snapshotBlockIndex the last block of its newest snapshot, or 0
 * @param areKeysUnconfirmed whether it refuses the participants' keys after a restore; it is sent
 *     only together with {@code hasSequencer}
 */
public record ReplicaStatus(
    ReplicaState state,
    boolean hasSequencer,
    boolean isHalted,
    int promisedEpoch,
    long flushedStep,
    long finalStep,
    long appliedStep,
    long firstBlockIndex,
    long finalBlockIndex,
    long snapshotStep,
    long snapshotBlockIndex,
    boolean areKeysUnconfirmed) {
  private static final int BYTES = 64;
  private static final int SEQUENCER_OFFSET = 2;

  /** Release 0.6.0 reads the byte of {@code hasSequencer} as zero or not zero. */
  private static final int KEYS_UNCONFIRMED_BIT = 2;

  /** Creates the status of a replica whose keys are confirmed. */
  public ReplicaStatus(
      ReplicaState state,
      boolean hasSequencer,
      boolean isHalted,
      int promisedEpoch,
      long flushedStep,
      long finalStep,
      long appliedStep,
      long firstBlockIndex,
      long finalBlockIndex,
      long snapshotStep,
      long snapshotBlockIndex) {
    this(
        state,
        hasSequencer,
        isHalted,
        promisedEpoch,
        flushedStep,
        finalStep,
        appliedStep,
        firstBlockIndex,
        finalBlockIndex,
        snapshotStep,
        snapshotBlockIndex,
        false);
  }

  public static ReplicaStatus decode(byte[] bytes) {
    return FeedMessages.decodeFully(
        "replica status",
        bytes,
        buffer ->
            new ReplicaStatus(
                FeedMessages.decodeEnum(ReplicaState.class, buffer.getShort()),
                buffer.get() != 0,
                buffer.get() != 0,
                buffer.getInt(),
                buffer.getLong(),
                buffer.getLong(),
                buffer.getLong(),
                buffer.getLong(),
                buffer.getLong(),
                buffer.getLong(),
                buffer.getLong(),
                (bytes[SEQUENCER_OFFSET] & KEYS_UNCONFIRMED_BIT) != 0));
  }

  public byte[] encode() {
    byte[] bytes = new byte[BYTES];
    FeedMessages.wrapBytes(bytes)
        .putShort((short) FeedMessages.encodeEnum(state))
        .put((byte) (hasSequencer ? 1 | (areKeysUnconfirmed ? KEYS_UNCONFIRMED_BIT : 0) : 0))
        .put((byte) (isHalted ? 1 : 0))
        .putInt(promisedEpoch)
        .putLong(flushedStep)
        .putLong(finalStep)
        .putLong(appliedStep)
        .putLong(firstBlockIndex)
        .putLong(finalBlockIndex)
        .putLong(snapshotStep)
        .putLong(snapshotBlockIndex);
    return bytes;
  }
}
