package dev.novara.audit.check;

import dev.novara.audit.record.Entry;
import dev.novara.audit.record.Entry.Kind;
import dev.novara.audit.record.Venue;
import dev.novara.client.Response;
import dev.novara.client.ResponseStatus;
import dev.novara.protocol.ResultCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks one lane's record by itself, and collects its outcomes for the {@link LogChecker}. */
final class LaneChecker {
  /** A request that was answered with a step. A replayed one has the times of its replay. */
  record Result(Entry offer, Entry response, boolean isReplayed) {}

  private record CallbackKey(Kind kind, long sequence) {
    static CallbackKey fromEntry(Entry entry) {
      return new CallbackKey(
          entry.kind(), entry.kind() == Kind.REPLAYED ? entry.step() : entry.sequence());
    }
  }

  private static final ResponseStatus[] STATUSES = ResponseStatus.values();

  final Deque<Result> finalResults = new ArrayDeque<>();
  final Deque<Entry> finalEvents = new ArrayDeque<>();
  final List<Entry> revocations = new ArrayList<>();
  final List<Entry> connections = new ArrayList<>();

  private final int lane;
  private final List<Entry> entries;
  private final Venue venue;
  private final List<Outage> outages;

  /** Has only the restores, at this lane's times. */
  private final RunHistory history;

  private final Findings findings;
  private final Timings timings;

  private final Deque<Entry> unansweredOffers = new ArrayDeque<>();
  private final Map<Long, Result> openResults = new HashMap<>();
  private final Map<Long, Entry> openEvents = new HashMap<>();
  private final Deque<Result> undelayedResults = new ArrayDeque<>();
  private final Set<Long> delayedSequences = new HashSet<>();

  private final InheritedEntryChecker inherited;
  private final Set<Long> eventsAfterFinal = new HashSet<>();
  private final Map<CallbackKey, Entry> repeatableCallbacks = new HashMap<>();
  private final Map<Integer, Long> highestAnsweredIdByFirm = new HashMap<>();
  private final ReplayChecker replay = new ReplayChecker(finalResults, finalEvents, this::report);
  private final List<Entry> trackerEntries = new ArrayList<>();
  private final List<FirmViews> views = new ArrayList<>();
  private Entry lastEvent = Entry.createMarker(Kind.EVENT, 0, 0, 0);
  private long openNanos;
  private long nextEventSequence;
  private long lastFinalStep;
  private long drainedStep = -1;
  private boolean isChecked;
  private boolean hasMoved;
  private boolean hasResumed;
  private long busyCount;
  private long refusalCount;
  private long repeatCount;
  private int index;
  private int resumeIndex = -1;

  LaneChecker(
      int lane,
      List<Entry> entries,
      Venue venue,
      RunHistory history,
      Findings findings,
      Timings timings) {
    this.lane = lane;
    this.entries = entries;
    this.venue = venue;
    outages = history.outages;
    this.history = history.delayRestores(entries);
    this.findings = findings;
    this.timings = timings;
    inherited =
        new InheritedEntryChecker(entries, venue.isRemoteClient(lane), this.history, this::report);
  }

  /** Returns the step up to which the client claims to have every event, or -1. */
  long getDrainedStep() {
    return drainedStep;
  }

  /**
   * Returns false if a gateway owns the lane or its files were damaged, so its record is
   * incomplete.
   */
  boolean isChecked() {
    return isChecked;
  }

  List<Entry> getEntries() {
    return entries;
  }

  boolean hasMoved() {
    return hasMoved;
  }

  boolean hasResumed() {
    return hasResumed;
  }

  long countUnresolvedRequests() {
    return replay.countUnresolvedRequests();
  }

  /** Returns the views from the callbacks, and from the trackers if the lane has any. */
  List<FirmViews> getViews() {
    return views;
  }

  /** Returns the step of the views. Call it before the outcomes are consumed. */
  long getViewStep() {
    long eventStep = finalEvents.isEmpty() ? 0 : finalEvents.getLast().step();
    return Math.max(drainedStep, Math.max(getLastResultStep(), eventStep));
  }

  /** Returns the promise that is broken if the log has an unclaimed step with this firm and id. */
  Promise classifyUnclaimedStep(int firm, long orderId) {
    Promise promise = Promise.P5;
    long offerSequence = -1;
    for (Entry entry : entries) {
      if (entry.kind() == Kind.BUSY_RANGE) {
        if (offerSequence >= entry.sequence()
            && offerSequence < entry.sequence() + entry.detail()) {
          promise = Promise.P2;
        }
      } else if (entry.firm() == firm && entry.orderId() == orderId) {
        if (entry.kind() == Kind.OFFER) {
          offerSequence = entry.sequence();
        } else if (entry.kind() == Kind.REVOKED) {
          return Promise.P6;
        } else if (entry.kind() == Kind.RESPONSE && STATUSES[entry.type()] == ResponseStatus.BUSY) {
          promise = Promise.P2;
        }
      }
    }
    return promise;
  }

  void check() {
    isChecked = true;
    for (index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (entry.kind() == Kind.BUSY_RANGE && entry.detail() < 1) {
        report(Promise.CALLBACKS, "the range is empty: " + entry);
      }
      for (Entry part : splitRange(entry)) {
        if (!isPermittedRepeat(part)) {
          checkEntry(part);
        }
      }
    }
    if (drainedStep < 0) {
      report(Promise.RECOVERY, "the client did not drain");
    }
    unansweredOffers.forEach(offer -> report(Promise.P1, "no first response to " + offer));
    openResults
        .values()
        .forEach(result -> report(Promise.P6, "no outcome for " + result.response()));
    openEvents.values().forEach(event -> report(Promise.P6, "no outcome for " + event));
    replay.finish();
    inherited.finish(
        Stream.concat(finalResults.stream().map(Result::response), finalEvents.stream()));
    views.add(FirmViews.fromCallbacks(finalResults, finalEvents));
    if (!trackerEntries.isEmpty()) {
      // A firm's provisional position precedes its final one, and the last one counts.
      views.add(FirmViews.fromTrackers(trackerEntries));
      views.add(FirmViews.fromTrackers(trackerEntries.reversed()));
    }
    findings.addCount("busy", busyCount);
    findings.addCount("refused", refusalCount);
    findings.addCount("final results", finalResults.size());
    findings.addCount("final events", finalEvents.size());
    findings.addCount("revoked results and events", revocations.size());
    findings.addCount("repeated callbacks", repeatCount);
  }

  /** Returns one entry for each response, because a repeat may group BUSY responses differently. */
  static List<Entry> splitRange(Entry entry) {
    if (entry.kind() != Kind.BUSY_RANGE) {
      return List.of(entry);
    }
    return LongStream.range(entry.sequence(), entry.sequence() + entry.detail())
        .mapToObj(sequence -> Entry.createBusyRange(entry.timeNanos(), sequence, 1))
        .toList();
  }

  private void checkEntry(Entry entry) {
    if (inherited.acceptDelivery(index)) {
      findings.addCount("deliveries of an interrupted poll after a resume", 1);
      return;
    }
    inherited.checkEntry(entry);
    switch (entry.kind()) {
      case OPEN -> checkOpen(entry);
      case OFFER -> unansweredOffers.add(entry);
      case RESPONSE -> checkResponse(entry);
      case BUSY_RANGE -> busyCount += removeAnsweredOffer(entry) == null ? 0 : 1;
      case DELAYED -> checkDelay(entry);
      case FINAL, REVOKED -> {
        if (!acceptInheritedOutcome(entry)) {
          checkOutcome(entry);
        }
      }
      case EVENT -> checkEvent(entry);
      case EVENT_DELAYED -> {
        if (!openEvents.containsKey(entry.sequence())) {
          report(Promise.CALLBACKS, "the event is not open: " + entry);
        }
      }
      case EVENT_FINAL, EVENT_REVOKED -> {
        if (!acceptInheritedOutcome(entry)) {
          checkEventOutcome(entry);
        }
      }
      case IDLE_POLL -> checkDelaysAreAnnounced(entry.timeNanos());
      case REFUSALS -> {
        refusalCount += entry.detail();
        timings.addOffers(entry.timeNanos(), entry.detail());
      }
      case DRAINED -> drainedStep = entry.step();
      case RESUMED -> startReplay(entry);
      case DIVERGED -> {
        findings.addCount("diverged histories", 1);
        if (!history.isRestored(entry.step(), entry.timeNanos())) {
          report(Promise.RESTORE, "no restore kept the last common step of " + entry);
        }
      }
      case REPLAYED -> checkReplayedStep(entry);
      case TRACKED_POSITION, TRACKED_ORDER -> trackerEntries.add(entry);
      case CONNECTED -> connections.add(entry);
      case C_PERIOD -> {
        findings.addCount(Findings.C_RESULT_COUNT_NAME, entry.detail());
        findings.addCount(
            "losses of events that the C library reported", Long.signum(entry.step()));
      }
      case POLL, HANDLES, STEPS_REVOKED -> {}
    }
  }

  /**
   * A resume step drops the open results and events, and from that step on the final ones that a
   * restore has removed. The sequence numbers may restart.
   */
  private void startReplay(Entry resumed) {
    long resumeStep = resumed.step();
    long nowNanos = resumed.timeNanos();
    Predicate<Entry> isDiscarded =
        entry ->
            entry.step() >= resumeStep && history.isLost(entry.step(), entry.timeNanos(), nowNanos);
    if (!history.restores.isEmpty()) {
      int resultCount = finalResults.size();
      finalResults.removeIf(result -> isDiscarded.test(result.response()));
      finalEvents.removeIf(isDiscarded);
      findings.addCount("final results lost by a restore", resultCount - finalResults.size());
    }
    hasResumed = true;
    resumeIndex = index;
    repeatableCallbacks.clear();
    findings.addCount("resumes", 1);
    unansweredOffers.forEach(
        offer -> highestAnsweredIdByFirm.merge(offer.firm(), offer.orderId(), Math::max));
    replay.startReplay(
        resumeStep,
        Stream.concat(unansweredOffers.stream(), openResults.values().stream().map(Result::offer)));
    inherited.startResume(
        resumed,
        unansweredOffers.stream(),
        Stream.concat(
            openResults.values().stream().map(Result::response), openEvents.values().stream()));
    unansweredOffers.clear();
    openResults.clear();
    openEvents.clear();
    undelayedResults.clear();
    delayedSequences.clear();
    eventsAfterFinal.clear();
    lastEvent = Entry.createMarker(Kind.EVENT, 0, 0, 0);
    nextEventSequence = 0;
    lastFinalStep = 0;
  }

  /** A resumed client ends what its state file had open, unless its replay repeats that. */
  private boolean acceptInheritedOutcome(Entry outcome) {
    Entry original = inherited.removeOriginal(outcome);
    if (original == null) {
      return !isOpen(outcome) && inherited.acceptRepeatedOutcome(outcome);
    }
    if (outcome.kind() == Kind.FINAL) {
      findings.addCount("final rejections after a resume", 1);
      checkIsNotLost(outcome, original);
      insertFinalResult(replay.removeUnresolvedOffer(original), original);
      lastFinalStep = Math.max(lastFinalStep, outcome.step());
    } else {
      findings.addCount("revocations after a resume", 1);
      addRevocation(outcome, original);
    }
    return true;
  }

  private boolean isOpen(Entry outcome) {
    return (outcome.kind() == Kind.EVENT_REVOKED ? openEvents : openResults)
        .containsKey(outcome.sequence());
  }

  /** The replay can be ahead of the outcome of a result that it omits. */
  private void insertFinalResult(@Nullable Entry offer, Entry response) {
    Deque<Result> laterResults = new ArrayDeque<>();
    while (getLastResultStep() > response.step()) {
      laterResults.addFirst(finalResults.removeLast());
    }
    if (getLastResultStep() == response.step() && !finalResults.isEmpty()) {
      // An interrupted poll can have reported this outcome too.
      if (!finalResults.getLast().response().hasSameContent(response)) {
        report(Promise.P5, response + " has the step of the final " + finalResults.getLast());
      }
    } else if (offer == null) {
      report(Promise.P6, response + " is final, but no such request was open");
    } else {
      finalResults.add(new Result(offer, response, false));
    }
    finalResults.addAll(laterResults);
  }

  private void checkReplayedStep(Entry entry) {
    findings.addCount("replayed steps", 1);
    var result = new Result(entry.toReplayedOffer(), entry.toReplayedResponse(), true);
    if (replay.checkResult(result)) {
      addFinalResult(result);
    }
  }

  private boolean isPermittedRepeat(Entry entry) {
    if (repeatableCallbacks.isEmpty()) {
      return false;
    }
    Entry original = repeatableCallbacks.remove(CallbackKey.fromEntry(entry));
    if (original == null) {
      return false;
    }
    if (!original.hasSameContent(entry)) {
      report(Promise.CALLBACKS, entry + " repeats " + original + " with other content");
    }
    repeatCount++;
    return true;
  }

  private void checkOpen(Entry open) {
    inherited.startClient(index, unansweredOffers);
    openNanos = open.timeNanos();
    hasMoved |= open.step() != entries.getFirst().step();
    // The client notes an outcome before its callback, and reports no delay for it afterwards. A
    // kill between the two is inside a poll, and can affect only the oldest open result.
    if (open.flags() == 0) {
      openResults.keySet().stream()
          .min(Long::compare)
          .map(openResults::get)
          .ifPresent(undelayedResults::remove);
    }
    // An offer is recorded before it is staged, so a kill can leave offers that were never sent.
    long sentCount = open.sequence() & Response.SEQUENCE_COUNT_MASK;
    unansweredOffers.removeIf(
        offer -> (offer.sequence() & Response.SEQUENCE_COUNT_MASK) >= sentCount);
    for (Entry entry : entries.subList(Math.max((int) open.detail(), resumeIndex + 1), index)) {
      switch (entry.kind()) {
        case OPEN,
            OFFER,
            IDLE_POLL,
            POLL,
            CONNECTED,
            REFUSALS,
            DRAINED,
            HANDLES,
            DIVERGED,
            STEPS_REVOKED,
            C_PERIOD,
            TRACKED_POSITION,
            TRACKED_ORDER -> {}
        default ->
            splitRange(entry)
                .forEach(part -> repeatableCallbacks.put(CallbackKey.fromEntry(part), part));
      }
    }
  }

  /** Returns the offer that {@code response} answers, or null after reporting that it has none. */
  private @Nullable Entry removeAnsweredOffer(Entry response) {
    while (!unansweredOffers.isEmpty()
        && unansweredOffers.getFirst().sequence() < response.sequence()) {
      report(Promise.P1, "no first response, in order, to " + unansweredOffers.removeFirst());
    }
    if (unansweredOffers.isEmpty()
        || unansweredOffers.getFirst().sequence() != response.sequence()) {
      report(Promise.P1, "no unanswered request for " + response);
      return null;
    }
    Entry offer = unansweredOffers.removeFirst();
    timings.addEnqueuedOffer(offer.timeNanos());
    timings.response.add(response.timeNanos() - offer.timeNanos());
    if (offer.timeNanos() >= openNanos) {
      timings.uninterruptedResponse.add(response.timeNanos() - offer.timeNanos());
    }
    highestAnsweredIdByFirm.merge(offer.firm(), offer.orderId(), Math::max);
    return offer;
  }

  private void checkResponse(Entry response) {
    Entry offer = removeAnsweredOffer(response);
    if (offer == null) {
      return;
    }
    if (!describesRequest(response, offer)) {
      report(Promise.P1, response + " describes another request than " + offer);
    }
    ResponseStatus status = STATUSES[response.type()];
    if (status == ResponseStatus.BUSY) {
      busyCount++;
      return;
    }
    if (status != getExpectedStatus(response.flags())) {
      report(
          Promise.MATCHING, "the status " + status + " contradicts the result code of " + response);
    }
    var result = new Result(offer, response, false);
    openResults.put(response.sequence(), result);
    undelayedResults.add(result);
  }

  static boolean describesRequest(Entry response, Entry offer) {
    return offer.firm() == response.firm()
        && offer.orderId() == response.orderId()
        && offer.price() == response.price()
        && offer.quantity() == response.quantity();
  }

  private static ResponseStatus getExpectedStatus(int resultCode) {
    if (resultCode >= ResultCode.DUPLICATE_ID) {
      return ResponseStatus.REJECTED;
    }
    return resultCode == ResultCode.FILLED ? ResponseStatus.FILLED : ResponseStatus.ACCEPTED;
  }

  private void checkDelay(Entry delay) {
    Result result = openResults.get(delay.sequence());
    if (result == null || !delayedSequences.add(delay.sequence())) {
      report(Promise.CALLBACKS, "the result is not open, or was already delayed: " + delay);
    } else if (delay.timeNanos() - result.offer().timeNanos() < venue.finalityBoundNanos()) {
      report(Promise.P3, delay + " comes before the finality bound of " + result.offer());
    }
  }

  private void checkDelaysAreAnnounced(long pollNanos) {
    while (!undelayedResults.isEmpty()
        && pollNanos - undelayedResults.getFirst().offer().timeNanos()
            > venue.finalityBoundNanos()) {
      Entry response = undelayedResults.removeFirst().response();
      if (openResults.containsKey(response.sequence())
          && !delayedSequences.contains(response.sequence())) {
        report(Promise.P3, "a poll after the finality bound announced nothing for " + response);
      }
    }
  }

  private void checkOutcome(Entry outcome) {
    Result result = openResults.remove(outcome.sequence());
    delayedSequences.remove(outcome.sequence());
    if (result == null) {
      report(Promise.P6, "the result is not open: " + outcome);
      return;
    }
    if (!outcome.hasSameContent(result.response())) {
      report(Promise.P4, outcome + " differs from " + result.response());
    }
    if (outcome.kind() == Kind.REVOKED) {
      addRevocation(outcome, result.response());
      return;
    }
    checkIsNotLost(outcome, result.response());
    long enqueueNanos = result.offer().timeNanos();
    timings.finality.add(outcome.timeNanos() - enqueueNanos);
    for (Outage outage : outages) {
      if (enqueueNanos >= outage.startNanos() && outcome.timeNanos() <= outage.endNanos()) {
        report(Promise.P3, outcome + " was sent and became final during " + outage);
      }
    }
    lastFinalStep = Math.max(lastFinalStep, outcome.step());
    addFinalResult(result);
  }

  /** Two restores of one backup use the same epochs and steps. */
  private void addRevocation(Entry outcome, Entry original) {
    if (!history.isLost(original.step(), original.timeNanos(), Long.MAX_VALUE)) {
      revocations.add(outcome);
    }
  }

  private void checkIsNotLost(Entry outcome, Entry original) {
    if (history.isLost(original.step(), original.timeNanos(), outcome.timeNanos())) {
      report(Promise.RESTORE, outcome + " follows the restore that removed its step");
    }
  }

  private void addFinalResult(Result result) {
    if (result.response().step() <= getLastResultStep()) {
      report(Promise.P5, result.response() + " follows the final step " + getLastResultStep());
    } else {
      finalResults.add(result);
    }
  }

  private long getLastResultStep() {
    return finalResults.isEmpty() ? 0 : finalResults.getLast().response().step();
  }

  private void checkEvent(Entry event) {
    if (event.sequence() < nextEventSequence) {
      report(Promise.CALLBACKS, "the sequence is reused: " + event);
      return;
    }
    if (event.epoch() < lastEvent.epoch()
        || (event.epoch() == lastEvent.epoch() && event.step() < lastEvent.step())) {
      report(Promise.CALLBACKS, event + " follows " + lastEvent);
    }
    if (event.orderId() > highestAnsweredIdByFirm.getOrDefault(event.firm(), 0L)) {
      report(Promise.CALLBACKS, event + " precedes the first response of its order");
    }
    if (event.step() <= lastFinalStep) {
      eventsAfterFinal.add(event.sequence());
    }
    nextEventSequence = event.sequence() + 1;
    lastEvent = event;
    openEvents.put(event.sequence(), event);
  }

  private void checkEventOutcome(Entry outcome) {
    Entry event = openEvents.remove(outcome.sequence());
    if (event == null || !outcome.hasSameContent(event)) {
      report(Promise.P6, outcome + " does not match the open event " + event);
    } else if (outcome.kind() == Kind.EVENT_FINAL) {
      checkIsNotLost(outcome, event);
      if (replay.checkEvent(event)) {
        finalEvents.add(event);
      }
      if (eventsAfterFinal.remove(event.sequence())) {
        report(Promise.CALLBACKS, event + " follows the FINAL of its step or of a later one");
      }
    } else {
      addRevocation(outcome, event);
      if (lastEvent.epoch() > outcome.epoch()) {
        report(Promise.CALLBACKS, outcome + " follows " + lastEvent + " of a later epoch");
      }
    }
  }

  private void report(Promise promise, String message) {
    findings.addViolation(promise, "lane " + lane + " entry " + index + ": " + message);
  }
}
