package dev.novara.audit.record;

import static dev.novara.client.recovery.OpenQueue.HEADER_OFFSET;
import static dev.novara.client.recovery.OpenQueue.STEP_OFFSET;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.audit.record.CLane.Status;
import dev.novara.client.BusyCause;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderEvent;
import dev.novara.client.Response;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.EventWords;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A program on the C library, which passes what it polls to a {@link LaneListener}. It reorders
 * nothing, so the checks of the callbacks' order apply to the library.
 */
final class CLaneClient {
  // The values of enum novara_outcome.
  private static final long OPEN = 0;
  private static final long FINAL = 1;

  private final CLane lane;
  private final LaneListener listener;
  private final MemorySegment scratch = Arena.ofAuto().allocate(Response.ENTRY_BYTES, Long.BYTES);
  private final Response response = new Response((_, _) -> BusyCause.UNKNOWN);
  private final OrderEvent event = new OrderEvent();
  private final Deque<Request> unansweredRequests = new ArrayDeque<>();

  // Each element holds the words of a Response or an OrderEvent.
  private final Deque<long[]> openResults = new ArrayDeque<>();
  private final Deque<long[]> openEvents = new ArrayDeque<>();

  private long nextSequence;
  private long nextEventSequence;

  /** Every event before this step is final and was delivered. */
  private long completeEventStep;

  /** No unanswered request was applied before this step. */
  private long answeredStep;

  private long finalResultCount;
  private Status endStatus = Status.OK;

  /** {@code lane} must be open, with its events at {@code firstStep}. */
  CLaneClient(
      CLane lane,
      LaneListener listener,
      long firstStep,
      long nextSequence,
      long nextEventSequence) {
    this.lane = lane;
    this.listener = listener;
    this.nextSequence = nextSequence;
    this.nextEventSequence = nextEventSequence;
    completeEventStep = firstStep;
    answeredStep = firstStep;
  }

  long getNextSequence() {
    return nextSequence;
  }

  long getFinalResultCount() {
    return finalResultCount;
  }

  /** Returns OK until the library has reported that the program must continue from the feed. */
  Status getEndStatus() {
    return endStatus;
  }

  /** Returns the first step that can have a result or an event without an outcome. */
  long getResumeStep() {
    long step = Math.min(completeEventStep, answeredStep);
    return Math.min(step, openResults.stream().mapToLong(CLaneClient::getStep).min().orElse(step));
  }

  boolean offerRequest(Request request) {
    Status status =
        lane.callFunction(
            "offer_request",
            request.firm(),
            request.type(),
            request.flags(),
            request.orderId(),
            request.targetOrderId(),
            request.price(),
            request.quantity());
    if (!checkStatus(status)) {
      return false;
    }
    unansweredRequests.add(request);
    nextSequence++;
    return true;
  }

  /** Returns the count of first responses and events. */
  int poll() {
    int count = 0;
    for (; checkStatus(lane.callFunction("poll_response")); count++) {
      deliverResponse();
    }
    // The events of these outcomes must precede the next NOT_READY.
    long[] resultOutcomes =
        openResults.stream().mapToLong(this::readOutcome).takeWhile(code -> code != OPEN).toArray();
    endDecidedEvents();
    for (; checkStatus(lane.callFunction("poll_event")); count++) {
      deliverEvent();
    }
    if (openEvents.isEmpty()) {
      completeEventStep = lane.getWord(8);
    }
    if (endStatus == Status.OK) {
      endResults(resultOutcomes);
    }
    if (unansweredRequests.isEmpty()) {
      answeredStep = completeEventStep;
    }
    return count;
  }

  private void deliverResponse() {
    long sequence = nextSequence - unansweredRequests.size();
    Request request = unansweredRequests.removeFirst();
    long code = lane.getWord(3);
    var words = new long[Response.ENTRY_BYTES / Long.BYTES];
    words[HEADER_OFFSET / Long.BYTES] =
        lane.getWord(0) << Integer.SIZE
            | code << Response.CODE_SHIFT
            | StepBatch.packHeader(request.firm(), request.type(), request.flags());
    words[STEP_OFFSET / Long.BYTES] = lane.getWord(1);
    words[Response.SEQUENCE_OFFSET / Long.BYTES] = sequence;
    words[Response.CLIENT_ORDER_ID_OFFSET / Long.BYTES] = lane.getWord(2);
    words[Response.TARGET_ORDER_ID_OFFSET / Long.BYTES] = request.targetOrderId();
    words[Response.PRICE_QUANTITY_OFFSET / Long.BYTES] =
        StepBatch.packPriceQuantity(request.price(), request.quantity());
    words[Response.DETAIL_OFFSET / Long.BYTES] = lane.getWord(4);
    listener.onResponse(response.wrap(copyToScratch(words)));
    if (code != Response.BUSY_CODE) {
      openResults.add(words);
    }
  }

  private void deliverEvent() {
    var words = new long[OrderEvent.ENTRY_BYTES / Long.BYTES];
    words[HEADER_OFFSET / Long.BYTES] =
        EventWords.packHeader(
            (int) lane.getWord(0),
            (int) lane.getWord(4),
            (int) lane.getWord(3),
            (int) lane.getWord(5));
    words[STEP_OFFSET / Long.BYTES] = lane.getWord(1);
    words[OrderEvent.SEQUENCE_OFFSET / Long.BYTES] = nextEventSequence++;
    words[OrderEvent.ORDER_ID_OFFSET / Long.BYTES] = lane.getWord(2);
    words[OrderEvent.PRICE_QUANTITY_OFFSET / Long.BYTES] =
        lane.getWord(7) << Integer.SIZE | lane.getWord(6);
    if (!openEvents.isEmpty() && getEpoch(openEvents.getLast()) != getEpoch(words)) {
      endDecidedEvents();
    }
    listener.onEvent(event.wrap(copyToScratch(words)));
    openEvents.add(words);
  }

  private void endDecidedEvents() {
    for (long outcome;
        !openEvents.isEmpty() && (outcome = readOutcome(openEvents.getFirst())) != OPEN; ) {
      event.wrap(copyToScratch(openEvents.removeFirst()));
      if (outcome == FINAL) {
        completeEventStep = event.getStep();
        listener.onEventFinal(event);
      } else {
        listener.onEventRevoked(event);
      }
    }
  }

  private void endResults(long[] outcomes) {
    for (long outcome : outcomes) {
      response.wrap(copyToScratch(openResults.removeFirst()));
      if (outcome == FINAL) {
        answeredStep = Math.max(answeredStep, response.getStep());
        finalResultCount++;
        listener.onFinal(response);
      } else {
        listener.onRevoked(response);
      }
    }
  }

  private long readOutcome(long[] words) {
    return checkStatus(lane.callFunction("read_outcome", getEpoch(words), getStep(words)))
        ? lane.getWord(0)
        : OPEN;
  }

  /** Returns true for OK, and throws for a status that no fault of the audit can cause. */
  private boolean checkStatus(Status status) {
    switch (status) {
      case OK, NOT_READY, RING_FULL, CLOSED_INTERVAL -> {}
      case EVENTS_LOST, DIRECTORY_REPLACED -> endStatus = status;
      default -> throw new IllegalStateException("the C library returned " + status);
    }
    return status == Status.OK;
  }

  private long copyToScratch(long[] words) {
    MemorySegment.copy(words, 0, scratch, JAVA_LONG, 0, words.length);
    return scratch.address();
  }

  private static long getEpoch(long[] words) {
    return words[HEADER_OFFSET / Long.BYTES] >>> Integer.SIZE;
  }

  private static long getStep(long[] words) {
    return words[STEP_OFFSET / Long.BYTES];
  }
}
