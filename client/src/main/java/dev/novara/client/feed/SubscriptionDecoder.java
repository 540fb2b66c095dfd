package dev.novara.client.feed;

import static dev.novara.protocol.feed.FeedMessages.RECORDS_OFFSET;
import static dev.novara.protocol.feed.FeedMessages.STEP_OFFSET;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.feed.RecordChunks;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.agrona.DirectBuffer;

/**
 * Validates a subscription's messages, turns them into callbacks and holds the position from which
 * the next replica continues. Each message is validated before any of it is delivered.
 */
final class SubscriptionDecoder {

  private final FeedListener listener;
  private final FeedStep step = new FeedStep();
  private final FeedEvent event = new FeedEvent();
  private final ChunkAssembler assembler = new ChunkAssembler();
  private final List<EpochHistory.Entry> receivedEpochs = new ArrayList<>();
  private EpochHistory history = EpochHistory.EMPTY;
  private long finalStep = -1;
  private long highestFinalStep;

  /** The highest step of a delivered record or progress step. Its FINALITY may be outstanding. */
  private long highestDeliveredStep;

  /** The last common step of a reported divergence, or -1. */
  private long lastCommonStep = -1;

  private EpochHistory commonHistory = EpochHistory.EMPTY;

  private FeedFilter filter = FeedFilter.FINALITY_ONLY;
  private StartCheck startCheck = StartCheck.NONE;
  private int requestId;

  /** Changes only in {@link #setPosition}. One subscription has a request for each connection. */
  private int subscriptionId;

  private long nextStep = 1;
  private long nextRecordIndex;
  private long completeStep;

  /** The step of this subscription's latest record callback, or 0. Earlier steps are complete. */
  private long lastRecordStep;

  SubscriptionDecoder(FeedListener listener) {
    this.listener = listener;
  }

  /** Without an {@code incarnation}, the earlier steps are of the known history. */
  void setPosition(long fromStep, FeedFilter filter, OptionalLong incarnation) {
    if (fromStep - 1 <= lastCommonStep) {
      // The caller has discarded the steps of the lost history.
      history = commonHistory;
      highestFinalStep = lastCommonStep;
      highestDeliveredStep = lastCommonStep;
      lastCommonStep = -1;
    }
    long expected = incarnation.orElseGet(() -> findIncarnation(Long.MAX_VALUE));
    startCheck =
        fromStep == 1
                || filter == FeedFilter.FINALITY_ONLY
                || expected == FeedClient.ANY_INCARNATION
            ? StartCheck.NONE
            : new StartCheck(fromStep, expected);
    this.filter = filter;
    nextStep = fromStep;
    nextRecordIndex = 0;
    completeStep = fromStep - 1;
    lastRecordStep = 0;
    assembler.reset();
    subscriptionId++;
    finalStep = -1;
    cancelRequest();
  }

  /** Returns the request that continues after the last delivered record. */
  FeedRequest startRequest() {
    cancelRequest();
    receivedEpochs.clear();
    return new FeedRequest(
        FeedRequest.SUBSCRIBE,
        FeedMessages.encodeEnum(filter),
        requestId,
        nextStep,
        nextRecordIndex);
  }

  /** Ends the delivery of the current request, also from inside a callback. */
  void cancelRequest() {
    requestId = (requestId + 1) & Integer.MAX_VALUE;
  }

  /** Returns whether no replica's history has been accepted yet. */
  boolean isHistoryUnknown() {
    return history.entries().isEmpty();
  }

  /** Returns the last epoch that the current request has received, or 0. */
  int getLastReceivedEpoch() {
    return receivedEpochs.isEmpty() ? 0 : receivedEpochs.getLast().epoch();
  }

  int getRequestId() {
    return requestId;
  }

  long getCompleteStep() {
    return Math.max(completeStep, lastRecordStep - 1);
  }

  long getIncarnation(long knownStep) {
    return startCheck.hasReached(history.getLastEpoch())
        ? findIncarnation(knownStep)
        : startCheck.incarnation();
  }

  private long findIncarnation(long knownStep) {
    for (EpochHistory.Entry entry : history.entries().reversed()) {
      if (entry.firstStep() <= knownStep) {
        return history.getIncarnation(entry.epoch());
      }
    }
    return 0;
  }

  /** Returns whether the subscription expects no record up to {@code lastStep}. */
  boolean isCompleteThrough(long lastStep) {
    return filter == FeedFilter.FINALITY_ONLY || completeStep >= lastStep;
  }

  /** Validates a subscription message of the current request and stores any epoch entry. */
  void acceptMessage(int type, DirectBuffer buffer, int offset, int length) {
    switch (type) {
      case FeedMessages.EPOCH -> acceptEpoch(buffer, offset, length);
      case FeedMessages.FINALITY -> {
        FeedMessages.checkLength(length == FeedMessages.FINALITY_BYTES, length);
        if (receivedEpochs.size() > history.entries().size()) {
          history = new EpochHistory(receivedEpochs);
          finalStep = -1;
        }
        startCheck.verifyHistory(history, buffer.getLong(offset + STEP_OFFSET, LITTLE_ENDIAN));
      }
      case FeedMessages.RECORDS -> validateRecords(buffer, offset, length);
      default -> throw new MalformedDataException("feed message has the invalid type " + type);
    }
  }

  /** Delivers a final position, unless a replica that was further ahead has delivered it. */
  void deliverFinality(long replicaFinalStep) {
    if (replicaFinalStep > finalStep && receivedEpochs.size() == history.entries().size()) {
      int startSubscriptionId = subscriptionId;
      highestFinalStep = Math.max(highestFinalStep, replicaFinalStep);
      listener.onFinality(replicaFinalStep, history);
      if (subscriptionId == startSubscriptionId) {
        finalStep = replicaFinalStep;
      }
    }
  }

  /** The position passes a record only once its callback has returned. */
  void deliverRecords(DirectBuffer buffer, int offset, int length) {
    int startRequestId = requestId;
    int startSubscriptionId = subscriptionId;
    for (int position = RECORDS_OFFSET; position < length; position += FeedRecord.BYTES) {
      step.wrap(buffer, offset + position);
      long recordStep = step.getStep();
      long recordIndex = getPositionIndex();
      highestDeliveredStep = Math.max(highestDeliveredStep, recordStep);
      lastRecordStep = recordStep;
      if (step.getKind() == FeedRecord.KIND_STEP) {
        listener.onStep(step);
      } else if (step.getKind() == RecordChunks.KIND) {
        assembler.deliverChunk(buffer, offset + position, listener);
      } else {
        event.wrap(buffer, offset + position);
        listener.onEvent(event);
      }
      if (subscriptionId != startSubscriptionId) {
        return;
      }
      nextStep = recordStep;
      nextRecordIndex = recordIndex + 1;
      if (requestId != startRequestId) {
        return;
      }
    }
    long progressStep = buffer.getLong(offset + STEP_OFFSET, LITTLE_ENDIAN);
    if (progressStep > completeStep) {
      deliverProgress(progressStep);
    }
  }

  private long getPositionIndex() {
    return RecordChunks.getPositionIndex(
        step.getWord(FeedRecord.HEADER_WORD),
        step.getWord(FeedRecord.DETAIL_WORD),
        RecordChunks.getStepIndex(filter));
  }

  private void deliverProgress(long progressStep) {
    int startSubscriptionId = subscriptionId;
    long previousStep = completeStep;
    completeStep = progressStep;
    highestDeliveredStep = Math.max(highestDeliveredStep, progressStep);
    try {
      listener.onProgress(progressStep);
    } catch (Throwable failure) {
      if (subscriptionId == startSubscriptionId) {
        completeStep = previousStep;
      }
      throw failure;
    }
    if (subscriptionId == startSubscriptionId && progressStep >= nextStep) {
      nextStep = progressStep + 1;
      nextRecordIndex = 0;
    }
  }

  private void acceptEpoch(DirectBuffer buffer, int offset, int length) {
    FeedMessages.checkLength(length == FeedMessages.EPOCH_BYTES, length);

    var entry =
        new EpochHistory.Entry(
            buffer.getInt(offset + FeedMessages.EPOCH_NUMBER_OFFSET, LITTLE_ENDIAN),
            buffer.getLong(offset + STEP_OFFSET, LITTLE_ENDIAN),
            buffer.getLong(offset + FeedMessages.EPOCH_BLOCK_OFFSET, LITTLE_ENDIAN),
            buffer.getInt(offset + FeedMessages.EPOCH_ID_OFFSET, LITTLE_ENDIAN));
    if (entry.firstStep() < 1) {
      throw new MalformedDataException("epoch has the invalid first step " + entry.firstStep());
    }
    int index = receivedEpochs.size();
    if (index < history.entries().size() && !entry.equals(history.entries().get(index))) {
      throw createDivergence(
          Math.min(entry.firstStep(), history.entries().get(index).firstStep()) - 1);
    }
    int previousEpoch = index == 0 ? 0 : receivedEpochs.getLast().epoch();
    boolean isNewIncarnation =
        Incarnations.getGeneration(entry.epoch()) != Incarnations.getGeneration(previousEpoch);

    if (index >= history.entries().size() && entry.firstStep() <= getKnownFinalStep()) {
      throw createDivergence(entry.firstStep() - 1);
    }
    if (isNewIncarnation) {
      startCheck.verifyIncarnation(previousEpoch, entry);
    }
    receivedEpochs.add(entry);
  }

  private long getKnownFinalStep() {
    return Math.max(highestFinalStep, highestDeliveredStep);
  }

  private HistoryDivergedException createDivergence(long commonStep) {
    lastCommonStep = commonStep;
    commonHistory =
        history.getFirstEntries(Math.min(receivedEpochs.size(), history.entries().size()));
    var exception = new HistoryDivergedException(commonStep, getKnownFinalStep());
    return filter == FeedFilter.FINALITY_ONLY ? exception : exception.limitTo(completeStep);
  }

  private void validateRecords(DirectBuffer buffer, int offset, int length) {
    FeedMessages.checkLength(
        length >= RECORDS_OFFSET && (length - RECORDS_OFFSET) % FeedRecord.BYTES == 0, length);
    int stepIndex = RecordChunks.getStepIndex(filter);
    if (filter == FeedFilter.GATEWAY) {
      assembler.validateChunks(buffer, offset + RECORDS_OFFSET, offset + length);
    }
    long expectedStep = nextStep;
    long expectedIndex = nextRecordIndex;
    for (int position = RECORDS_OFFSET; position < length; position += FeedRecord.BYTES) {
      step.wrap(buffer, offset + position);
      long index = getPositionIndex();
      boolean isValid;
      if (step.getStep() == expectedStep) {
        isValid = filter == FeedFilter.ALL ? index == expectedIndex : index >= expectedIndex;
      } else if (filter == FeedFilter.ALL) {
        isValid = step.getStep() == expectedStep + 1 && index == 0 && expectedIndex > 0;
      } else {
        isValid = step.getStep() > expectedStep && index >= 0;
      }
      boolean isStep = step.getKind() == FeedRecord.KIND_STEP;
      boolean isChunk = step.getKind() == RecordChunks.KIND;
      if (!isValid
          || isStep != (index == stepIndex)
          || isChunk != (index < stepIndex)
          || index > Integer.MAX_VALUE) {
        throw new MalformedDataException(
            "record %d of step %d cannot follow record %d of step %d"
                .formatted(index, step.getStep(), expectedIndex - 1, expectedStep));
      }
      expectedStep = step.getStep();
      expectedIndex = index + 1;
    }
    long progressStep = buffer.getLong(offset + STEP_OFFSET, LITTLE_ENDIAN);
    long lastStartedStep = expectedIndex > 0 ? expectedStep : expectedStep - 1;
    startCheck.verifyHistory(history, Math.max(progressStep, lastStartedStep));
    if (progressStep == Long.MAX_VALUE
        || (filter == FeedFilter.ALL && progressStep > lastStartedStep)) {
      throw new MalformedDataException(
          "progress step " + progressStep + " skips the records after step " + lastStartedStep);
    }
  }
}
