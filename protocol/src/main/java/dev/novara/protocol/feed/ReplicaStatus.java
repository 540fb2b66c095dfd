package dev.novara.protocol.feed;

/**
 * The state and positions of one replica.
 *
 * @param hasSequencer whether it follows a live sequencer
 * @param isHalted whether its applied steps end in a halt
 * @param firstBlockIndex the oldest block that was not pruned
 * @param snapshotBlockIndex the last block of its newest snapshot, or 0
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
    long snapshotBlockIndex) {
  private static final int BYTES = 64;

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
                buffer.getLong()));
  }

  public byte[] encode() {
    byte[] bytes = new byte[BYTES];
    FeedMessages.wrapBytes(bytes)
        .putShort((short) FeedMessages.encodeEnum(state))
        .put((byte) (hasSequencer ? 1 : 0))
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
