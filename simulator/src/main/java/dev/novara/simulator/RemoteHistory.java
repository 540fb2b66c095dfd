package dev.novara.simulator;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.EventWords;
import dev.novara.simulator.FinalLog.Event;
import dev.novara.simulator.FinalLog.Input;
import dev.novara.simulator.FinalLog.Result;
import dev.novara.simulator.FinalLog.Step;
import dev.novara.simulator.Violation.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What a {@link RemoteFirm} has sent and learned, and its comparison with the final log. */
final class RemoteHistory {
  private static final class Entry {
    final Input input;
    final long timeoutNanos;

    /** A provisional result, or once {@link #isDecided} the final one. */
    @Nullable Result result;

    boolean isDecided;

    Entry(Input input, long timeoutNanos) {
      this.input = input;
      this.timeoutNanos = timeoutNanos;
    }
  }

  private final int firm;
  private final FinalLog log;
  private final Map<Long, Entry> entriesById = new HashMap<>();
  private final Queue<Entry> unansweredEntries = new ArrayDeque<>();
  private final Queue<Entry> provisionalEntries = new ArrayDeque<>();
  private final Queue<Event> provisionalEvents = new ArrayDeque<>();
  private final List<Event> finalEvents = new ArrayList<>();

  /** The firm has all its final results and events through this step. */
  private long finalStep;

  private long lastEventStep;
  private int finalCount;
  private int busyCount;
  private int revokedCount;
  private int replayedCount;
  private int bindCount;

  RemoteHistory(int firm, FinalLog log) {
    this.firm = firm;
    this.log = log;
    finalStep = log.getInheritedStep();
  }

  /** Returns the highest id of the firm's requests in the restored backup, or 0. */
  long getLastInheritedId() {
    return LongStream.rangeClosed(1, log.getInheritedStep())
        .mapToObj(log::getStep)
        .filter(this::isOwnRequest)
        .mapToLong(step -> step.input().clientOrderId())
        .max()
        .orElse(0);
  }

  int getUnansweredCount() {
    return unansweredEntries.size();
  }

  boolean hasOpenResults() {
    return !unansweredEntries.isEmpty()
        || !provisionalEntries.isEmpty()
        || !provisionalEvents.isEmpty();
  }

  int getFinalCount() {
    return finalCount;
  }

  int getBindCount() {
    return bindCount;
  }

  /** Returns the count of unanswered requests that a replay has found in the log. */
  int getReplayedCount() {
    return replayedCount;
  }

  void addRequest(Input input, long timeoutNanos) {
    var entry = new Entry(input, timeoutNanos);
    entriesById.put(input.clientOrderId(), entry);
    unansweredEntries.add(entry);
  }

  void addResponse(Result result) {
    Entry entry = unansweredEntries.poll();
    if (entry == null) {
      throw new Violation(
          Kind.RESPONSE_COUNT, "firm " + firm + " got " + result + " without a request");
    }
    entry.result = result;
    if (result.equals(Result.BUSY)) {
      entry.isDecided = true;
      busyCount++;
    } else if (result.step() <= Math.max(finalStep, lastEventStep)) {
      throw new Violation(
          Kind.OUTCOME, "firm " + firm + " got " + result + " after its events or its finality");
    } else {
      provisionalEntries.add(entry);
    }
  }

  void addEvent(Event event) {
    if (event.step() <= finalStep) {
      throw new Violation(Kind.OUTCOME, "firm " + firm + " got " + event + " after its finality");
    }
    lastEventStep = event.step();
    provisionalEvents.add(event);
  }

  void addFinality(long newFinalStep) {
    finalStep = newFinalStep;
    for (Entry entry;
        (entry = provisionalEntries.peek()) != null
            && entry.result != null
            && entry.result.step() <= finalStep; ) {
      provisionalEntries.remove().isDecided = true;
      finalCount++;
    }
    while (!provisionalEvents.isEmpty() && provisionalEvents.peek().step() <= finalStep) {
      finalEvents.add(provisionalEvents.remove());
    }
  }

  /** Decides all open results from the log. Returns false until it has {@code fenceStep}. */
  boolean tryReplay(int epoch, long fenceStep) {
    if (log.getLastStep() < fenceStep) {
      return false;
    }
    if (fenceStep <= finalStep || !log.containsStep(epoch, fenceStep)) {
      throw new Violation(
          Kind.FINAL_CHANGED,
          "firm %d was bound at step %d of epoch %d, which is not a new final step"
              .formatted(firm, fenceStep, epoch));
    }
    Map<Long, Result> resultsById = new HashMap<>();
    for (long step = finalStep + 1; step <= fenceStep; step++) {
      if (isOwnRequest(log.getStep(step))) {
        resultsById.put(log.getStep(step).input().clientOrderId(), log.getStep(step).result());
      }
    }
    for (Entry entry; (entry = provisionalEntries.poll()) != null; entry.isDecided = true) {
      if (!resultsById.containsKey(entry.input.clientOrderId())) {
        entry.result = Result.BUSY;
        revokedCount++;
      }
    }
    for (Entry entry; (entry = unansweredEntries.poll()) != null; entry.isDecided = true) {
      entry.result = resultsById.getOrDefault(entry.input.clientOrderId(), Result.BUSY);
      replayedCount += entry.result.equals(Result.BUSY) ? 0 : 1;
    }
    provisionalEvents.clear();
    finalEvents.addAll(getLoggedEvents(finalStep, fenceStep));
    finalStep = fenceStep;
    lastEventStep = 0;
    bindCount++;
    return true;
  }

  /**
   * Compares all that the firm takes for decided with the log, and returns the count of cancels.
   */
  int checkLog() {
    long timeoutNanos = 0;
    long highestTimeoutNanos = 0;
    int cancelCount = 0;
    for (long number = 1; number <= log.getLastStep(); number++) {
      Step step = log.getStep(number);
      Input input = step.input();
      boolean isInherited = number <= log.getInheritedStep();
      ControlStep control =
          ControlStep.decode(input.header(), input.targetOrderId(), input.priceQuantity());
      if (control != null
          && control.kind() == ControlKind.SET_CANCEL_ON_DISCONNECT
          && control.firm() == firm) {
        timeoutNanos = control.value();
        if (timeoutNanos != 0 && timeoutNanos < highestTimeoutNanos) {
          throw new Violation(
              Kind.DISCONNECT, step + " is the bind of a client that has a successor");
        }
        highestTimeoutNanos = isInherited ? 0 : Math.max(highestTimeoutNanos, timeoutNanos);
      } else if (!isInherited
          && input.header() == StepBatch.packHeader(firm, OrderType.DISCONNECT_CANCEL, 0)) {
        cancelCount++;
      } else if (!isInherited && isOwnRequest(step)) {
        checkStep(step, timeoutNanos);
      }
    }
    for (Entry entry : entriesById.values()) {
      Result result = entry.result;
      if (entry.isDecided
          && result != null
          && result.step() != 0
          && result.step() <= log.getLastStep()
          && !log.getStep(result.step()).equals(new Step(entry.input, result))) {
        throw new Violation(
            Kind.FINAL_CHANGED,
            entry.input + " was final with " + result + ", which the log lacks");
      }
    }
    if (finalStep <= log.getLastStep()
        && !finalEvents.equals(getLoggedEvents(log.getInheritedStep(), finalStep))) {
      throw new Violation(
          Kind.DIVERGENCE, "the final events of firm " + firm + " differ from the log");
    }
    return cancelCount;
  }

  /** Returns whether the firm has no open result, and all its events of the final log. */
  boolean isDrained() {
    return !hasOpenResults() && getLoggedEvents(finalStep, Long.MAX_VALUE).isEmpty();
  }

  void addCoverage(Coverage coverage) {
    coverage.add(Coverage.Event.DISCONNECT_CANCELS, checkLog());
    coverage.add(Coverage.Event.FINAL_RESULTS, finalCount);
    coverage.add(Coverage.Event.BUSY_RESPONSES, busyCount);
    coverage.add(Coverage.Event.REVOKED_RESULTS, revokedCount);
    coverage.add(Coverage.Event.FINAL_EVENTS, finalEvents.size());
    coverage.add(Coverage.Event.CLIENT_MOVES, bindCount);
  }

  private void checkStep(Step step, long timeoutNanos) {
    Entry entry = entriesById.get(step.input().clientOrderId());
    if (entry == null || !entry.input.equals(step.input())) {
      throw new Violation(Kind.DIVERGENCE, step + " is final, but its firm has not sent it");
    }
    if (entry.isDecided && !step.result().equals(entry.result)) {
      throw Result.BUSY.equals(entry.result)
          ? new Violation(
              Kind.BUSY_APPLIED, step + " is final, but its request was BUSY or revoked")
          : new Violation(Kind.DIVERGENCE, step + " is final, but its firm has " + entry.result);
    }
    if (StepBatch.unpackType(step.input().header()) != OrderType.CANCEL
        && timeoutNanos != entry.timeoutNanos) {
      throw new Violation(
          Kind.DISCONNECT, "the registration of its session is not in force at " + step);
    }
  }

  private boolean isOwnRequest(Step step) {
    long header = step.input().header();
    return StepBatch.unpackFirm(header) == firm
        && StepBatch.unpackType(header) <= OrderType.MASS_CANCEL;
  }

  private List<Event> getLoggedEvents(long afterStep, long lastStep) {
    return log.getEvents(
        event ->
            EventWords.unpackFirm(event.header()) == firm
                && event.step() > afterStep
                && event.step() <= lastStep);
  }
}
