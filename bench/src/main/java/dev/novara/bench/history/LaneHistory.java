package dev.novara.bench.history;

import dev.novara.bench.load.Fingerprints;
import dev.novara.bench.load.RecordingRing;
import dev.novara.bench.load.Records;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one lane's recording, and checks the promises that need no log: each request has one first
 * response, each result and event has one outcome, and final steps ascend. What became final goes
 * to the lane's digests.
 */
public final class LaneHistory {
  private static final long BUSY_CONTENT = 0;

  private final int lane;
  private final RecordingRing ring;
  private final StepDigest resultDigest;
  private final StepDigest eventDigest;
  private final RequestListener listener;
  private final Violations violations;
  private final ArrayDeque<RecordedRequest> freeRequests = new ArrayDeque<>();
  private final ArrayDeque<RecordedRequest> unansweredRequests = new ArrayDeque<>();
  private final ArrayDeque<RecordedRequest> openResults = new ArrayDeque<>();
  private final ArrayDeque<RecordedRequest> openEvents = new ArrayDeque<>();
  private final List<RecordedRequest> lastBatch = new ArrayList<>();
  private final List<RecordedRequest> unobservedResponses = new ArrayList<>();
  private final List<RecordedRequest> unobservedOutcomes = new ArrayList<>();
  private final NoticeLog responseLog = new NoticeLog();
  private final NoticeLog outcomeLog = new NoticeLog();
  private final NoticeLog eventLog = new NoticeLog();
  private final NoticeLog eventOutcomeLog = new NoticeLog();
  private int phaseIndex = Records.UNTIMED_PHASE;
  private int epoch;
  private long skewNanos;
  private long nextSequence;
  private long lastEventSequence = -1;

  public LaneHistory(
      int lane,
      RecordingRing ring,
      HistoryDigests digests,
      RequestListener listener,
      Violations violations) {
    this.lane = lane;
    this.ring = ring;
    this.listener = listener;
    this.violations = violations;
    resultDigest = digests.getResults(lane);
    eventDigest = digests.getEvents(lane);
  }

  /** Reads the records that start before {@code endPosition}, which must not exceed the tail. */
  public void readRecords(long endPosition) {
    while (ring.getPosition() < endPosition) {
      long word = ring.takeWord();
      long value = Records.getValue(word);
      switch (Records.getTag(word)) {
        case Records.ATTACH -> readAttach(value);
        case Records.PHASE -> phaseIndex = (int) value;
        case Records.LAG -> listener.onLag(phaseIndex, value);
        case Records.SKEW -> skewNanos = value;
        case Records.BATCH -> readBatch(value, ring.takeWord());
        case Records.TIMESTAMP -> readTimestamp(value);
        case Records.PUBLISHED -> readPublished(value);
        case Records.BUSY -> readBusyRun(value);
        case Records.EPOCH -> epoch = (int) value;
        case Records.RESULT -> readResult(value, ring.takeWord());
        case Records.FINAL -> readOutcome(value, true);
        case Records.REVOKED -> readOutcome(value, false);
        case Records.EVENT -> readEvent(value, ring.takeWord(), ring.takeWord());
        case Records.EVENT_FINAL -> readEventOutcome(value, true);
        case Records.EVENT_REVOKED -> readEventOutcome(value, false);
        case Records.OBSERVED -> readObserved(value);
        default ->
            throw new IllegalStateException("unknown tag in record " + Long.toHexString(word));
      }
    }
    ring.commitReads();
  }

  /** Reports what is still open. The recording ended at {@code endNanos}, and was read in full. */
  public void finishRecording(long endNanos) {
    readObserved(endNanos);
    unansweredRequests.forEach(listener::onUnanswered);
    reportOpen(unansweredRequests, "requests have no first response");
    reportOpen(openResults, "results are neither final nor revoked");
    reportOpen(openEvents, "events are neither final nor revoked");
  }

  private void readAttach(long attachSequence) {
    // A killed process may have recorded a batch that it never published.
    while (!lastBatch.isEmpty() && lastBatch.getLast().sequence >= attachSequence) {
      unansweredRequests.removeLastOccurrence(lastBatch.removeLast());
    }
    lastBatch.clear();
    nextSequence = attachSequence;
    List.of(responseLog, outcomeLog, eventLog, eventOutcomeLog).forEach(NoticeLog::allowRedelivery);
  }

  private void readBatch(long sendNanos, long batch) {
    int enqueuedCount = Records.getEnqueuedCount(batch);
    long cancelMask = Records.getCancelMask(batch);
    for (int index = 0; index < enqueuedCount; index++) {
      RecordedRequest request = acquireRequest(nextSequence++);
      request.phaseIndex = phaseIndex;
      request.isCancel = (cancelMask >>> index & 1) != 0;
      request.stageNanos = sendNanos;
      request.sendNanos = sendNanos;
      request.timestampNanos = sendNanos + skewNanos;
      request.publishedNanos = RecordedRequest.NEVER;
      unansweredRequests.addLast(request);
      lastBatch.add(request);
    }
    skewNanos = 0;
    int refusedCount = Records.getOfferedCount(batch) - enqueuedCount;
    if (refusedCount > 0) {
      listener.onRefused(
          phaseIndex, sendNanos, refusedCount, Long.bitCount(cancelMask >>> enqueuedCount));
    }
  }

  private void readTimestamp(long timestampNanos) {
    for (int index = 0; index < lastBatch.size(); index++) {
      lastBatch.get(index).sendNanos = timestampNanos;
      lastBatch.get(index).timestampNanos = timestampNanos;
    }
  }

  private void readPublished(long publishedNanos) {
    for (int index = 0; index < lastBatch.size(); index++) {
      lastBatch.get(index).publishedNanos = publishedNanos;
    }
    lastBatch.clear();
  }

  private void readBusyRun(long busyRun) {
    for (int index = 0; index < Records.getBusyCount(busyRun); index++) {
      readBusy(Records.getFirstBusySequence(busyRun) + index);
    }
  }

  private void readBusy(long sequence) {
    RecordedRequest request =
        takeOpen(unansweredRequests, responseLog, sequence, BUSY_CONTENT, "a BUSY response");
    if (request != null) {
      request.step = 0;
      unobservedResponses.add(request);
    }
  }

  private void readResult(long result, long fingerprint) {
    long sequence = Records.getResultSequence(result, nextSequence);
    long content = Fingerprints.combineWords(fingerprint + epoch, result);
    RecordedRequest request =
        takeOpen(unansweredRequests, responseLog, sequence, content, "a result");
    if (request != null) {
      request.step = Records.getResultStep(result);
      request.epoch = epoch;
      request.isRejected = Records.isRejected(result);
      request.fingerprint = fingerprint;
      unobservedResponses.add(request);
      openResults.addLast(request);
    }
  }

  private void readOutcome(long sequence, boolean isFinal) {
    RecordedRequest request =
        takeOpen(openResults, outcomeLog, sequence, isFinal ? 1 : 0, isFinal ? "FINAL" : "REVOKED");
    if (request != null) {
      request.isFinal = isFinal;
      unobservedOutcomes.add(request);
      if (isFinal && request.fingerprint != Fingerprints.NONE) {
        addFinalItem(resultDigest, request, resultDigest.getLastStep() + 1);
      }
    }
  }

  private void readEvent(long sequence, long step, long fingerprint) {
    long content = Fingerprints.combineWords(fingerprint, step);
    if (sequence > lastEventSequence) {
      lastEventSequence = sequence;
      eventLog.addNotice(sequence, content);
      RecordedRequest event = acquireRequest(sequence);
      event.epoch = epoch;
      event.step = step;
      event.fingerprint = fingerprint;
      openEvents.addLast(event);
    } else if (!eventLog.isRedelivery(sequence, content)) {
      addViolation("event " + sequence + " at step " + step + " was delivered twice");
    }
  }

  private void readEventOutcome(long sequence, boolean isFinal) {
    RecordedRequest event =
        takeOpen(
            openEvents,
            eventOutcomeLog,
            sequence,
            isFinal ? 1 : 0,
            isFinal ? "an event's FINAL" : "an event's REVOKED");
    if (event != null) {
      if (isFinal) {
        addFinalItem(eventDigest, event, eventDigest.getLastStep());
      }
      freeRequests.addLast(event);
    }
  }

  private void readObserved(long observedNanos) {
    if (!unobservedResponses.isEmpty()) {
      listener.onResponses(unobservedResponses, observedNanos);
      for (int index = 0; index < unobservedResponses.size(); index++) {
        if (unobservedResponses.get(index).isBusy()) {
          freeRequests.addLast(unobservedResponses.get(index));
        }
      }
      unobservedResponses.clear();
    }
    for (int index = 0; index < unobservedOutcomes.size(); index++) {
      listener.onOutcome(unobservedOutcomes.get(index), observedNanos);
      freeRequests.addLast(unobservedOutcomes.get(index));
    }
    unobservedOutcomes.clear();
  }

  /** Removes and returns the entry of {@code queue} that a notice concerns; null if it has none. */
  private @Nullable RecordedRequest takeOpen(
      ArrayDeque<RecordedRequest> queue,
      NoticeLog log,
      long sequence,
      long content,
      String noticeName) {
    RecordedRequest oldest = queue.peekFirst();
    if (oldest != null && oldest.sequence == sequence) {
      log.addNotice(sequence, content);
      return queue.removeFirst();
    }
    if (log.isRedelivery(sequence, content)) {
      return null;
    }
    if (oldest == null || sequence < oldest.sequence || sequence > queue.getLast().sequence) {
      addViolation(
          noticeName + " arrived for sequence " + sequence + ", which was not awaiting one");
      return null;
    }
    addViolation(
        noticeName
            + " arrived for sequence "
            + sequence
            + " before any for sequence "
            + oldest.sequence);
    while (queue.getFirst().sequence < sequence) {
      RecordedRequest skipped = queue.removeFirst();
      if (queue == unansweredRequests) {
        listener.onUnanswered(skipped);
      }
    }
    return takeOpen(queue, log, sequence, content, noticeName);
  }

  private void addFinalItem(StepDigest digest, RecordedRequest item, long minStep) {
    if (item.step < minStep) {
      addViolation("step " + item.step + " became final after step " + digest.getLastStep());
    }
    digest.addItem(item.epoch, item.step, item.fingerprint);
  }

  private RecordedRequest acquireRequest(long sequence) {
    RecordedRequest request =
        freeRequests.isEmpty() ? new RecordedRequest() : freeRequests.removeLast();
    request.sequence = sequence;
    return request;
  }

  private void reportOpen(ArrayDeque<RecordedRequest> queue, String description) {
    if (!queue.isEmpty()) {
      addViolation(
          queue.size() + " " + description + ", from sequence " + queue.getFirst().sequence);
    }
  }

  private void addViolation(String message) {
    violations.addViolation("lane " + lane + ": " + message);
  }
}
