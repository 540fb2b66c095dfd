package dev.novara.audit.check;

import dev.novara.audit.record.Entry;
import dev.novara.audit.record.Entry.Kind;
import dev.novara.audit.record.Entry.ResumeState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the responses and events that were open at a resume. Each must get its outcome or be
 * replayed, and no outcome may concern one that was not delivered.
 */
final class InheritedEntryChecker {
  private record StepKey(boolean isEvent, int epoch, long step) {
    static StepKey fromEntry(Entry entry) {
      return new StepKey(entry.kind() == Kind.EVENT, entry.epoch(), entry.step());
    }
  }

  private final List<Entry> entries;
  private final boolean isRemote;
  private final RunHistory history;
  private final BiConsumer<Promise, String> reporter;

  /** The inherited responses and events without an outcome callback, by {@link #createKey}. */
  private final Map<Entry, Entry> originals = new HashMap<>();

  /** The keys of the originals that every later client has had in its state file. */
  private final Set<Entry> trackedKeys = new HashSet<>();

  /** The keys of the originals that precede a resume step, or of a recorder without ranges. */
  private final Set<Entry> exemptKeys = new HashSet<>();

  /**
   * The callbacks of interrupted polls, by {@link #createKey}. A resumed client may repeat them.
   */
  private final Map<Entry, Entry> interruptedCallbacks = new HashMap<>();

  /** The requests that were unanswered at a resume, by their sequence number. */
  private final Map<Long, Entry> unansweredOffers = new HashMap<>();

  /**
   * By generation of the lane directory: the OPEN of the first client that ended inside a poll
   * after the last event there.
   */
  private final Map<Long, Entry> interruptedOpens = new HashMap<>();

  /** The requests that were unanswered when a client ended inside a poll. */
  private final Set<Entry> interruptedOffers = new HashSet<>();

  /** The keys of the inherited responses and events that the present client has delivered. */
  private final Set<Entry> deliveredKeys = new HashSet<>();

  private final Set<Entry> revokedRanges = new HashSet<>();
  private @Nullable Entry lastInterruptedOpen;
  private Entry open = Entry.createOpen(0, 0, 0, 0, true);
  private ResumeState resumeState = ResumeState.UNKNOWN;

  /**
   * Whether no replayed step, new response, new event or CONNECTED has followed the last resume.
   */
  private boolean isBeforeReplay;

  /** The last epoch whose predecessors the present client has reported as ended. */
  private long reportedEpoch;

  InheritedEntryChecker(
      List<Entry> entries,
      boolean isRemote,
      RunHistory history,
      BiConsumer<Promise, String> reporter) {
    this.entries = entries;
    this.isRemote = isRemote;
    this.history = history;
    this.reporter = reporter;
  }

  void startResume(Entry resumed, Stream<Entry> offers, Stream<Entry> openEntries) {
    resumeState = resumed.getResumeState();
    // A remote client has no state file, so it has no callback for an earlier client's entries.
    isBeforeReplay = !isRemote;
    offers.forEach(offer -> unansweredOffers.put(offer.sequence(), offer));
    openEntries.forEach(
        entry -> {
          originals.put(createKey(entry), entry);
          trackedKeys.add(createKey(entry));
          if (entry.step() < resumed.step() || resumeState == ResumeState.UNKNOWN) {
            exemptKeys.add(createKey(entry));
          }
        });
    if (resumeState != ResumeState.KEPT) {
      trackedKeys.clear();
    }
  }

  /** Takes the OPEN at {@code index}, and the unanswered {@code offers} since the last resume. */
  void startClient(int index, Collection<Entry> offers) {
    Entry nextOpen = entries.get(index);
    if (nextOpen.flags() == 0 && index > 0) {
      lastInterruptedOpen = interruptedOpens.computeIfAbsent(open.step(), _ -> open);
      interruptedOffers.addAll(offers);
      interruptedOffers.addAll(unansweredOffers.values());
    }
    deliveredKeys.clear();
    entries
        .subList((int) nextOpen.detail(), index)
        .forEach(entry -> interruptedCallbacks.putIfAbsent(createKey(entry), entry));
    open = nextOpen;
    reportedEpoch = 1;
  }

  /** Takes each entry that is not an {@linkplain #acceptDelivery inherited delivery}. */
  void checkEntry(Entry entry) {
    switch (entry.kind()) {
      case RESPONSE, CONNECTED -> isBeforeReplay = false;
      case EVENT -> {
        isBeforeReplay = false;
        lastInterruptedOpen = null;
        interruptedOpens.remove(open.step());
      }
      case REPLAYED -> {
        isBeforeReplay = false;
        if (resumeState != ResumeState.UNKNOWN && entry.epoch() > reportedEpoch) {
          reporter.accept(
              Promise.CALLBACKS, entry + " precedes the revoked steps of the epoch before it");
        }
      }
      case STEPS_REVOKED -> {
        reportedEpoch = entry.detail();
        revokedRanges.add(createKey(entry));
      }
      default -> {}
    }
  }

  /**
   * Returns true if the entry at {@code index} is a response or an event that an interrupted poll
   * had stored, and that a resumed client delivers before its outcome.
   */
  boolean acceptDelivery(int index) {
    Entry entry = entries.get(index);
    if (!isBeforeReplay
        || !(entry.kind() == Kind.RESPONSE
            ? entry.sequence() < open.sequence()
            : entry.kind() == Kind.EVENT && isRevokedBeforeReplay(index))) {
      return false;
    }
    Entry key = createKey(entry);
    Entry original = interruptedCallbacks.get(key);
    Entry interruptedOpen = interruptedOpens.getOrDefault(open.step(), lastInterruptedOpen);
    if (original == null
        && !originals.containsKey(key)
        && (entry.kind() == Kind.EVENT ? interruptedOpen != null : isAnswerToOffer(entry))) {
      Entry predecessor =
          entry.kind() == Kind.EVENT ? interruptedOpen : unansweredOffers.remove(entry.sequence());
      original = entry.copyAs(entry.kind(), Objects.requireNonNull(predecessor).timeNanos());
    }
    if (original == null) {
      reporter.accept(Promise.CALLBACKS, "no interrupted poll can have stored " + entry);
    } else if (!deliveredKeys.add(key)) {
      reporter.accept(Promise.CALLBACKS, "the client has already delivered " + entry);
    }
    originals.putIfAbsent(key, original == null ? entry : original);
    return true;
  }

  private boolean isAnswerToOffer(Entry response) {
    Entry offer = unansweredOffers.get(response.sequence());
    return offer != null
        && interruptedOffers.contains(offer)
        && LaneChecker.describesRequest(response, offer);
  }

  private boolean isRevokedBeforeReplay(int eventIndex) {
    Entry event = entries.get(eventIndex);
    for (Entry entry : entries.subList(eventIndex + 1, entries.size())) {
      switch (entry.kind()) {
        case REPLAYED, EVENT_FINAL, CONNECTED, OFFER -> {
          return false;
        }
        case EVENT_REVOKED -> {
          if (entry.hasSameContent(event)) {
            return true;
          }
        }
        default -> {}
      }
    }
    return false;
  }

  /** Returns the inherited response or event that {@code outcome} may end, or null. */
  @Nullable Entry removeOriginal(Entry outcome) {
    Kind kind = outcome.kind() == Kind.EVENT_REVOKED ? Kind.EVENT : Kind.RESPONSE;
    return isPermitted(outcome) ? originals.remove(outcome.copyAs(kind, 0)) : null;
  }

  /** Returns whether {@code outcome} may repeat that of an interrupted poll before a resume. */
  boolean acceptRepeatedOutcome(Entry outcome) {
    return isPermitted(outcome) && interruptedCallbacks.remove(createKey(outcome)) != null;
  }

  /** Revocations precede the replay. Of the final entries, only those that it omits get a FINAL. */
  private boolean isPermitted(Entry outcome) {
    return switch (outcome.kind()) {
      case REVOKED, EVENT_REVOKED -> isBeforeReplay;
      case FINAL -> !isRemote && LogChecker.isLoggedAsMalformed(outcome.flags());
      default -> false;
    };
  }

  /** Reports each inherited entry that no later client has resolved. */
  void finish(Stream<Entry> finalEntries) {
    Map<StepKey, List<Entry>> unresolved = new HashMap<>();
    originals.forEach(
        (key, original) -> {
          if (!exemptKeys.contains(key)
              && !history.isLost(original.step(), original.timeNanos(), Long.MAX_VALUE)
              && (trackedKeys.contains(key) || !isResolvedWithoutState(original))) {
            unresolved
                .computeIfAbsent(StepKey.fromEntry(original), _ -> new ArrayList<>())
                .add(original);
          }
        });
    finalEntries
        .takeWhile(_ -> !unresolved.isEmpty())
        .forEach(entry -> unresolved.remove(StepKey.fromEntry(entry)));
    unresolved.values().stream()
        .flatMap(List::stream)
        .forEach(
            original ->
                reporter.accept(Promise.P6, "no resumed client ended or replayed " + original));
  }

  /** Only a state file can name a request that the log holds without its firm. */
  private boolean isResolvedWithoutState(Entry original) {
    return (original.kind() == Kind.RESPONSE && LogChecker.isLoggedAsMalformed(original.flags()))
        || revokedRanges.stream()
            .anyMatch(
                range ->
                    original.epoch() == range.epoch()
                        ? original.step() >= range.step()
                        : original.epoch() > range.epoch() && original.epoch() < range.detail());
  }

  private static Entry createKey(Entry entry) {
    return entry.copyAs(entry.kind(), 0);
  }
}
