package dev.novara.audit.check;

import dev.novara.audit.check.LaneChecker.Result;
import dev.novara.audit.record.Entry;
import dev.novara.audit.record.Entry.Kind;
import dev.novara.audit.record.Venue;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.OrderType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a cancel on disconnect is neither early nor late. The steps' own times follow the
 * faults of the wall clock, so the recorded results before and after a step give its time.
 */
final class DisconnectTimeChecker {
  /** How long a sequencer may take to act on a silence, on a loaded host. */
  private static final long MARGIN_NANOS = 1_000_000_000;

  /** A longer time without a step may be a pause of the sequencer, which it does not count. */
  private static final long MAX_STEP_GAP_NANOS = 50_000_000;

  private static final class Registration {
    final long timeoutNanos;

    /** For how long this epoch has applied requests while the firm's client could not run. */
    long silentNanos;

    /**
     * No earlier decision can be waiting. One ends with its registration, and outlives its epoch
     * only in a local lane of its host.
     */
    long startNanos;

    /** As {@link #startNanos}, for the decisions of this epoch. */
    long epochStartNanos;

    /** The {@link #startNanos} at the end of each host's last epoch. */
    final Map<Integer, Long> startNanosByHost = new HashMap<>();

    Registration(long timeoutNanos, long startNanos) {
      this.timeoutNanos = timeoutNanos;
      this.startNanos = startNanos;
      epochStartNanos = startNanos;
    }
  }

  /**
   * A cancel whose silence must have lasted until {@code minNanos}, or until {@code
   * inheritedMinNanos} if an earlier epoch of its host can have decided it.
   */
  private record Cancel(LogStep step, long timeoutNanos, long minNanos, long inheritedMinNanos) {}

  /** The sequencer of {@code epoch} led at least from {@code startNanos} to {@code endNanos}. */
  private record LeadInterval(int epoch, long startNanos, long endNanos) {}

  /** By {@code timeNanos}, the venue had applied requests for {@code servedNanos}. */
  private record ServedTime(long timeNanos, long servedNanos) {}

  private final Venue venue;
  private final IntFunction<List<Entry>> entriesByLane;
  private final IntUnaryOperator hostByEpoch;
  private final RunHistory history;
  private final Findings findings;
  private final Map<Integer, Registration> registrationsByFirm = new HashMap<>();
  private final List<Cancel> untimedCancels = new ArrayList<>();
  private final Map<Integer, LeadInterval> leadsByEpoch = new HashMap<>();
  private final Map<List<Integer>, long[]> pollTimes = new HashMap<>();
  private final RemoteSilences remoteSilences = new RemoteSilences();

  /** Spans {@link #MARGIN_NANOS} of served time. No cancel can be logged in a stall. */
  private final Deque<ServedTime> marginTimes = new ArrayDeque<>(List.of(new ServedTime(0, 0)));

  private long offerNanos;
  private int epoch;

  /** {@code hostByEpoch} gives the index of the lane directory of an epoch's sequencer. */
  DisconnectTimeChecker(
      Venue venue,
      IntFunction<List<Entry>> entriesByLane,
      IntUnaryOperator hostByEpoch,
      RunHistory history,
      Findings findings) {
    this.venue = venue;
    this.entriesByLane = entriesByLane;
    this.hostByEpoch = hostByEpoch;
    this.history = history;
    this.findings = findings;
  }

  /** Takes each step of the log, with the recorded result that it has, if any. */
  void checkStep(LogStep step, @Nullable Result result) {
    if (step.epoch() != epoch) {
      startEpoch(step.epoch());
    }
    int firm = step.request().firm();
    if (step.request().type() == OrderType.CONTROL) {
      ControlStep control = ReferenceControls.decodeControl(step.request());
      if (control.kind() == ControlKind.SET_CANCEL_ON_DISCONNECT) {
        if (control.value() > 0) {
          remoteSilences.setTimeout(firm, control.value());
        }
        registrationsByFirm.compute(
            firm,
            (_, _) -> control.value() > 0 ? new Registration(control.value(), offerNanos) : null);
      }
    } else if (epoch <= history.lastOldReleaseEpoch) {
      return;
    } else if (step.request().type() == OrderType.DISCONNECT_CANCEL) {
      Registration registration = registrationsByFirm.get(firm);
      if (registration != null && venue.getClientIndex(firm) != history.uncheckedLane) {
        untimedCancels.add(
            new Cancel(
                step,
                registration.timeoutNanos,
                getMinDecisionNanos(registration.epochStartNanos),
                getMinDecisionNanos(registration.startNanos)));
      }
    } else if (result != null && !result.isReplayed()) {
      untimedCancels.forEach(cancel -> checkIsNotEarly(cancel, result.response().timeNanos()));
      untimedCancels.clear();
      if (venue.isNetworkFirm(result.offer().firm())) {
        remoteSilences.addResult(result);
      }
      leadsByEpoch.merge(
          epoch,
          new LeadInterval(epoch, result.response().timeNanos(), result.offer().timeNanos()),
          (earlier, later) -> new LeadInterval(epoch, earlier.startNanos, later.endNanos));
      advanceTime(step, result.offer().timeNanos());
    }
  }

  private long getMinDecisionNanos(long startNanos) {
    return Math.min(
        offerNanos - MARGIN_NANOS, Math.max(startNanos, marginTimes.getFirst().timeNanos));
  }

  /** Returns whether no sequencer of the host of {@code cancel} led between the two times. */
  private boolean isLedByOtherHost(Cancel cancel, long startNanos, long endNanos) {
    int host = hostByEpoch.applyAsInt(cancel.step.epoch());
    return leadsByEpoch.values().stream()
        .filter(lead -> hostByEpoch.applyAsInt(lead.epoch) != host)
        .anyMatch(lead -> lead.startNanos <= startNanos && endNanos <= lead.endNanos);
  }

  private void startEpoch(int nextEpoch) {
    registrationsByFirm.forEach(
        (firm, registration) -> {
          if (!venue.isNetworkFirm(firm)) {
            registration.startNanosByHost.put(
                hostByEpoch.applyAsInt(epoch), registration.startNanos);
          }
          registration.silentNanos = 0;
          registration.epochStartNanos = Long.MAX_VALUE;
          registration.startNanos =
              registration.startNanosByHost.getOrDefault(
                  hostByEpoch.applyAsInt(nextEpoch), Long.MAX_VALUE);
        });
    epoch = nextEpoch;
  }

  /** Only the polls on the sequencer's own host are certain to have reached it. */
  private void checkIsNotEarly(Cancel cancel, long maxNanos) {
    int firm = cancel.step.request().firm();
    if (venue.isNetworkFirm(firm)) {
      findings.addCount("timed disconnect cancels of remote firms", 1);
      if (!remoteSilences.hasSilence(firm, cancel.timeoutNanos, cancel.minNanos, maxNanos)) {
        findings.addViolation(
            Promise.DISCONNECT, "the firm had a result within each timeout before " + cancel.step);
      }
      return;
    }
    int lane = venue.getClientIndex(firm);
    long[] times =
        pollTimes.computeIfAbsent(
            List.of(lane, hostByEpoch.applyAsInt(cancel.step.epoch())), this::listPollTimes);
    findings.addCount("timed disconnect cancels", 1);
    // A poll's heartbeat precedes the next poll, so two recorded intervals enclose any silence.
    for (int index = 0; index < times.length + 2; index++) {
      long startNanos = index < 2 ? Long.MIN_VALUE / 2 : times[index - 2];
      long endNanos = index < times.length ? Math.min(times[index], maxNanos) : maxNanos;
      long dueNanos = startNanos + cancel.timeoutNanos;
      if (endNanos >= dueNanos
          && (endNanos >= cancel.minNanos
              || (endNanos >= cancel.inheritedMinNanos
                  && !isLedByOtherHost(cancel, dueNanos, endNanos)))) {
        return;
      }
    }
    findings.addViolation(
        Promise.DISCONNECT,
        "the firm polled on the sequencer's host within each timeout before " + cancel.step);
  }

  private long[] listPollTimes(List<Integer> laneAndHost) {
    return entriesByLane.apply(laneAndHost.getFirst()).stream()
        .filter(entry -> entry.kind() == Kind.POLL && entry.step() == laneAndHost.getLast())
        .mapToLong(Entry::timeNanos)
        .toArray();
  }

  private void advanceTime(LogStep step, long nowNanos) {
    long elapsedNanos = nowNanos - offerNanos;
    if (elapsedNanos < MAX_STEP_GAP_NANOS / 10) {
      return;
    }
    long previousNanos = offerNanos;
    offerNanos = nowNanos;
    long servedNanos =
        marginTimes.getLast().servedNanos + Math.min(elapsedNanos, MAX_STEP_GAP_NANOS);
    marginTimes.add(new ServedTime(nowNanos, servedNanos));
    while (servedNanos - marginTimes.getFirst().servedNanos > MARGIN_NANOS) {
      marginTimes.removeFirst();
    }
    registrationsByFirm.forEach(
        (firm, registration) -> {
          registration.startNanos = Math.min(registration.startNanos, nowNanos);
          registration.epochStartNanos = Math.min(registration.epochStartNanos, nowNanos);
          boolean isSilent =
              history.getFirmOutages(firm, venue.getClientIndex(firm)).stream()
                  .anyMatch(outage -> outage.contains(previousNanos) && outage.contains(nowNanos));
          registration.silentNanos =
              isSilent ? registration.silentNanos + Math.min(elapsedNanos, MAX_STEP_GAP_NANOS) : 0;
          if (registration.silentNanos - MARGIN_NANOS > registration.timeoutNanos) {
            registration.silentNanos = 0;
            findings.addViolation(
                Promise.DISCONNECT,
                "firm " + firm + " is still registered, long after its client stopped, at " + step);
          }
        });
  }
}
