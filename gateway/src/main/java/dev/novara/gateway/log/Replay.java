package dev.novara.gateway.log;

import dev.novara.client.RequestType;
import dev.novara.client.remote.MessageWriter;
import dev.novara.client.remote.codec.EventEncoder;
import dev.novara.client.remote.codec.EventGapEncoder;
import dev.novara.client.remote.codec.FinalityEncoder;
import dev.novara.client.remote.codec.ReplayedRejectionEncoder;
import dev.novara.client.remote.codec.ReplayedStepEncoder;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.lane.EventWords;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One firm's final records from a client's resume step through its fence, as messages of the binary
 * protocol. The follower's thread produces them, and a session's thread takes them.
 */
public final class Replay {
  /** The producer pauses while this much is untaken. */
  static final int MAX_QUEUED_BYTES = 256 << 10;

  public enum Status {
    RUNNING,
    COMPLETE,
    /** This gateway gets no records from the replicas now. */
    STALLED,
    /** No replica has the first step. */
    FAILED
  }

  /**
   * {@code history} names the epoch of each step of {@code messages}. If the status is COMPLETE,
   * the replay has ended at {@code fenceStep}.
   */
  public record Chunk(
      EpochHistory history,
      MessageWriter messages,
      Status status,
      long fenceStep,
      String failure) {}

  final int firm;
  final int fenceEpoch;

  /** The last step of the replay. Only the follower's thread uses it. */
  long fenceStep;

  /** The step of the next record, or 0 to report the earlier steps as a gap. */
  long nextStep;

  long nextRecordIndex;
  @Nullable CompletableFuture<Long> firstOrderStepQuery;
  boolean isFirstOrderStepKnown;
  boolean isInBackfill;

  private final Queue<Chunk> chunks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private final EventBatch singleEvent = new EventBatch(1);
  private final EventEncoder eventEncoder = new EventEncoder();
  private final ReplayedStepEncoder stepEncoder = new ReplayedStepEncoder();
  private final ReplayedRejectionEncoder rejectionEncoder = new ReplayedRejectionEncoder();
  private final EventWords.Consumer ownEventWriter = this::appendOwnEvent;
  private MessageWriter messages = new MessageWriter();
  private long reportedStep;
  private long firstOrderStep;
  private volatile boolean isEnded;
  private volatile long requestedFenceStep;

  /** Whether a record after the fence has been skipped, so that the fence cannot move. */
  private boolean hasPassedFence;

  /** A {@code resumeStep} of 0 starts after the fence. */
  public Replay(int firm, long resumeStep, int fenceEpoch, long fenceStep) {
    this.firm = firm;
    this.fenceEpoch = fenceEpoch;
    this.fenceStep = fenceStep;
    nextStep = resumeStep;
    reportedStep = resumeStep - 1;
  }

  /** Encodes the {@link EventWords} of a final or provisional event. */
  public static void encodeEvent(
      EventEncoder encoder, long header, long step, long orderId, long priceQuantity) {
    encoder
        .step(step)
        .clientOrderId(orderId)
        .price((int) priceQuantity)
        .quantity((int) (priceQuantity >>> 32))
        .epoch(EventWords.unpackEpoch(header))
        .kind((short) EventWords.unpackKind(header))
        .side((short) EventWords.unpackSide(header));
  }

  /** Removes the next chunk. One whose status is not RUNNING is the last. */
  public @Nullable Chunk pollChunk() {
    Chunk chunk = chunks.poll();
    if (chunk != null) {
      queuedBytes.addAndGet(-chunk.messages.getByteCount());
    }
    return chunk;
  }

  /** Asks to continue through {@code step} of the fence's epoch. The replay may end before. */
  public void requestExtension(long step) {
    requestedFenceStep = step;
  }

  /** Call it before records are added. */
  void applyExtension() {
    if (nextStep > 0 && nextStep <= fenceStep && !hasPassedFence) {
      fenceStep = Math.max(fenceStep, requestedFenceStep);
    }
  }

  public void cancel() {
    isEnded = true;
  }

  boolean isEnded() {
    return isEnded;
  }

  boolean hasCapacity() {
    return queuedBytes.get() + messages.getByteCount() < MAX_QUEUED_BYTES;
  }

  /**
   * Skips the steps before the firm's first order for a client that has never been bound. Any other
   * can have an unanswered request, whose logged rejection is no order.
   */
  void setFirstOrderStep(long step) {
    firstOrderStep = step;
    isFirstOrderStepKnown = true;
    if (nextStep == 0) {
      if (firstOrderStep <= fenceStep) {
        messages.append(new EventGapEncoder()).firstStep(firstOrderStep).lastStep(fenceStep);
      }
      advanceTo(fenceStep + 1);
    }
    if (nextStep == 1) {
      trySkipToFirstOrder();
    }
  }

  /** Returns false if the position is not before the firm's first order. */
  boolean trySkipToFirstOrder() {
    long previousStep = nextStep;
    advanceTo(Math.min(firstOrderStep, fenceStep + 1));
    return nextStep > previousStep;
  }

  /**
   * Takes a record that concerns the firm, unless it precedes the position or follows the fence.
   */
  void addRecord(FeedRecord record) {
    long step = record.getStep();
    hasPassedFence |= step > fenceStep;
    if (step > fenceStep
        || step < nextStep
        || (step == nextStep && record.getRecordIndex() < nextRecordIndex)) {
      return;
    }
    nextStep = step;
    nextRecordIndex = record.getRecordIndex() + 1;
    switch (record) {
      case FeedStep rejection when !isRequest(rejection) ->
          messages
              .append(rejectionEncoder)
              .step(step)
              .tag(rejection.getRejectionTag())
              .epoch(rejection.getEpoch())
              .resultCode((short) rejection.getResultCode());
      case FeedStep _ -> {
        messages.append(stepEncoder);
        for (int word = 0; word < FeedRecord.WORD_COUNT; word++) {
          stepEncoder.stepRecord(word, record.getWord(word));
        }
      }
      case FeedEvent event ->
          EventWords.split(event.getEpoch(), event.copyTo(singleEvent), 0, ownEventWriter);
    }
  }

  /** Returns whether {@code step} is a request that a client of its firm can have sent. */
  static boolean isRequest(FeedStep step) {
    return RequestType.fromCode(step.getType()) != RequestType.INVALID;
  }

  /** Records that every record before {@code step} has been added. */
  void advanceTo(long step) {
    if (step > nextStep) {
      nextStep = step;
      nextRecordIndex = 0;
    }
  }

  /** Passes on what was added. {@code history} must name the epochs through {@code knownStep}. */
  void publishProgress(EpochHistory history, long knownStep) {
    long completeStep = Math.min(nextStep - 1, Math.min(knownStep, fenceStep));
    if (completeStep > reportedStep) {
      reportedStep = completeStep;
      messages.append(new FinalityEncoder()).step(completeStep);
    }
    if (messages.getByteCount() > 0) {
      publishChunk(history, Status.RUNNING, "");
    }
  }

  void complete(EpochHistory history) {
    publishChunk(history, Status.COMPLETE, "");
    isEnded = true;
  }

  void fail(Status status, String failure) {
    messages = new MessageWriter();
    publishChunk(EpochHistory.EMPTY, status, failure);
    isEnded = true;
  }

  private void publishChunk(EpochHistory history, Status status, String failure) {
    queuedBytes.addAndGet(messages.getByteCount());
    chunks.add(new Chunk(history, messages, status, fenceStep, failure));
    messages = new MessageWriter();
  }

  private void appendOwnEvent(long header, long step, long orderId, long priceQuantity) {
    if (EventWords.unpackFirm(header) == firm) {
      encodeEvent(messages.append(eventEncoder), header, step, orderId, priceQuantity);
    }
  }
}
