package dev.novara.replica.feed;

import static dev.novara.protocol.feed.FeedMessages.RECORDS_OFFSET;
import static dev.novara.protocol.feed.FeedMessages.STEP_OFFSET;
import static dev.novara.protocol.feed.FeedRecord.STEP_WORD;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.feed.RecordChunks;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One client's position in the feed. The position is a step and a record index, so it survives a
 * change of ring. It advances only after a message was validated and queued.
 */
final class Subscription {
  /** Bounds a duty cycle when the filter drops most records. */
  private static final int MAX_SCANNED_RECORDS = 8192;

  /** Bounds the rate of messages that only report a position. */
  private static final int NOTICES_PER_HEARTBEAT = 100;

  private final MessageSender sender;
  private final RecordRedactor redactor;
  private final int requestId;
  private final FeedFilter filter;
  private final int stepIndex;
  private final boolean isOfGateway;
  private final long heartbeatIntervalNanos;
  private @Nullable FillSearch search;
  private BooleanSupplier isKeyCurrent = () -> true;
  private LongSupplier checkedStep = () -> Long.MAX_VALUE;
  private long nextStep;
  private long nextRecordIndex;
  private @Nullable FeedRecordRing ring;
  private @Nullable Replay replay;
  private RecordDispatcher.@Nullable Member dispatched;
  private boolean hasBacklog;
  private long position;
  private long detachedNanos;

  /** Whether the ring has had a record at or after the position since the last attachment. */
  private boolean hasReachedPosition;

  /** How long its replay has waited for it. */
  private long holdNanos;

  /** The next step when a replay was preempted before it had reached that step, or 0. */
  private long starvedStep;

  private @Nullable FeedError error;
  private int sentEpochCount;

  /** The count of epochs that a FINALITY has followed. */
  private int announcedEpochCount;

  private long sentFinalStep = -1;
  private long sentProgressStep;
  private long finalitySentNanos;
  private long recordsSentNanos;

  Subscription(
      MessageSender sender,
      FirmAccess access,
      FeedRequest request,
      long heartbeatIntervalNanos,
      long nowNanos) {
    RequestRefusedException.refuseUnless(
        request.step() >= 1
            && request.argument() >= 0
            && request.option() < FeedFilter.values().length,
        FeedError.INVALID_REQUEST);
    this.sender = sender;
    this.heartbeatIntervalNanos = heartbeatIntervalNanos;
    requestId = request.requestId();
    filter = FeedMessages.decodeEnum(FeedFilter.class, request.option());
    RequestRefusedException.refuseUnless(
        filter != FeedFilter.GATEWAY || access.canReadGatewayRecords(), FeedError.FORBIDDEN);
    stepIndex = RecordChunks.getStepIndex(filter);
    isOfGateway = access.isGateway();
    redactor = new RecordRedactor(access, filter, sender.getBuffer());
    nextStep = request.step();
    nextRecordIndex = request.argument();
    sentProgressStep = nextStep - 1;
    detachedNanos = nowNanos;
    finalitySentNanos = nowNanos - heartbeatIntervalNanos;
    recordsSentNanos = finalitySentNanos;
  }

  /** Passes the records to {@code fillSearch} instead of the client. */
  void redirectTo(FillSearch fillSearch) {
    search = fillSearch;
  }

  /**
   * Makes each message of records wait for a key check that covers its steps.
   *
   * @param appliedStep gives the last step whose revocations {@code keyCheck} knows
   */
  void requireCurrentKey(BooleanSupplier keyCheck, LongSupplier appliedStep) {
    isKeyCurrent = keyCheck;
    checkedStep = appliedStep;
  }

  @Nullable FillSearch getSearch() {
    return search;
  }

  int getRequestId() {
    return requestId;
  }

  long getNextStep() {
    return nextStep;
  }

  long getPosition() {
    return position;
  }

  long getDetachedNanos() {
    return detachedNanos;
  }

  @Nullable Replay getReplay() {
    return replay;
  }

  @Nullable FeedError getError() {
    return error;
  }

  boolean isAttached() {
    return ring != null;
  }

  boolean isOfGateway() {
    return isOfGateway;
  }

  boolean isFinalityOnly() {
    return filter == FeedFilter.FINALITY_ONLY;
  }

  /** A client that is not reading gets no new replay. */
  boolean needsRecords() {
    return !isFinalityOnly()
        && error == null
        && (ring != null || replay != null || sender.hasCapacity());
  }

  boolean isWaiting() {
    return needsRecords() && ring == null && replay == null;
  }

  void fail(FeedError cause) {
    error = cause;
  }

  /**
   * Attaches to {@code source} if it holds the next record among its last {@code maxLag} records.
   */
  boolean tryAttach(FeedRecordRing source, int maxLag, @Nullable Replay owner) {
    long found = source.findPosition(nextStep, nextRecordIndex, stepIndex);
    if (found == FeedRecordRing.NOT_FOUND || source.getEndPosition() - found > maxLag) {
      return false;
    }
    ring = source;
    dispatched = null;
    replay = owner;
    position = found;
    hasReachedPosition = found < source.getEndPosition();
    holdNanos = 0;
    return true;
  }

  /**
   * Joins or stays in the dispatch of its ring. Call it in each duty cycle, before the dispatch.
   */
  void requestDispatch(Function<FeedRecordRing, RecordDispatcher> dispatchers) {
    if (dispatched != null) {
      dispatched.markInUse();
    } else if (ring != null && search == null && redactor.isSelective()) {
      dispatched = dispatchers.apply(ring).addMember(redactor.listTopics());
    }
  }

  /** Returns whether the last {@link #sendRecords} left records that it could have read. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Returns whether its client reads, but its ring has not yet reached its position. */
  boolean isAwaitingPosition() {
    return !hasReachedPosition && sender.hasCapacity();
  }

  /**
   * Returns whether a replay that is far ahead should wait, which it does in a long step and for at
   * most {@code timeoutNanos} in all.
   */
  boolean tryHoldReplay(FeedRecordRing source, long timeoutNanos, long elapsedNanos) {
    boolean isInLongStep =
        nextStep > source.getCompleteStep()
            || nextRecordIndex - stepIndex > source.getCapacity() / 2;
    holdNanos += isInLongStep ? elapsedNanos : 0;
    return isInLongStep && holdNanos < timeoutNanos;
  }

  void awaitReplay(@Nullable Replay startingReplay) {
    replay = startingReplay;
  }

  /** Detaches from a replay that loses its slot at {@code replayedStep}. */
  void preempt(long replayedStep, long nowNanos) {
    starvedStep = replayedStep < nextStep - 1 ? nextStep : 0;
    detach(nowNanos);
  }

  /** Returns whether it has waited in vain for a shared replay to reach its step. */
  boolean isStarved() {
    return starvedStep == nextStep;
  }

  void detach(long nowNanos) {
    ring = null;
    dispatched = null;
    replay = null;
    detachedNanos = nowNanos;
  }

  /** Sends new epochs, then the final position if it changed or a heartbeat is due. */
  int sendFinality(long finalStep, EpochHistory history, boolean hasSequencer, long nowNanos) {
    boolean isChanged = finalStep != sentFinalStep || history.entries().size() > sentEpochCount;
    long intervalNanos = heartbeatIntervalNanos / (isChanged ? NOTICES_PER_HEARTBEAT : 1);
    if (search != null || nowNanos - finalitySentNanos < intervalNanos) {
      return 0;
    }
    MutableDirectBuffer buffer = sender.getBuffer();
    for (; sentEpochCount < history.entries().size(); sentEpochCount++) {
      EpochHistory.Entry entry = history.entries().get(sentEpochCount);
      buffer.putLong(STEP_OFFSET, entry.firstStep(), LITTLE_ENDIAN);
      buffer.putLong(FeedMessages.EPOCH_BLOCK_OFFSET, entry.firstBlockIndex(), LITTLE_ENDIAN);
      buffer.putInt(FeedMessages.EPOCH_NUMBER_OFFSET, entry.epoch(), LITTLE_ENDIAN);
      buffer.putInt(FeedMessages.EPOCH_ID_OFFSET, entry.id(), LITTLE_ENDIAN);
      sentFinalStep = -1;
      if (!sender.sendMessage(FeedMessages.EPOCH, 0, requestId, FeedMessages.EPOCH_BYTES)) {
        return 0;
      }
    }
    buffer.putLong(STEP_OFFSET, finalStep, LITTLE_ENDIAN);
    if (!sender.sendMessage(
        FeedMessages.FINALITY, hasSequencer ? 1 : 0, requestId, FeedMessages.FINALITY_BYTES)) {
      return 0;
    }
    announcedEpochCount = sentEpochCount;
    sentFinalStep = finalStep;
    finalitySentNanos = nowNanos;
    return 1;
  }

  /**
   * Sends at most one message of records, and returns a work count. It sends none while a final
   * epoch is unannounced, so that the client can check every delivered step against a later
   * history.
   */
  int sendRecords(long nowNanos, IntSupplier finalEpochCount) {
    FeedRecordRing source = ring;
    if (source == null || !sender.hasCapacity()) {
      return 0;
    }
    long progressStep = source.getCompleteStep();
    long endPosition = source.getEndPosition();
    MutableDirectBuffer buffer = sender.getBuffer();
    // Only a replay can be ahead of the applier.
    long maxStep = replay == null ? Long.MAX_VALUE : checkedStep.getAsLong();
    // A scan that skips records could pass maxStep.
    RecordDispatcher.Member member =
        source.getWord(endPosition - 1, STEP_WORD) <= maxStep ? dispatched : null;
    long scanLimit = member == null ? endPosition : Math.max(position, member.getEndPosition());
    long step = nextStep;
    long recordIndex = nextRecordIndex;
    long scanPosition = findCandidate(member, position, scanLimit);
    if (member != null) {
      member.prefetchCandidates(scanPosition, scanLimit);
    }
    int length = RECORDS_OFFSET;
    for (int count = 0;
        scanPosition < scanLimit
            && count < MAX_SCANNED_RECORDS
            && length + FeedRecord.BYTES <= buffer.capacity();
        count++, scanPosition = findCandidate(member, scanPosition + 1, scanLimit)) {
      long recordStep = source.getWord(scanPosition, STEP_WORD);
      if (recordStep > maxStep) {
        break;
      }
      long index = source.getRecordIndex(scanPosition, stepIndex);
      if (recordStep > step || (recordStep == step && index >= recordIndex)) {
        step = recordStep;
        recordIndex = index + 1;
        length += redactor.copyRecord(source, scanPosition, length);
      }
    }
    // The position also passes the records of other firms, so that it can change rings in a step.
    if (scanPosition > position) {
      long lastStep = source.getWord(scanPosition - 1, STEP_WORD);
      long lastIndex = source.getRecordIndex(scanPosition - 1, stepIndex);
      if (lastStep > step || (lastStep == step && lastIndex >= recordIndex)) {
        step = lastStep;
        recordIndex = lastIndex + 1;
      }
    }
    boolean hasAdvanced = step != nextStep || recordIndex != nextRecordIndex;
    if (scanPosition < endPosition) {
      progressStep = source.getWord(scanPosition, STEP_WORD) - 1;
    }
    if (!source.isIntact(position)) {
      detach(nowNanos);
      return 1;
    }
    // Inside a long step, an empty message tells the client that this replica is not stalled.
    boolean isProgressDue =
        (progressStep > sentProgressStep || hasAdvanced)
            && nowNanos - recordsSentNanos >= heartbeatIntervalNanos / NOTICES_PER_HEARTBEAT;
    if (length > RECORDS_OFFSET || isProgressDue) {
      // The count is read after the ring, so it includes the epoch of every scanned record.
      if (search == null && announcedEpochCount < finalEpochCount.getAsInt()) {
        return 0;
      }
      // The applier may have put a revocation into the live ring since the server's key check.
      if (!isKeyCurrent.getAsBoolean()) {
        return 0;
      }
      buffer.putLong(STEP_OFFSET, progressStep, LITTLE_ENDIAN);
      if (search != null) {
        search.scanRecords(buffer, length);
      } else if (!sender.sendMessage(FeedMessages.RECORDS, 0, requestId, length)) {
        return 0;
      }
      sentProgressStep = Math.max(sentProgressStep, progressStep);
      recordsSentNanos = nowNanos;
    }
    hasReachedPosition |= hasAdvanced;
    nextStep = Math.max(step, progressStep + 1);
    nextRecordIndex = nextStep == step ? recordIndex : 0;
    if (dispatched != null) {
      dispatched.consumeRange(position, scanPosition);
    }
    // Reaching the end is not counted, so that the server waits and its messages stay large.
    hasBacklog = position != scanPosition && scanPosition < scanLimit;
    position = scanPosition;
    return hasBacklog ? 1 : 0;
  }

  private static long findCandidate(
      RecordDispatcher.@Nullable Member member, long firstPosition, long limit) {
    return member == null ? firstPosition : member.findCandidate(firstPosition, limit);
  }
}
