package dev.novara.client.events;

import dev.novara.client.recovery.ClientState;
import dev.novara.client.recovery.KnownHistory;
import dev.novara.client.recovery.ResumeCheck;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.FinalityRecord;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * The most advanced final step and final epoch history among the seats and the feed. All of them
 * are checked to be prefixes of one history, so a decision never changes.
 */
public final class FinalityView {
  /** What became of a result or an event. */
  public enum Outcome {
    OPEN,
    FINAL,
    REVOKED
  }

  private static final int INITIAL_EPOCH_CAPACITY = 256;

  private final FinalityRecord[] records;
  private final int[] verifiedCounts;
  private final KnownHistory knownHistory;
  private final IntArrayList epochs = new IntArrayList(INITIAL_EPOCH_CAPACITY, -1);
  private final LongArrayList firstSteps = new LongArrayList(INITIAL_EPOCH_CAPACITY, -1);
  private final ResumeCheck resumeCheck;
  private final Long2LongHashMap incarnationsByGeneration = new Long2LongHashMap(-1);
  private long lastIncarnation;
  private EpochHistory feedHistory = EpochHistory.EMPTY;
  private boolean isCurrent;
  private boolean wasSeatCurrent;
  private int lastEpoch;
  private long finalStep;

  public FinalityView(EventFiles files, ClientState state) {
    knownHistory = state.history;
    resumeCheck = state.resumeCheck;
    incarnationsByGeneration.put(0, 0);
    // A result of an earlier client can be reported before any source has its incarnation.
    knownHistory.copyIncarnations(incarnationsByGeneration);
    records = new FinalityRecord[files.getSettings().seatCount()];
    for (int seat = 0; seat < records.length; seat++) {
      records[seat] = files.getFinalityRecord(seat);
    }
    verifiedCounts = new int[records.length];
  }

  /** Returns true if {@link #readRecords} would change this view. */
  boolean hasRecordAdvanced() {
    for (FinalityRecord record : records) {
      if (record.getFinalStep() > finalStep || record.getEpochCount() > epochs.size()) {
        return true;
      }
    }
    return false;
  }

  /** Reads every seat's record. */
  public void readRecords() {
    for (int seat = 0; seat < records.length; seat++) {
      FinalityRecord record = records[seat];
      long step = record.getFinalStep();
      for (int count = record.getEpochCount();
          verifiedCounts[seat] < count;
          verifiedCounts[seat]++) {
        int index = verifiedCounts[seat];
        addEpoch(index, record.getEpochWord(index), record.getFirstStep(index));
      }
      advanceFinalStep(step);
    }
  }

  /** Reads the records until a seat has confirmed its own within the last {@code timeoutNanos}. */
  public void updateIsCurrent(long nowNanos, long timeoutNanos) {
    for (int seat = 0; seat < records.length && !wasSeatCurrent; seat++) {
      long currentNanos = records[seat].getCurrentNanos();
      // The record of an earlier boot can have a time in the future.
      boolean isSeatCurrent =
          isRecent(currentNanos, nowNanos, timeoutNanos) && currentNanos - nowNanos <= timeoutNanos;
      readRecords();
      wasSeatCurrent = isSeatCurrent && acceptCurrentPosition();
    }
  }

  /**
   * Takes this view's position for the running venue's, as a seat or a replica has confirmed.
   * Returns false if an earlier client knew a later epoch.
   */
  boolean acceptCurrentPosition() {
    knownHistory.verifyCurrentEpochCount(epochs.size());
    if (epochs.size() < Math.max(1, knownHistory.getEpochCount())) {
      return false;
    }
    resumeCheck.verifyLastIncarnation(lastIncarnation);
    isCurrent = true;
    return true;
  }

  /** Returns true once a seat, and not only the feed, has made this view current. */
  public boolean wasSeatCurrent() {
    return wasSeatCurrent;
  }

  /**
   * Returns true once this view has held the position of the running venue. Until then it can be
   * any earlier position, also one before the start of a history that replaced the client's.
   */
  public boolean isCurrent() {
    return isCurrent;
  }

  /** Adds what a replica reports. */
  void addFinality(long step, EpochHistory history) {
    if (!history.equals(feedHistory)) {
      for (int index = 0; index < history.entries().size(); index++) {
        EpochHistory.Entry entry = history.entries().get(index);
        addEpoch(index, FinalityRecord.packEpoch(entry), entry.firstStep());
      }
    }
    feedHistory = history;
    advanceFinalStep(step);
  }

  int getEpochCount() {
    return epochs.size();
  }

  int getEpoch(int index) {
    return epochs.getInt(index);
  }

  long getFirstStep(int index) {
    return firstSteps.getLong(index);
  }

  /** Returns the last epoch whose start is final, or 0. */
  int getLastEpoch() {
    return lastEpoch;
  }

  /** Returns {@link #getLastEpoch}, or 0 if no seat is current, or one has an unread epoch. */
  public int getCurrentEpoch(long nowNanos, long timeoutNanos) {
    // A seat publishes its epochs before the time at which they are current.
    boolean isKnown = hasCurrentSeat(nowNanos, timeoutNanos);
    for (FinalityRecord record : records) {
      isKnown &= record.getEpochCount() <= epochs.size();
    }
    return isKnown ? lastEpoch : 0;
  }

  /** Returns the id of the incarnation of {@code epoch}, whose own start need not be final. */
  public long getIncarnation(int epoch) {
    long incarnation = incarnationsByGeneration.get(Incarnations.getGeneration(epoch));
    if (incarnation < 0) {
      throw new IllegalArgumentException("epoch " + epoch + " is of no known incarnation");
    }
    return incarnation;
  }

  public long getFinalStep() {
    return finalStep;
  }

  /** Returns the highest step that is known to be final in {@code epoch} or before it, or 0. */
  public long getFinalStep(int epoch) {
    if (epoch >= lastEpoch) {
      return epoch == lastEpoch ? finalStep : 0;
    }
    int nextIndex = findNextIndex(epoch);
    boolean isInHistory = nextIndex > 0 && epochs.getInt(nextIndex - 1) == epoch;
    return isInHistory ? firstSteps.getLong(nextIndex) - 1 : 0;
  }

  /** Returns the last epoch that begins at or before {@code step}. There must be an epoch. */
  public int findEpoch(long step) {
    int index = epochs.size() - 1;
    while (index > 0 && firstSteps.getLong(index) > step) {
      index--;
    }
    return epochs.getInt(index);
  }

  /** Returns the epoch that follows {@code epoch}, which must be below the last epoch. */
  int getNextEpoch(int epoch) {
    return epochs.getInt(findNextIndex(epoch));
  }

  /** Returns the first step of {@link #getNextEpoch}. */
  long getNextFirstStep(int epoch) {
    return firstSteps.getLong(findNextIndex(epoch));
  }

  public Outcome getOutcome(int epoch, long step) {
    if (step <= getFinalStep(epoch)) {
      return Outcome.FINAL;
    }
    return epoch < lastEpoch ? Outcome.REVOKED : Outcome.OPEN;
  }

  /** Returns the cluster that the seats serve, or 0 if none has started. */
  public long readClusterId() {
    long clusterId = 0;
    for (int seat = 0; seat < records.length && clusterId == 0; seat++) {
      clusterId = records[seat].getClusterId();
    }
    return clusterId;
  }

  /** Returns true if some sequencer's heartbeat is at most {@code timeoutNanos} old. */
  public boolean hasHeartbeat(long nowNanos, long timeoutNanos) {
    for (FinalityRecord record : records) {
      if (isRecent(record.getHeartbeatNanos(), nowNanos, timeoutNanos)) {
        return true;
      }
    }
    return false;
  }

  /** Returns true if some seat had the running venue's position within {@code timeoutNanos}. */
  public boolean hasCurrentSeat(long nowNanos, long timeoutNanos) {
    for (FinalityRecord record : records) {
      if (isRecent(record.getCurrentNanos(), nowNanos, timeoutNanos)) {
        return true;
      }
    }
    return false;
  }

  /** Returns true if the heartbeat of {@code seat} is at most {@code timeoutNanos} old. */
  public boolean hasHeartbeat(int seat, long nowNanos, long timeoutNanos) {
    return isRecent(records[seat].getHeartbeatNanos(), nowNanos, timeoutNanos);
  }

  private static boolean isRecent(long timeNanos, long nowNanos, long timeoutNanos) {
    return timeNanos != 0 && nowNanos - timeNanos <= timeoutNanos;
  }

  private void addEpoch(int index, long epochWord, long firstStep) {
    int epoch = (int) epochWord;
    int generation = Incarnations.getGeneration(epoch);
    long incarnation =
        index < epochs.size() || generation == Incarnations.getGeneration(lastEpoch)
            ? lastIncarnation
            : Incarnations.getId(epoch, (int) (epochWord >>> Integer.SIZE));
    if (incarnation != lastIncarnation && index >= knownHistory.getEpochCount()) {
      resumeCheck.verifyIncarnation(lastIncarnation, incarnation, firstStep);
    }
    knownHistory.verifyEpoch(index, epochWord, firstStep);
    if (index == epochs.size()) {
      incarnationsByGeneration.put(generation, incarnation);
      lastIncarnation = incarnation;
      lastEpoch = epoch;
      epochs.addInt(lastEpoch);
      firstSteps.addLong(firstStep);
      advanceFinalStep(firstStep - 1);
    }
  }

  private void advanceFinalStep(long step) {
    if (step > finalStep) {
      finalStep = step;
      knownHistory.advanceFinalStep(step);
    }
  }

  /** Searches from the end, because open results belong to recent epochs. */
  private int findNextIndex(int epoch) {
    int index = epochs.size() - 1;
    while (index > 0 && epochs.getInt(index - 1) > epoch) {
      index--;
    }
    return index;
  }
}
