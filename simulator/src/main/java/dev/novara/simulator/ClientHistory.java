package dev.novara.simulator;

import dev.novara.client.LaneListener;
import dev.novara.client.OrderEvent;
import dev.novara.client.Response;
import dev.novara.client.RevokedSteps;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.EventWords;
import dev.novara.simulator.FinalLog.Event;
import dev.novara.simulator.FinalLog.Input;
import dev.novara.simulator.FinalLog.Result;
import dev.novara.simulator.Violation.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.NanoClock;

/** What one lane's clients sent and were told, across their restarts. */
final class ClientHistory implements LaneListener {
  private record Outcome<T>(T subject, boolean isFinal) {}

  private final int lane;
  private final NanoClock clock;
  private final String name;
  private final LongArrayList responseSequences = new LongArrayList();
  private final LongArrayList eventSequences = new LongArrayList();
  private final LongArrayList offerNanos = new LongArrayList();
  private final List<Input> requests = new ArrayList<>();
  private final NoticeSequence<Result> responses;
  private final NoticeSequence<Outcome<Result>> outcomes;
  private final NoticeSequence<Event> events;
  private final NoticeSequence<Outcome<Event>> eventOutcomes;
  private final List<NoticeSequence<?>> sequences;

  /** For each applied request's sequence number, its index among the applied requests. */
  private final Map<Long, Integer> appliedIndexes = new TreeMap<>();

  private long startGapLastStep;
  private int publishedCount;
  private long lastFinalSequence = -1;
  private int delayedCount;
  private long maxResponseNanos;
  private Runnable callbackHook = () -> {};

  ClientHistory(int lane, NanoClock clock) {
    this.clock = clock;
    this.lane = lane;
    name = "lane " + lane;
    responses = new NoticeSequence<>(name + ": first response", Kind.RESPONSE_COUNT);
    outcomes = new NoticeSequence<>(name + ": outcome", Kind.OUTCOME);
    events = new NoticeSequence<>(name + ": event", Kind.DIVERGENCE);
    eventOutcomes = new NoticeSequence<>(name + ": event outcome", Kind.OUTCOME);
    sequences = List.of(responses, outcomes, events, eventOutcomes);
  }

  /** Forgets the requests that a killed client staged and never published. */
  void onClientOpened(long nextSequence, Runnable hook) {
    if (nextSequence < publishedCount || nextSequence > requests.size()) {
      throw new Violation(
          Kind.RESPONSE_COUNT,
          "%s resumes at request %d, but %d were published and %d staged"
              .formatted(name, nextSequence, publishedCount, requests.size()));
    }
    requests.subList((int) nextSequence, requests.size()).clear();
    offerNanos.subList((int) nextSequence, offerNanos.size()).clear();
    publishedCount = requests.size();
    callbackHook = hook;
    sequences.forEach(NoticeSequence::onRestart);
  }

  void recordStaged(Input request) {
    requests.add(request);
    offerNanos.addLong(clock.nanoTime());
  }

  void recordPublished() {
    publishedCount = requests.size();
  }

  void recordPollEnd() {
    sequences.forEach(NoticeSequence::commit);
  }

  @Override
  public void onResponse(Response response) {
    long sequence = toCount(response.getSequence());
    var input =
        new Input(
            response.getHeader(),
            response.getClientOrderId(),
            response.getTargetOrderId(),
            response.getPriceQuantity());
    if (sequence >= requests.size() || !input.equals(getRequest(sequence))) {
      throw new Violation(
          Kind.RESPONSE_COUNT, name + " never sent request " + sequence + " as " + input);
    }
    responses.add(sequence, copyResult(response));
    checkSequence(responseSequences, response.getSequence());
    maxResponseNanos =
        Math.max(maxResponseNanos, clock.nanoTime() - offerNanos.getLong((int) sequence));
    if (!response.isBusy()) {
      appliedIndexes.putIfAbsent(sequence, appliedIndexes.size());
    }
    callbackHook.run();
  }

  @Override
  public void onFinal(Response response) {
    lastFinalSequence = toCount(response.getSequence());
    recordOutcome(response, true);
  }

  /** The simulated state file loses no open result, so each revocation has its own callback. */
  @Override
  public void onStepsRevoked(RevokedSteps steps) {}

  @Override
  public void onRevoked(Response response) {
    recordOutcome(response, false);
  }

  @Override
  public void onFinalityDelayed(Response response) {
    delayedCount++;
  }

  @Override
  public void onEvent(OrderEvent event) {
    events.add(toCount(event.getSequence()), copyEvent(event));
    checkSequence(eventSequences, event.getSequence());
    callbackHook.run();
  }

  /**
   * Only orders from a backup can trade before the first client starts. Any other loss is found.
   */
  @Override
  public void onEventGap(long firstStep, long lastStep) {
    if (firstStep == 1) {
      startGapLastStep = lastStep;
    }
  }

  @Override
  public void onEventFinal(OrderEvent event) {
    eventOutcomes.add(toCount(event.getSequence()), new Outcome<>(copyEvent(event), true));
    callbackHook.run();
  }

  @Override
  public void onEventRevoked(OrderEvent event) {
    eventOutcomes.add(toCount(event.getSequence()), new Outcome<>(copyEvent(event), false));
    callbackHook.run();
  }

  int getRequestCount() {
    return requests.size();
  }

  Input getRequest(long sequence) {
    return requests.get((int) sequence);
  }

  int getResponseCount() {
    return responses.getCount();
  }

  Result getResponse(long sequence) {
    return responses.get(sequence);
  }

  int getBusyCount() {
    return responses.getCount() - appliedIndexes.size();
  }

  long getLastFinalSequence() {
    return lastFinalSequence;
  }

  /** Returns the longest time from an offer to the callback of its first response. */
  long getMaxResponseNanos() {
    return maxResponseNanos;
  }

  int getDelayedCount() {
    return delayedCount;
  }

  int getOpenCount() {
    return appliedIndexes.size() - outcomes.getCount();
  }

  /** Returns the sequence numbers of the requests whose results were revoked. */
  List<Long> findRevokedSequences() {
    return appliedIndexes.entrySet().stream()
        .filter(
            entry ->
                entry.getValue() < outcomes.getCount() && !outcomes.get(entry.getValue()).isFinal)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Compares every outcome that was reported so far with {@code log}, which may still grow. */
  void checkReportedOutcomes(FinalLog log) {
    appliedIndexes.forEach(
        (sequence, index) -> {
          if (index < outcomes.getCount() && getResponse(sequence).step() <= log.getLastStep()) {
            checkOutcome(log, sequence, outcomes.get(index));
          }
        });
  }

  /** Checks the drained lane against the complete {@code log}, and marks the steps that it owns. */
  void checkDrained(FinalLog log, BitSet claimedSteps, Coverage coverage) {
    if (responses.getCount() != requests.size()) {
      throw new Violation(
          Kind.RESPONSE_COUNT,
          "%s sent %d requests, and %d were answered"
              .formatted(name, requests.size(), responses.getCount()));
    }
    if (getOpenCount() != 0 || eventOutcomes.getCount() != events.getCount()) {
      throw new Violation(Kind.OUTCOME, name + " has results or events without an outcome");
    }
    long previousStep = 0;
    for (Map.Entry<Long, Integer> entry : appliedIndexes.entrySet()) {
      Outcome<Result> outcome = outcomes.get(entry.getValue());
      checkOutcome(log, entry.getKey(), outcome);
      coverage.increment(
          outcome.isFinal ? Coverage.Event.FINAL_RESULTS : Coverage.Event.REVOKED_RESULTS);
      if (outcome.isFinal) {
        if (outcome.subject.step() <= previousStep) {
          throw new Violation(
              Kind.DIVERGENCE, name + ": " + outcome.subject + " follows step " + previousStep);
        }
        previousStep = outcome.subject.step();
        claimedSteps.set((int) previousStep);
        coverage.add(
            Coverage.Event.LONG_ORDERS, outcome.subject.code() == ResultCode.PENDING ? 1 : 0);
      }
    }
    coverage.add(Coverage.Event.BUSY_RESPONSES, getBusyCount());
    checkEvents(log, coverage);
  }

  /** Returns whether a request that equals {@code input} was answered BUSY. */
  boolean wasAnsweredBusy(Input input) {
    for (int sequence = 0; sequence < responses.getCount(); sequence++) {
      if (getResponse(sequence).equals(Result.BUSY) && getRequest(sequence).equals(input)) {
        return true;
      }
    }
    return false;
  }

  /** Removes what a client adds to its sequence numbers after a boot. */
  static long toCount(long sequence) {
    return sequence & Response.SEQUENCE_COUNT_MASK;
  }

  /** A repeat has its first sequence number, and a new notice one above all earlier ones. */
  private void checkSequence(LongArrayList sequences, long sequence) {
    int index = (int) toCount(sequence);
    boolean isRepeat = index < sequences.size();
    if (isRepeat
        ? sequence != sequences.getLong(index)
        : index > 0 && sequence <= sequences.getLong(index - 1)) {
      throw new Violation(
          Kind.RESPONSE_COUNT, name + " gave notice " + index + " the sequence number " + sequence);
    }
    if (!isRepeat) {
      sequences.addLong(sequence);
    }
  }

  private void checkOutcome(FinalLog log, long sequence, Outcome<Result> outcome) {
    Result result = outcome.subject;
    if (outcome.isFinal != log.containsStep(result.epoch(), result.step())) {
      throw new Violation(
          outcome.isFinal ? Kind.FINAL_CHANGED : Kind.OUTCOME,
          "%s was told that %s is %s, but the final log disagrees"
              .formatted(name, result, outcome.isFinal ? "final" : "revoked"));
    }
    var reported = new FinalLog.Step(getLoggedForm(getRequest(sequence), result.code()), result);
    if (outcome.isFinal && !reported.equals(log.getStep(result.step()))) {
      throw new Violation(
          Kind.DIVERGENCE,
          "%s has %s, but the replay has %s".formatted(name, reported, log.getStep(result.step())));
    }
  }

  /** The log keeps only the reason of a request that the sequencer rejects before the book. */
  private static Input getLoggedForm(Input request, int resultCode) {
    return resultCode == ResultCode.INVALID_FIRM || resultCode == ResultCode.RATE_LIMIT
        ? new Input(0, 0, 0, StepBatch.packPriceQuantity(0, resultCode))
        : request;
  }

  private void checkEvents(FinalLog log, Coverage coverage) {
    long skippedStep = log.getInheritedStep() == 0 ? 0 : startGapLastStep;
    List<Event> expectedEvents =
        log.getEvents(lane).stream().filter(event -> event.step() > skippedStep).toList();
    int finalEventCount = 0;
    for (int index = 0; index < events.getCount(); index++) {
      Event event = events.get(index);
      Outcome<Event> outcome = eventOutcomes.get(index);
      int epoch = EventWords.unpackEpoch(event.header());
      if (!outcome.subject.equals(event)
          || outcome.isFinal != log.containsStep(epoch, event.step())) {
        throw new Violation(
            Kind.OUTCOME, name + ": " + event + " of epoch " + epoch + " ended as " + outcome);
      }
      if (outcome.isFinal) {
        Event expected =
            finalEventCount < expectedEvents.size() ? expectedEvents.get(finalEventCount) : null;
        if (!event.equals(expected)) {
          throw new Violation(
              Kind.DIVERGENCE, name + " has " + event + ", but the replay has " + expected);
        }
        finalEventCount++;
      }
    }
    if (finalEventCount != expectedEvents.size()) {
      throw new Violation(
          Kind.DIVERGENCE, name + " never received " + expectedEvents.get(finalEventCount));
    }
    coverage.add(Coverage.Event.FINAL_EVENTS, finalEventCount);
    coverage.add(Coverage.Event.REVOKED_EVENTS, events.getCount() - finalEventCount);
  }

  private void recordOutcome(Response response, boolean isFinal) {
    Integer index = appliedIndexes.get(toCount(response.getSequence()));
    Result result = copyResult(response);
    if (index == null || !result.equals(getResponse(toCount(response.getSequence())))) {
      throw new Violation(
          Kind.OUTCOME, name + " got an outcome of " + result + " without that first response");
    }
    outcomes.add(index, new Outcome<>(result, isFinal));
    callbackHook.run();
  }

  private static Result copyResult(Response response) {
    return new Result(
        response.getEpoch(), response.getStep(), response.getResultCode(), response.getDetail());
  }

  static Event copyEvent(OrderEvent event) {
    return new Event(
        event.getHeader(), event.getStep(), event.getClientOrderId(), event.getPriceQuantity());
  }
}
