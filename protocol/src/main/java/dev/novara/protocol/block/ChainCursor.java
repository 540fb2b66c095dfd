package dev.novara.protocol.block;

/** A mutable {@link LogPosition} that follows a chain of blocks without allocating. */
public final class ChainCursor {
  private final long[] hashWords = new long[BlockHash.BYTES / Long.BYTES];
  private long blockIndex;
  private long lastStep;
  private long lastTimeMicros;
  private int epoch;

  public void setPosition(LogPosition position) {
    blockIndex = position.blockIndex();
    lastStep = position.lastStep();
    lastTimeMicros = position.lastTimeMicros();
    epoch = position.epoch();
    hashWords[0] = position.hash().word0();
    hashWords[1] = position.hash().word1();
    hashWords[2] = position.hash().word2();
    hashWords[3] = position.hash().word3();
  }

  /** Checks the index, first step, time, epoch and previous hash of {@code block}. */
  public boolean isFollowedBy(BlockHeader block) {
    for (int wordIndex = 0; wordIndex < hashWords.length; wordIndex++) {
      if (block.getPreviousHashWord(wordIndex) != hashWords[wordIndex]) {
        return false;
      }
    }
    return block.getBlockIndex() == blockIndex + 1
        && block.getFirstStep() == lastStep + 1
        && block.getLastTimeMicros() >= lastTimeMicros
        && (block.isEpochStart() ? block.getEpoch() > epoch : block.getEpoch() == epoch);
  }

  /** Moves to the end of {@code block}. */
  public void advanceTo(BlockHeader block) {
    blockIndex = block.getBlockIndex();
    lastStep = block.getLastStep();
    lastTimeMicros = block.getLastTimeMicros();
    epoch = block.getEpoch();
    for (int wordIndex = 0; wordIndex < hashWords.length; wordIndex++) {
      hashWords[wordIndex] = block.getHashWord(wordIndex);
    }
  }

  public long getBlockIndex() {
    return blockIndex;
  }

  public long getLastStep() {
    return lastStep;
  }

  public long getLastTimeMicros() {
    return lastTimeMicros;
  }

  public int getEpoch() {
    return epoch;
  }

  public long getHashWord(int wordIndex) {
    return hashWords[wordIndex];
  }

  public LogPosition getPosition() {
    return new LogPosition(
        blockIndex,
        lastStep,
        epoch,
        new BlockHash(hashWords[0], hashWords[1], hashWords[2], hashWords[3]),
        lastTimeMicros);
  }
}
