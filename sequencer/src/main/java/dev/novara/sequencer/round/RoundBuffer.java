package dev.novara.sequencer.round;

import static dev.novara.protocol.StepBatch.WORDS_PER_STEP;

import dev.novara.book.OrderBook;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;
import java.util.Objects;

/**
 * The private copy of one round's requests. Each is read from its slot once, validated, applied to
 * the book and answered in its slot, so a client cannot change what was matched or is logged.
 */
final class RoundBuffer {
  private final SharedMemory memory;
  private final OrderBook book;
  private final long[] words;
  private final long[] results;

  /** In the layout of {@link RequestSlots}. */
  private final long[] requests;

  private final StepBatch warmUpSteps = new StepBatch(3);

  private final long[] appliedCounts;
  private int requestCount;
  private int appliedCount;

  /** Keeps the loads of {@link RequestSlots#loadSlots} from being optimized away. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /** {@code appliedCounts} accumulates the count of responses for each lane. */
  RoundBuffer(SharedMemory memory, OrderBook book, int capacity, long[] appliedCounts) {
    this.appliedCounts = appliedCounts;
    this.memory = memory;
    this.book = book;
    words = new long[capacity * WORDS_PER_STEP];
    requests = new long[capacity * RequestSlots.WORDS];
    results = new long[capacity * OrderBook.WORDS_PER_RESULT];
  }

  /** Selects at most {@code limit} swept requests. It leaves the previous round's words intact. */
  void selectRequests(LaneSweeper sweeper, int limit) {
    requestCount = sweeper.selectRequests(limit, requests);
  }

  /**
   * Copies the selected requests. Leaves out those that are already answered by {@code
   * cutoffNanos}, and those whose own slack ends before {@code commitNanos}. Returns the count of
   * requests that were left out.
   */
  int readRequests(long cutoffNanos, long commitNanos) {
    int selectedCount = requestCount;
    long end = getOffset(selectedCount);
    prefetchSink = RequestSlots.loadSlots(memory, requests, end);
    end =
        RequestSlots.copyRequests(
            memory, requests, end, words, book.getControls(), cutoffNanos, commitNanos);
    requestCount = (int) end / RequestSlots.WORDS;
    appliedCount = 0;
    return selectedCount - requestCount;
  }

  /**
   * Applies requests up to index {@code endIndex}. Returns false if a long order ended the round.
   */
  boolean applyRequests(int endIndex) {
    appliedCount = book.applyStaged(endIndex);
    return !book.isPending();
  }

  /** Answers the applied requests in their slots. */
  void writeResponses(int epoch) {
    book.copyResults(results);
    writeResponses(results, appliedCount, book.getLastStep() - appliedCount, epoch);
  }

  /** Answers the first {@code count} requests with {@link OrderBook#copyResults copied} results. */
  void writeResponses(long[] copiedResults, int count, long committedStep, int epoch) {
    // A later entry holds a stale or null slot address, which the loop would not notice.
    Objects.checkIndex(count, requestCount + 1);
    RequestSlots.writeResponses(
        memory, requests, getOffset(count), copiedResults, appliedCounts, committedStep, epoch);
  }

  /** Takes the lines for {@code count} requests from the threads that last read this buffer. */
  void claimLines(int count) {
    CacheLines.claimLines(words, (long) count * WORDS_PER_STEP);
    CacheLines.claimLines(requests, getOffset(count));
  }

  /**
   * Takes the lines of the requests' slots before their results exist. No client reads the step of
   * a slot without a response, and only the calling thread writes responses.
   */
  void claimSlots() {
    for (int index = 0, count = requestCount; index < count; index++) {
      memory.putLong(getSlot(index) + LaneLayout.STEP_OFFSET, 0);
    }
  }

  /** Opens a level, joins it and cancels an order for {@code firm}, and rolls all that back. */
  void warmBook(int firm) {
    long orderId = book.getLastOrderId(firm) + 1;
    warmUpSteps.setCount(0);
    warmUpSteps.add(firm, OrderType.LIMIT, OrderFlags.BUY, orderId, 1, 1, 0);
    warmUpSteps.add(firm, OrderType.LIMIT, OrderFlags.BUY, orderId + 1, 1, 1, 0);
    warmUpSteps.add(firm, OrderType.CANCEL, 0, orderId + 2, 0, 0, orderId);
    System.arraycopy(warmUpSteps.getWords(), 0, words, 0, warmUpSteps.getWords().length);
    appliedCount = 0;
    book.stage(words, 0, warmUpSteps.getCount());
    applyRequests(warmUpSteps.getCount());
    book.rollback();
  }

  /** Makes a step that the venue issues the round's only step, and applies it. */
  void applyVenueStep(long[] stepWords) {
    System.arraycopy(stepWords, 0, words, 0, WORDS_PER_STEP);
    requestCount = 0;
    appliedCount = 0;
    book.apply(words[0], words[1], words[2], words[3]);
  }

  /** Undoes a lost round. Its responses must be gone before the next commit reuses their steps. */
  void rollBack() {
    clearResponses(appliedCount);
    book.rollback();
  }

  void clearResponses(int count) {
    for (int index = 0; index < count; index++) {
      memory.putLong(getSlot(index) + LaneLayout.RESPONSE_OFFSET, 0);
      appliedCounts[(int) RequestSlots.getLaneIndex(requests, getOffset(index))]--;
    }
  }

  /** Records the latencies of the first {@code count} requests, which {@code decision} just won. */
  void recordLatencies(int count, DecisionWriter decision, int boundNanos, RoundCounters counters) {
    if (decision.getAgeNanos() <= Math.min(boundNanos, counters.getMaxResponseNanos())) {
      return;
    }
    for (int index = 0; index < count; index++) {
      counters.recordResponse(decision.getCommitNanos() - getTimestamp(index), boundNanos);
    }
  }

  long[] getWords() {
    return words;
  }

  int getRequestCount() {
    return requestCount;
  }

  int getAppliedCount() {
    return appliedCount;
  }

  /** Returns the earliest timestamp of the copied requests. */
  long getOldestNanos() {
    long oldestNanos = Long.MAX_VALUE;
    for (int index = 0; index < requestCount; index++) {
      oldestNanos = Math.min(oldestNanos, getTimestamp(index));
    }
    return oldestNanos;
  }

  private static long getOffset(int index) {
    return (long) index * RequestSlots.WORDS;
  }

  private long getSlot(int index) {
    return RequestSlots.getSlot(requests, getOffset(index));
  }

  private long getTimestamp(int index) {
    return RequestSlots.getTimestamp(requests, getOffset(index));
  }
}
