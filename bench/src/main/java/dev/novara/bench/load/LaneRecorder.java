package dev.novara.bench.load;

/** Writes what one lane's client sends and receives, as {@link Records}. It does not allocate. */
public final class LaneRecorder {
  private static final int MAX_BATCH_WORDS = 6;

  private final RecordingRing ring;
  private int epoch;
  private boolean hasUnobservedCallbacks;

  public LaneRecorder(RecordingRing ring) {
    this.ring = ring;
  }

  public void recordAttach(long nextSequence) {
    appendRecord(Records.ATTACH, nextSequence);
    // The previous process may have been killed between a callback and its clock read.
    hasUnobservedCallbacks = true;
  }

  public void recordPhase(int phaseIndex) {
    appendRecord(Records.PHASE, phaseIndex);
  }

  public void recordLag(long lagNanos) {
    appendRecord(Records.LAG, lagNanos);
  }

  /**
   * Call it before the batch's clock read, so that no wait or cache miss falls between that and the
   * publish.
   */
  public void reserveBatch() {
    ring.reserveWords(MAX_BATCH_WORDS);
    ring.touchWords(MAX_BATCH_WORDS);
    ring.commitWrites();
  }

  /** Call it before the publish, so that a kill cannot leave a published request unrecorded. */
  public void recordBatch(
      long sendNanos, long skewNanos, int offeredCount, int enqueuedCount, long cancelMask) {
    if (skewNanos != 0) {
      ring.putWord(Records.packRecord(Records.SKEW, skewNanos));
    }
    ring.putWord(Records.packRecord(Records.BATCH, sendNanos));
    ring.putWord(Records.packBatch(offeredCount, enqueuedCount, cancelMask));
    ring.commitWrites();
  }

  public void recordTimestamp(long timestampNanos) {
    appendRecord(Records.TIMESTAMP, timestampNanos);
  }

  public void recordPublished(long nowNanos) {
    appendRecord(Records.PUBLISHED, nowNanos);
  }

  public void recordBusy(long firstSequence, int count) {
    appendRecord(Records.BUSY, Records.packBusyRun(firstSequence, count));
    hasUnobservedCallbacks = true;
  }

  public void recordResult(
      long sequence, int resultEpoch, long step, boolean isRejected, long fingerprint) {
    recordEpoch(resultEpoch);
    ring.reserveWords(2);
    ring.putWord(
        Records.packRecord(Records.RESULT, Records.packResult(sequence, step, isRejected)));
    ring.putWord(fingerprint);
    ring.commitWrites();
    hasUnobservedCallbacks = true;
  }

  public void recordOutcome(long sequence, boolean isFinal) {
    appendRecord(isFinal ? Records.FINAL : Records.REVOKED, sequence);
    hasUnobservedCallbacks = true;
  }

  public void recordEvent(long sequence, int eventEpoch, long step, long fingerprint) {
    recordEpoch(eventEpoch);
    ring.reserveWords(3);
    ring.putWord(Records.packRecord(Records.EVENT, sequence));
    ring.putWord(step);
    ring.putWord(fingerprint);
    ring.commitWrites();
  }

  public void recordEventOutcome(long sequence, boolean isFinal) {
    appendRecord(isFinal ? Records.EVENT_FINAL : Records.EVENT_REVOKED, sequence);
  }

  /** Returns whether a response or outcome awaits {@link #recordObserved}. */
  public boolean hasUnobservedCallbacks() {
    return hasUnobservedCallbacks;
  }

  public void recordObserved(long nowNanos) {
    appendRecord(Records.OBSERVED, nowNanos);
    hasUnobservedCallbacks = false;
  }

  private void recordEpoch(int newEpoch) {
    if (newEpoch != epoch) {
      epoch = newEpoch;
      appendRecord(Records.EPOCH, newEpoch);
    }
  }

  private void appendRecord(int tag, long value) {
    ring.reserveWords(1);
    ring.putWord(Records.packRecord(tag, value));
    ring.commitWrites();
  }
}
