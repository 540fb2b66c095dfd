package dev.novara.client.recovery;

import static dev.novara.protocol.runtime.UncheckedArrays.getLong;

import dev.novara.client.LaneListener;
import dev.novara.client.OrderEvent;
import dev.novara.client.Response;
import dev.novara.client.ResumePoint;
import dev.novara.client.SavedRequests;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.runtime.MappedFile;
import java.lang.invoke.VarHandle;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.LongStream;
import org.agrona.UnsafeApi;

/**
 * What a client needs after a restart. The cursors are fields, and {@link #commit} stores them all
 * at once. No entry that the last commit refers to is overwritten before the next commit.
 *
 * <pre>
 * offset 0    magic, format version, lane, requestCapacity, openCapacity, cluster id
 * offset 48   the commit count plus 1 at the last close, stored after the file was flushed
 * offset 56   the last incarnation that the history had before a resume, or 0
 * offset 64   commit count; end of the published requests; end of the received responses;
 *             ends of the reported outcomes of results and of events; end of the stored results;
 *             for each block of cursors, the sequence number of its oldest open result plus 1
 * offset 128  two blocks of cursors; the commit count's lowest bit selects the valid one
 * offset 384  first and last step of the unreported gap before the first position, or 0
 * offset 400  boot id of the host on which the state was last opened, or UNCHECKED_BOOT_ID
 * offset 408  the sequence floor, or 0: see {@link #reserveSequences}
 * offset 416  the {@link ResumeCheck}
 * offset 440  the {@link #getUntrackedStep untracked step}, or 0
 * offset 448  open results, open events, unanswered requests, then the {@link KnownHistory}
 * </pre>
 */
public final class ClientState implements SavedRequests {
  static final int FORMAT_VERSION = 3;

  /** "NOVASTAT" in little-endian byte order. */
  private static final long MAGIC = 0x54415453_41564F4EL;

  private static final int VERSION_OFFSET = 8;
  private static final int LANE_OFFSET = 16;
  private static final int REQUEST_CAPACITY_OFFSET = 24;
  private static final int OPEN_CAPACITY_OFFSET = 32;
  private static final int CLUSTER_ID_OFFSET = 40;
  private static final int CLOSED_COUNT_OFFSET = 48;
  private static final int INHERITED_INCARNATION_OFFSET = 56;
  private static final int COMMIT_COUNT_OFFSET = 64;
  private static final int PUBLISHED_END_OFFSET = 72;
  private static final int RECEIVED_END_OFFSET = 80;
  private static final int RESULT_OUTCOME_END_OFFSET = 88;
  private static final int EVENT_OUTCOME_END_OFFSET = 96;
  private static final int STORED_RESULT_END_OFFSET = 104;
  private static final int HEAD_SEQUENCES_OFFSET = 112;
  private static final int CURSORS_OFFSET = 128;
  private static final int CURSOR_BLOCK_BYTES = 128;
  private static final int START_GAP_OFFSET = 384;
  private static final int BOOT_ID_OFFSET = 400;
  private static final int SEQUENCE_FLOOR_OFFSET = 408;
  private static final int RESUME_CHECK_OFFSET = 416;
  private static final int UNTRACKED_STEP_OFFSET = 440;
  static final int QUEUES_OFFSET = 448;

  /** Replaces the boot id until a client has a feed for the check, or has accepted the gap. */
  private static final long UNCHECKED_BOOT_ID = -1;

  /** A lane takes hours for this many sequence numbers, so no write-back lacks more. */
  private static final long SEQUENCE_SKIP = Response.SEQUENCE_COUNT_MASK + 1;

  /**
   * A saved request is its {@link StepBatch} words, then its enqueue time. The high half of its
   * header is a {@linkplain #packCheckedHeader check value}.
   */
  public static final int REQUEST_TIME_WORD = StepBatch.WORDS_PER_STEP;

  private static final int REQUEST_BYTES = (REQUEST_TIME_WORD + 1) * Long.BYTES;

  public final OpenQueue results;
  public final OpenQueue events;
  public final KnownHistory history;
  public final ResumeCheck resumeCheck;
  public final int requestCapacity;
  private final long address;
  private final long sizeBytes;
  private final long requestsAddress;

  /** The generation of the lane directory on which the unanswered requests were sent. */
  public long generation;

  /** The client's sequence number of a request minus the lane's. */
  public long sequenceOffset;

  /** Requests below it have had their first response. */
  public long answeredEnd;

  /** The highest result among the first responses. */
  public int answeredEpoch;

  public long answeredStep;

  /** Events from {@code events.deliveredEnd} to it are stored, and not yet delivered. */
  public long receivedEventEnd;

  /**
   * The next event to receive: its epoch and its step (0 if unknown), and its index in that step.
   */
  public int eventEpoch;

  public long eventStep;
  public long eventIndex;

  /**
   * The first step that may still need {@link LaneListener#onReplayedStep}, or 0 if no replay is in
   * progress.
   */
  public long replayStep;

  /** The {@code events.head} of the last commit. */
  public long committedEventHead;

  private long commitCount;
  private long publishedEnd;
  private long receivedEnd;
  private long sequenceFloor;

  /** Whether the state is of another boot, and raises its floor only if it proves to be old. */
  private boolean isReserveDeferred;

  /** Whether the state is of another boot, in which its last client was not closed. */
  private boolean isPossiblyOld;

  /** Whether the state has, despite a resume, all results and events that its lane has had. */
  private boolean isLaneTracked;

  /** Loads the state at {@code address}, or initializes it if the memory is zeroed. */
  public ClientState(
      long address, long sizeBytes, int lane, int requestCapacity, int openCapacity) {
    this.address = address;
    if (sizeBytes == getSizeBytes(requestCapacity, openCapacity) && getWord(0) == 0) {
      UnsafeApi.putLong(address + VERSION_OFFSET, FORMAT_VERSION);
      UnsafeApi.putLong(address + LANE_OFFSET, lane);
      UnsafeApi.putLong(address + REQUEST_CAPACITY_OFFSET, requestCapacity);
      UnsafeApi.putLong(address + OPEN_CAPACITY_OFFSET, openCapacity);
      // Zeroes would match the request with sequence number 0.
      UnsafeApi.putLong(address + QUEUES_OFFSET + Response.SEQUENCE_OFFSET, -1);
      UnsafeApi.putLongRelease(null, address, MAGIC);
    }
    checkHeader(sizeBytes, lane);
    this.sizeBytes = sizeBytes;
    this.requestCapacity = (int) getWord(REQUEST_CAPACITY_OFFSET);
    int capacity = (int) getWord(OPEN_CAPACITY_OFFSET);
    long eventsAddress = address + QUEUES_OFFSET + (long) capacity * Response.ENTRY_BYTES;
    results =
        new OpenQueue(
            address + QUEUES_OFFSET,
            capacity,
            Response.ENTRY_BYTES,
            address + RESULT_OUTCOME_END_OFFSET);
    events =
        new OpenQueue(
            eventsAddress, capacity, OrderEvent.ENTRY_BYTES, address + EVENT_OUTCOME_END_OFFSET);
    requestsAddress = eventsAddress + (long) capacity * OrderEvent.ENTRY_BYTES;
    history = new KnownHistory(address + sizeBytes - KnownHistory.SIZE_BYTES);
    resumeCheck = new ResumeCheck(address + RESUME_CHECK_OFFSET, history);
    commitCount = getWord(COMMIT_COUNT_OFFSET);
    if (commitCount == 0) {
      // No open has succeeded, so every word was stored by one that failed or was killed.
      UnsafeApi.setMemory(address + CLUSTER_ID_OFFSET, QUEUES_OFFSET - CLUSTER_ID_OFFSET, (byte) 0);
      history.truncate(0);
    }
    sequenceFloor = getWord(SEQUENCE_FLOOR_OFFSET);
    loadCursors();
    // An interrupted resumeAt or skipRequestSequences has moved only answeredEnd.
    publishedEnd = Math.max(getWord(PUBLISHED_END_OFFSET), answeredEnd);
    receivedEnd = Math.max(getWord(RECEIVED_END_OFFSET), answeredEnd);
  }

  public static long getSizeBytes(int requestCapacity, int openCapacity) {
    return QUEUES_OFFSET
        + (long) openCapacity * (Response.ENTRY_BYTES + OrderEvent.ENTRY_BYTES)
        + (long) requestCapacity * REQUEST_BYTES
        + KnownHistory.SIZE_BYTES;
  }

  /**
   * Replaces a state file of an earlier version with one of this version. Version 1 lacks the
   * history, and the words that version 3 added are 0 in both.
   */
  public static void upgradeFile(Path path) {
    try (MappedFile oldFile = MappedFile.open(path, false)) {
      boolean isStateFile =
          oldFile.getSizeBytes() >= QUEUES_OFFSET
              && UnsafeApi.getLong(oldFile.getAddress()) == MAGIC;
      long version = isStateFile ? UnsafeApi.getLong(oldFile.getAddress() + VERSION_OFFSET) : 0;
      if (version == 1 || version == 2) {
        MappedFile.create(
            path,
            oldFile.getSizeBytes() + (version == 1 ? KnownHistory.SIZE_BYTES : 0),
            newFile -> {
              newFile.getSegment().copyFrom(oldFile.getSegment());
              UnsafeApi.putLong(newFile.getAddress() + VERSION_OFFSET, FORMAT_VERSION);
              int lane = (int) UnsafeApi.getLong(newFile.getAddress() + LANE_OFFSET);
              new ClientState(newFile.getAddress(), newFile.getSizeBytes(), lane, 0, 0)
                  .upgradeRequests();
            });
      }
    }
  }

  /**
   * Flushes {@code file}, and marks it as complete until its next commit. It skips a file that no
   * client has opened in this boot, which may be old.
   */
  public static void markClosed(MappedFile file, ControlBlock control) {
    long address = file.getAddress();
    if (file.getSizeBytes() >= QUEUES_OFFSET
        && UnsafeApi.getLong(address + BOOT_ID_OFFSET) == control.getBootId()) {
      file.getSegment().force();
      UnsafeApi.putLong(
          address + CLOSED_COUNT_OFFSET, UnsafeApi.getLong(address + COMMIT_COUNT_OFFSET) + 1);
    }
  }

  /** Copies the parts of this state that an {@code open} changes. */
  public StateSnapshot createSnapshot() {
    return new StateSnapshot(address, sizeBytes);
  }

  /**
   * Refuses a file whose pages are of different ages, as they can be after a crash of the host, and
   * one whose history may not match its cursors.
   */
  public void checkOpenEntries() {
    if (resumeCheck.isResumeIncomplete()) {
      throw new NovaraException(
          "the last client was killed while it stored its resume step: name a resume step again");
    }
    if (!areEventsIntact() || !areResultsIntact() || !areRequestsIntact()) {
      throw new NovaraException(
          "the state file's open results are damaged, as after a crash of its host: name a resume step");
    }
  }

  private boolean areEventsIntact() {
    return LongStream.range(events.head, receivedEventEnd)
        .allMatch(
            index ->
                UnsafeApi.getLong(events.getEntryAddress(index) + OrderEvent.SEQUENCE_OFFSET)
                        == index
                    && events.getEpoch(index) > 0);
  }

  /** An interrupted poll can have reported the results from {@code results.deliveredEnd} to it. */
  private long getStoredResultEnd() {
    return Math.max(results.deliveredEnd, getWord(STORED_RESULT_END_OFFSET));
  }

  /** An older entry has a lower sequence number than the oldest open result. */
  private boolean areResultsIntact() {
    long minSequence = getWord(getHeadSequenceOffset(commitCount)) - 1;
    long end = getStoredResultEnd();
    for (long index = results.head; index < end; index++) {
      long sequence = getResultSequence(index);
      if (sequence < minSequence
          || (sequence < answeredEnd) != (index < results.deliveredEnd)
          || results.getEpoch(index) <= 0) {
        return false;
      }
      minSequence = sequence + 1;
    }
    return true;
  }

  private boolean areRequestsIntact() {
    return LongStream.range(answeredEnd, publishedEnd)
        .allMatch(sequence -> getRequestWord(sequence, 0) == computeCheckedHeader(sequence));
  }

  private void upgradeRequests() {
    for (long sequence = Math.max(answeredEnd, publishedEnd - requestCapacity);
        sequence < publishedEnd;
        sequence++) {
      UnsafeApi.putLong(getRequestAddress(sequence), computeCheckedHeader(sequence));
    }
  }

  private long computeCheckedHeader(long sequence) {
    return packCheckedHeader(
        getRequestWord(sequence, 0), sequence, getRequestWord(sequence, REQUEST_TIME_WORD));
  }

  /** The check covers an entry's first and last word, which can be on different pages. */
  private static long packCheckedHeader(long header, long sequence, long nowNanos) {
    return (header & Response.REQUEST_HEADER_MASK) | ~(sequence + nowNanos) << Integer.SIZE;
  }

  private long getResultSequence(long index) {
    return UnsafeApi.getLong(results.getEntryAddress(index) + Response.SEQUENCE_OFFSET);
  }

  /** Records that the results below {@code index} have complete entries. */
  public void storeResultEnd(long index) {
    UnsafeApi.putLongRelease(null, address + STORED_RESULT_END_OFFSET, index);
  }

  /**
   * Drops the unanswered requests, and moves the event position to {@code point}. The open results
   * and events become {@linkplain #hasInheritedEntries inherited}, unless they are damaged.
   */
  public void resumeAt(ResumePoint point, long laneGeneration) {
    long boundId = getWord(CLUSTER_ID_OFFSET);
    if (boundId != 0 && point.clusterId != 0 && point.clusterId != boundId) {
      throw new NovaraException(
          "the resume point belongs to cluster %x, not to %x".formatted(point.clusterId, boundId));
    }
    bindCluster(point.clusterId);
    // A state with a position before the point is not that of the program's last client.
    isLaneTracked =
        generation == laneGeneration
            && eventStep >= point.getStep()
            && getUntrackedStep() == 0
            && areResultsIntact()
            && areEventsIntact();
    storeUntrackedStep(point.getStep());
    raiseDeferredFloor();
    if (!hasInheritedEntries()) {
      if (!resumeCheck.isResumeIncomplete()) {
        UnsafeApi.putLong(
            address + INHERITED_INCARNATION_OFFSET,
            history.findIncarnation(history.findGeneration(Long.MAX_VALUE)));
      }
      // Inherited entries get no delay notice, so this cursor now bounds the delivered ones.
      results.delayedEnd = Math.max(results.delayedEnd, results.deliveredEnd);
      events.delayedEnd = Math.max(events.delayedEnd, events.deliveredEnd);
    }
    resumeCheck.beginResume(point, eventStep);
    if (areResultsIntact()) {
      results.deliveredEnd = getStoredResultEnd();
    } else {
      storeResultEnd(results.deliveredEnd);
      results.dropEntriesBelow(results.deliveredEnd);
    }
    events.deliveredEnd = receivedEventEnd;
    if (!areEventsIntact()) {
      events.dropEntriesBelow(receivedEventEnd);
    }
    // The program has passed those steps with another state file, and can have reused their ids.
    // A point with an empty history has passed none: it starts at a firm's first final order.
    long passedStep = point.history.length == 0 ? point.getStep() - 1 : history.getFinalStep();
    results.dropEntriesThrough(passedStep);
    events.dropEntriesThrough(passedStep);
    results.reopenPendingEntries();
    answeredEnd = publishedEnd;
    answeredEpoch = 0;
    answeredStep = 0;
    eventEpoch = 0;
    eventStep = point.getStep();
    eventIndex = 0;
    replayStep = point.getStep();
    if (commitCount > 0) {
      commit();
    }
    storeReceivedEnd(publishedEnd);
    storeStartGap(0, 0);
    resumeCheck.completeResume();
  }

  /** Returns whether this state can lack an earlier client's entries from {@code step} on. */
  public boolean isUntrackedStep(long step) {
    return getUntrackedStep() != 0 && step >= getUntrackedStep();
  }

  /** Returns whether the state lacks nothing of the epochs that its lane directory has served. */
  public boolean isLaneTracked() {
    return isLaneTracked;
  }

  /** Records that the lane is not as this state's last client left it. */
  public void markLaneUntracked() {
    isLaneTracked = false;
  }

  /** Records that every epoch in which an earlier client had open entries has been reported. */
  public void clearUntrackedStep() {
    if (getUntrackedStep() != 0) {
      storeUntrackedStep(0);
    }
  }

  /**
   * Returns the step from which an earlier client can have had results or events that this state
   * lacks, or 0. A resume sets it, and so does a boot that can have made the state old.
   */
  private long getUntrackedStep() {
    return getWord(UNTRACKED_STEP_OFFSET);
  }

  private void storeUntrackedStep(long step) {
    UnsafeApi.putLongRelease(null, address + UNTRACKED_STEP_OFFSET, step);
  }

  /** Records that every outcome of the earlier clients has been reported. */
  void completeReplay() {
    replayStep = 0;
    clearUntrackedStep();
  }

  /**
   * Returns true while results or events from before a resume are undecided. The replay begins
   * after them, and repeats those that are final.
   */
  public boolean hasInheritedEntries() {
    return eventEpoch == 0
        && replayStep != 0
        && (events.head != receivedEventEnd || results.hasUndecidedEntry());
  }

  /** Returns the incarnation of the newest inherited entries, or 0. */
  public long getInheritedIncarnation() {
    return getWord(INHERITED_INCARNATION_OFFSET);
  }

  /** Keeps the times of another boot's clock from delaying the notices of open entries. */
  public void limitOpenTimes(long nowNanos) {
    results.limitTimes(getStoredResultEnd(), nowNanos);
    events.limitTimes(receivedEventEnd, nowNanos);
  }

  /** Returns true if the state is new, or the host was booted since its last client. */
  public boolean isOfOtherBoot(ControlBlock control) {
    return getWord(BOOT_ID_OFFSET) != control.getBootId();
  }

  /**
   * Raises the sequence floor above every number that a newer version of this state, which a power
   * loss removed, can have used. Requests and events that the state holds keep their numbers. A
   * state that was closed has no newer version, unless an old copy of its file was put back.
   */
  public void reserveSequences(ControlBlock control) {
    if (commitCount > 0 && generation != control.getGeneration()) {
      isReserveDeferred = true;
      isPossiblyOld = getWord(CLOSED_COUNT_OFFSET) != commitCount + 1;
      if (isPossiblyOld) {
        raiseDeferredFloor();
      }
    }
  }

  /** Completes {@link #reserveSequences}, because the state may lack requests or events. */
  void raiseDeferredFloor() {
    if (isReserveDeferred) {
      isReserveDeferred = false;
      long usedEnd = Math.max(getSequenceFloor(), Math.max(publishedEnd, receivedEventEnd));
      sequenceFloor = (usedEnd & -SEQUENCE_SKIP) + SEQUENCE_SKIP;
      UnsafeApi.putLongRelease(null, address + SEQUENCE_FLOOR_OFFSET, sequenceFloor);
    }
  }

  public long getSequenceFloor() {
    return sequenceFloor;
  }

  /** Returns {@code sequence}, or the number above the floor with the same count if it is below. */
  public long raiseToFloor(long sequence) {
    return Math.max(sequence, sequenceFloor | (sequence & Response.SEQUENCE_COUNT_MASK));
  }

  /** Returns true until {@link #skipRequestSequences} has made the next request's number unique. */
  public boolean isBelowSequenceFloor() {
    return publishedEnd < sequenceFloor;
  }

  /**
   * Continues the requests above the sequence floor. It waits until all have had their response.
   */
  public void skipRequestSequences() {
    if (isBelowSequenceFloor() && answeredEnd == publishedEnd) {
      answeredEnd = raiseToFloor(publishedEnd);
      commit();
      storePublishedEnd(answeredEnd);
      storeReceivedEnd(answeredEnd);
    }
  }

  /** Continues the events above the sequence floor. If they are below it, none may be open. */
  public void skipEventSequences() {
    if (receivedEventEnd < getSequenceFloor()) {
      receivedEventEnd = raiseToFloor(receivedEventEnd);
      events.dropEntriesBelow(receivedEventEnd);
    }
  }

  /**
   * Starts a replay after a boot. A power loss can leave an older state, which lacks requests that
   * were sent and became final.
   */
  public void replayAfterBoot(ControlBlock control, boolean hasFeed) {
    // A file of format version 1 or 2 has no boot id, and no close has marked it.
    if (isPossiblyOld && getUntrackedStep() == 0 && getWord(BOOT_ID_OFFSET) != 0) {
      storeUntrackedStep(getResumePoint().getStep());
    }
    boolean isUnchecked = getWord(BOOT_ID_OFFSET) == UNCHECKED_BOOT_ID;
    boolean isCheckDue = eventStep != 0 && (isUnchecked || generation != control.getGeneration());
    if (isCheckDue && hasFeed && replayStep == 0) {
      replayStep = 1;
      commit();
    }
    // Without a feed, the same steps are reported as an event gap.
    storeBootId(isCheckDue && !hasFeed ? UNCHECKED_BOOT_ID : control.getBootId());
  }

  /** Ends the check after a boot for a client without a feed, whose listener has had the gap. */
  public void skipBootCheck(long bootId) {
    if (getWord(BOOT_ID_OFFSET) == UNCHECKED_BOOT_ID) {
      storeBootId(bootId);
    }
  }

  private void storeBootId(long bootId) {
    UnsafeApi.putLongRelease(null, address + BOOT_ID_OFFSET, bootId);
  }

  /** Returns the first step with an event that has not been delivered, or an earlier one. */
  public long getFirstUndeliveredStep() {
    long step =
        events.deliveredEnd < receivedEventEnd ? events.getStep(events.deliveredEnd) : eventStep;
    return getStartGapFirstStep() == 0 ? step : Math.min(step, getStartGapFirstStep());
  }

  /** Returns the first step that may have a result or an event without a reported outcome. */
  public ResumePoint getResumePoint() {
    long step =
        eventEpoch == 0 ? eventStep : Math.min(eventStep, history.getFinalStep(eventEpoch) + 1);
    if (!hasInheritedEntries()) {
      step = Math.min(step, results.findMinStep(results.deliveredEnd));
      step = Math.min(step, events.findMinStep(receivedEventEnd));
      if (results.head != results.deliveredEnd) {
        // A client without this state reports a revoked result only as its epoch's revoked range.
        step = Math.min(step, history.getFinalStep(results.getEpoch(results.head)) + 1);
      }
    }
    if (getStartGapFirstStep() != 0) {
      step = Math.min(step, getStartGapFirstStep());
    }
    return resumeCheck.createPoint(Math.max(1, step), getWord(CLUSTER_ID_OFFSET));
  }

  long getStartGapFirstStep() {
    return getWord(START_GAP_OFFSET);
  }

  long getStartGapLastStep() {
    return getWord(START_GAP_OFFSET + Long.BYTES);
  }

  /** A {@code firstStep} of 0 means that there is no gap. */
  void storeStartGap(long firstStep, long lastStep) {
    UnsafeApi.putLong(address + START_GAP_OFFSET, firstStep);
    UnsafeApi.putLongRelease(null, address + START_GAP_OFFSET + Long.BYTES, lastStep);
  }

  /** Adopts the first cluster id other than 0, and refuses any other. */
  public void bindCluster(long clusterId) {
    long boundId = getWord(CLUSTER_ID_OFFSET);
    if (boundId == 0) {
      UnsafeApi.putLong(address + CLUSTER_ID_OFFSET, clusterId);
    } else if (clusterId != 0 && clusterId != boundId) {
      throw new NovaraException(
          "the state file belongs to cluster %x, but the lane directory to cluster %x"
              .formatted(boundId, clusterId));
    }
  }

  public long getCommitCount() {
    return commitCount;
  }

  /**
   * Returns whether this state's last client can have published {@code publishedCount}. A kill can
   * separate a commit from its publication, and release 0.6.0 publishes nothing.
   */
  public boolean hasCommitCount(long publishedCount) {
    return publishedCount == 0
        || publishedCount == commitCount
        || publishedCount == commitCount - 1;
  }

  public long getPublishedEnd() {
    return publishedEnd;
  }

  /** Records that the saved requests below {@code sequence} may have reached the venue. */
  public void storePublishedEnd(long sequence) {
    publishedEnd = sequence;
    UnsafeApi.putLongRelease(null, address + PUBLISHED_END_OFFSET, sequence);
  }

  public long getReceivedEnd() {
    return receivedEnd;
  }

  /** Records that the requests below {@code sequence} are BUSY unless the results hold them. */
  public void storeReceivedEnd(long sequence) {
    receivedEnd = sequence;
    UnsafeApi.putLongRelease(null, address + RECEIVED_END_OFFSET, sequence);
    // The callback's own stores must not become visible first.
    VarHandle.storeStoreFence();
  }

  public void saveRequest(
      long sequence, long nowNanos, long header, long orderId, long targetId, long priceQuantity) {
    long checkedHeader = packCheckedHeader(header, sequence, nowNanos);
    writeRequest(
        getRequestAddress(sequence), nowNanos, checkedHeader, orderId, targetId, priceQuantity);
  }

  /** Saves the first {@code count} requests of the {@link StepBatch} {@code words}. */
  public void saveRequests(long firstSequence, long nowNanos, long[] words, int count) {
    long baseAddress = requestsAddress;
    long indexMask = requestCapacity - 1L;
    Objects.checkFromIndexSize(0, count * StepBatch.WORDS_PER_STEP, words.length);
    long offset = 0;
    for (long sequence = firstSequence, end = sequence + count; sequence != end; sequence++) {
      writeRequest(
          baseAddress + (sequence & indexMask) * REQUEST_BYTES,
          nowNanos,
          packCheckedHeader(getLong(words, offset), sequence, nowNanos),
          getLong(words, offset + StepBatch.CLIENT_ORDER_ID_WORD),
          getLong(words, offset + StepBatch.TARGET_ORDER_ID_WORD),
          getLong(words, offset + StepBatch.PRICE_QUANTITY_WORD));
      offset += StepBatch.WORDS_PER_STEP;
    }
  }

  @Override
  public void setAnsweredEnd(long endSequence) {
    answeredEnd = endSequence;
  }

  @Override
  public long getRequestAddress(long sequence) {
    return requestsAddress + (sequence & (requestCapacity - 1)) * REQUEST_BYTES;
  }

  public long getRequestWord(long sequence, int wordIndex) {
    return UnsafeApi.getLong(getRequestAddress(sequence) + (long) wordIndex * Long.BYTES);
  }

  /** Returns true if (epoch, step) is not above the highest first response. */
  boolean isAnswered(int epoch, long step) {
    return epoch == answeredEpoch ? step <= answeredStep : epoch < answeredEpoch;
  }

  /** Returns true if every event up to and including those of (epoch, step) was received. */
  boolean hasReceivedEvents(int epoch, long step) {
    return epoch == eventEpoch ? step < eventStep : epoch < eventEpoch;
  }

  public void commit() {
    long block = address + getCursorBlockOffset(commitCount + 1);
    UnsafeApi.putLong(block, generation);
    UnsafeApi.putLong(block + 8, sequenceOffset);
    UnsafeApi.putLong(block + 16, answeredEnd);
    UnsafeApi.putLong(block + 24, answeredEpoch);
    UnsafeApi.putLong(block + 32, answeredStep);
    UnsafeApi.putLong(block + 40, results.head);
    UnsafeApi.putLong(block + 48, results.delayedEnd);
    UnsafeApi.putLong(block + 56, results.deliveredEnd);
    UnsafeApi.putLong(block + 64, events.head);
    UnsafeApi.putLong(block + 72, events.delayedEnd);
    UnsafeApi.putLong(block + 80, events.deliveredEnd);
    UnsafeApi.putLong(block + 88, receivedEventEnd);
    UnsafeApi.putLong(block + 96, eventEpoch);
    UnsafeApi.putLong(block + 104, eventStep);
    UnsafeApi.putLong(block + 112, eventIndex);
    UnsafeApi.putLong(block + 120, replayStep);
    UnsafeApi.putLong(
        address + getHeadSequenceOffset(commitCount + 1),
        results.head == results.deliveredEnd ? 0 : getResultSequence(results.head) + 1);
    UnsafeApi.putLongRelease(null, address + COMMIT_COUNT_OFFSET, ++commitCount);
    committedEventHead = events.head;
    // Later stores reuse what the previous commit referred to.
    VarHandle.storeStoreFence();
  }

  private static void writeRequest(
      long entry, long nowNanos, long header, long orderId, long targetId, long priceQuantity) {
    UnsafeApi.putLong(entry, header);
    UnsafeApi.putLong(entry + 8, orderId);
    UnsafeApi.putLong(entry + 16, targetId);
    UnsafeApi.putLong(entry + 24, priceQuantity);
    UnsafeApi.putLong(entry + 32, nowNanos);
  }

  private void loadCursors() {
    int block = getCursorBlockOffset(commitCount);
    generation = getWord(block);
    sequenceOffset = getWord(block + 8);
    answeredEnd = getWord(block + 16);
    answeredEpoch = (int) getWord(block + 24);
    answeredStep = getWord(block + 32);
    results.head = getWord(block + 40);
    // A new lane directory may not know an outcome that the interrupted poll has reported.
    results.delayedEnd = Math.max(getWord(block + 48), results.getOutcomeEnd());
    results.deliveredEnd = getWord(block + 56);
    events.head = getWord(block + 64);
    committedEventHead = events.head;
    events.delayedEnd = Math.max(getWord(block + 72), events.getOutcomeEnd());
    events.deliveredEnd = getWord(block + 80);
    receivedEventEnd = getWord(block + 88);
    eventEpoch = (int) getWord(block + 96);
    eventStep = getWord(block + 104);
    eventIndex = getWord(block + 112);
    replayStep = getWord(block + 120);
  }

  private void checkHeader(long sizeBytes, int lane) {
    if (sizeBytes < QUEUES_OFFSET || getWord(0) != MAGIC) {
      throw new NovaraException("the state file is not a Novara client state file");
    }
    if (getWord(VERSION_OFFSET) != FORMAT_VERSION) {
      throw new UnsupportedVersionException(
          "the state file", (int) getWord(VERSION_OFFSET), FORMAT_VERSION);
    }
    if (getWord(LANE_OFFSET) != lane) {
      throw new NovaraException(
          "the state file belongs to lane " + getWord(LANE_OFFSET) + ", not to lane " + lane);
    }
    int requestCapacity = (int) getWord(REQUEST_CAPACITY_OFFSET);
    int openCapacity = (int) getWord(OPEN_CAPACITY_OFFSET);
    if (Math.min(requestCapacity, openCapacity) < 1
        || sizeBytes != getSizeBytes(requestCapacity, openCapacity)) {
      throw new NovaraException(
          "the state file has %d bytes, which does not match requestCapacity %d and openCapacity %d"
              .formatted(sizeBytes, requestCapacity, openCapacity));
    }
  }

  private static int getCursorBlockOffset(long commitCount) {
    return CURSORS_OFFSET + (int) (commitCount & 1) * CURSOR_BLOCK_BYTES;
  }

  private static int getHeadSequenceOffset(long commitCount) {
    return HEAD_SEQUENCES_OFFSET + (int) (commitCount & 1) * Long.BYTES;
  }

  private long getWord(int offset) {
    return UnsafeApi.getLong(address + offset);
  }
}
