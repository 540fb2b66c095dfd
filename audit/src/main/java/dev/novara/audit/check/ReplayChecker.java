package dev.novara.audit.check;

import dev.novara.audit.check.LaneChecker.Result;
import dev.novara.audit.record.Entry;
import dev.novara.audit.record.Request;
import dev.novara.protocol.OrderType;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks what a client replays from a resume step: first the final results and events that the lane
 * already has from that step on, unchanged, and then only requests whose outcome was unknown.
 */
final class ReplayChecker {
  private final Deque<Result> finalResults;
  private final Deque<Entry> finalEvents;
  private final BiConsumer<Promise, String> reporter;
  private final Deque<Result> resultsToRepeat = new ArrayDeque<>();
  private final Deque<Entry> eventsToRepeat = new ArrayDeque<>();
  private final Map<Request, Integer> unresolvedCounts = new HashMap<>();
  private final Map<Long, Entry> offersBySequence = new HashMap<>();

  ReplayChecker(
      Deque<Result> finalResults, Deque<Entry> finalEvents, BiConsumer<Promise, String> reporter) {
    this.finalResults = finalResults;
    this.finalEvents = finalEvents;
    this.reporter = reporter;
  }

  /** {@code unresolvedOffers} had no response, or a result without an outcome. */
  void startReplay(long resumeStep, Stream<Entry> unresolvedOffers) {
    unresolvedOffers.forEach(
        offer -> {
          unresolvedCounts.merge(createKey(offer.toRequest()), 1, Integer::sum);
          offersBySequence.put(offer.sequence(), offer);
        });
    resultsToRepeat.clear();
    eventsToRepeat.clear();
    finalResults.reversed().stream()
        .takeWhile(result -> result.response().step() >= resumeStep)
        .filter(result -> !LogChecker.isLoggedAsMalformed(result.response().flags()))
        .forEach(resultsToRepeat::addFirst);
    finalEvents.reversed().stream()
        .takeWhile(event -> event.step() >= resumeStep)
        .forEach(eventsToRepeat::addFirst);
  }

  /** Returns the count of dropped requests that no replay has reported. */
  long countUnresolvedRequests() {
    return unresolvedCounts.values().stream().mapToLong(Integer::longValue).sum();
  }

  /** Returns the offer of an inherited {@code response}, whose outcome needs no replay, or null. */
  @Nullable Entry removeUnresolvedOffer(Entry response) {
    Entry offer = offersBySequence.remove(response.sequence());
    if (offer != null) {
      unresolvedCounts.merge(createKey(offer.toRequest()), -1, Integer::sum);
    }
    return offer;
  }

  /** Returns true if {@code replayed} is a new final result. */
  boolean checkResult(Result replayed) {
    Request request = replayed.offer().toRequest();
    Result original = resultsToRepeat.pollFirst();
    if (original != null) {
      Request originalKey = createKey(original.offer().toRequest());
      if (!(originalKey.equals(request) || originalKey.equals(createAmendKey(request)))
          || original.response().step() != replayed.response().step()
          || original.response().detail() != replayed.response().detail()) {
        reporter.accept(Promise.P4, replayed + " is replayed instead of the final " + original);
      }
      return false;
    }
    Request key = unresolvedCounts.getOrDefault(request, 0) > 0 ? request : createAmendKey(request);
    if (unresolvedCounts.getOrDefault(key, 0) == 0) {
      reporter.accept(Promise.P2, replayed + " is replayed, but no such request was open");
      return false;
    }
    unresolvedCounts.merge(key, -1, Integer::sum);
    return true;
  }

  private static Request createKey(Request offered) {
    return offered.type() == OrderType.AMEND ? createAmendKey(offered) : offered;
  }

  /** A replay shows an amend as the replace or cancel that was logged, with the same ids. */
  private static Request createAmendKey(Request request) {
    return new Request(
        request.firm(), OrderType.AMEND, 0, request.orderId(), request.targetOrderId(), 0, 0);
  }

  /** Returns true if {@code event} is a new final event. */
  boolean checkEvent(Entry event) {
    Entry original = eventsToRepeat.pollFirst();
    if (original != null && !original.copyWithSequence(event.sequence()).hasSameContent(event)) {
      reporter.accept(Promise.P4, event + " is replayed instead of the final " + original);
    }
    return original == null;
  }

  void finish() {
    if (!resultsToRepeat.isEmpty() || !eventsToRepeat.isEmpty()) {
      reporter.accept(
          Promise.CALLBACKS,
          "the replay omits %d results and %d events"
              .formatted(resultsToRepeat.size(), eventsToRepeat.size()));
    }
  }
}
