package dev.novara.sequencer.control;

import dev.novara.book.VenueControls;
import dev.novara.consensus.messages.PollReport;
import dev.novara.consensus.proposer.QuorumBarrier;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Limits;
import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.lane.DueCancels;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SessionRecord;
import dev.novara.sequencer.ingress.Fence;
import dev.novara.sequencer.ingress.IngressExchange;
import dev.novara.sequencer.round.RegistrationGate;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.agrona.concurrent.status.AtomicCounter;
import org.jspecify.annotations.Nullable;

/**
 * A sequencer's part of {@code docs/cancel-on-disconnect.md}: it measures each registered firm's
 * silence on all hosts, logs the registrations of running clients, and cancels the orders of
 * disconnected firms. It also counts each lane's event lag.
 *
 * <p>A cancel ends its registration. So the log tells a successor which cancels are due, and the
 * host's {@link DueCancels} or the {@link NetworkDueCancels} add those of the clients that have
 * resumed since.
 */
final class DisconnectMonitor {
  /** After 100 finality bounds without a heartbeat, a lane has no client and so no event lag. */
  private static final int CLIENT_TIMEOUT_SCANS = 1000;

  /** A heartbeat can precede the last poll by one scan interval, and be missed for another. */
  private static final int LOCAL_MARGIN_SCANS = 2;

  /** The same for the reports of another host, and one interval for their transmission. */
  private static final int REMOTE_MARGIN_INTERVALS = 3;

  /**
   * One request cancels for a firm per this time of the response bound. The round serves no lane
   * meanwhile, but in a sleeping cluster each request waits for two threads to wake up.
   */
  private static final int BOUND_NANOS_PER_CANCEL = 100_000;

  private final LaneWatch[] lanes;
  private final DueCancels dueCancels;
  private final VenueControls controls;
  private final RegistrationGate gate;
  private final ControlSubmitter submitter;
  private final QuorumBarrier barrier;
  private final int initialFirmCount;
  private final long scanIntervalNanos;
  private final int boundNanos;
  private final AtomicCounter cancelCounter;

  /**
   * By firm: the time since it was last connected or newly registered, on this process's clock and
   * without its own pauses. It is negative within the margin of a report.
   */
  private final long[] silentNanos = new long[Limits.MAX_FIRMS];

  /** By firm: whether it was found connected after the last scan had read the clock. */
  private final boolean[] wasJustConnected = new boolean[Limits.MAX_FIRMS];

  /**
   * The firms whose cancel this epoch has decided, and not yet committed. It can wait long for
   * admission or for another step, and the firm's return does not withdraw it.
   */
  private final BitSet dueFirms = new BitSet(Limits.MAX_FIRMS);

  /** By firm: whether it was registered at the last scan that was not during a rebuild. */
  private final boolean[] wasRegistered = new boolean[Limits.MAX_FIRMS];

  /**
   * The firms that a request has named after a silence. Their registration is logged again, because
   * a standby can miss all polls of a short session, and a stopped host can keep a decision to
   * cancel. A standby logs it when it leads, unless another sequencer has done so.
   */
  private final BitSet returningFirms = new BitSet(Limits.MAX_FIRMS);

  /** By firm: the last final step that a scan has seen register it. */
  private final long[] registrationSteps = new long[Limits.MAX_FIRMS];

  /** By firm: the last epoch in which this process submitted a registration, or 0. */
  private final int[] submissionEpochs = new int[Limits.MAX_FIRMS];

  private EpochHistory finalHistory = EpochHistory.EMPTY;
  private boolean isRebuilding;

  /** Whether the book had protocol version 2 at the last scan that was not during a rebuild. */
  private boolean areRegistrationStepsStored;

  private boolean isIsolated;
  private long lastScanNanos;

  /** The lanes with a firm that needed a step, or a registration to confirm, at the last scan. */
  private long openLanes;

  private int nextLane;

  /** The lanes whose firms register with a bind, and whose session records stay empty. */
  private long networkLanes;

  /** Supplies the lanes whose silence counts in isolation too, because every gateway reports. */
  private LongSupplier fullyReportedLanes = () -> 0;

  private @Nullable NetworkDueCancels networkDueCancels;
  private final IntConsumer dueFirmAdder = this::addDueFirm;

  /** The arguments of the last {@link #poll}. */
  private int activeEpoch;

  private long lastFinalStep;

  private static final class LaneWatch implements ControlSubmitter.CommitListener {
    final SessionRecord record;
    final AtomicCounter lagCounter;
    long heartbeat;

    /** The time on this process's clock, without its own pauses, since the heartbeat changed. */
    long heartbeatAgeNanos;

    long scannedRequestId;

    /** The record's request id before the current pass over the lane's firms. */
    long passRequestId;

    /** Whether a client was running before that pass. An abandoned record changes nothing. */
    boolean hasClient;

    /** Whether the log has all that the record asks for the firms before {@link #nextFirm}. */
    boolean isPassComplete;

    int nextFirm;

    /** The step of the lane's last committed control. */
    long controlStep;

    /** The request to confirm once {@link #confirmationStep} is final. */
    long confirmationId;

    /** Is -1 if no confirmation waits. */
    long confirmationStep = -1;

    /** This block must be final too: a replaced sequencer compares with an outdated book. */
    long confirmationBlockIndex;

    LaneWatch(SessionRecord record, AtomicCounter lagCounter) {
      this.record = record;
      this.lagCounter = lagCounter;
      heartbeat = record.getHeartbeat();
    }

    @Override
    public void onCommit(long step, int resultCode) {
      controlStep = step;
    }

    void publishFinalConfirmation(long finalStep, QuorumBarrier barrier) {
      if (confirmationStep >= 0
          && confirmationStep <= finalStep
          && barrier.isBlockFinal(confirmationBlockIndex)) {
        confirmationStep = -1;
        record.publishConfirmedRequestId(confirmationId);
      }
    }
  }

  DisconnectMonitor(
      EventFiles files,
      DueCancels dueCancels,
      LaneSettings settings,
      VenueControls controls,
      RegistrationGate gate,
      ControlSubmitter submitter,
      QuorumBarrier barrier,
      Counters counters) {
    this.dueCancels = dueCancels;
    this.controls = controls;
    this.gate = gate;
    this.submitter = submitter;
    this.barrier = barrier;
    initialFirmCount = settings.venue().firmCount();
    scanIntervalNanos = settings.finalityBoundNanos() / 10;
    boundNanos = settings.boundNanos();
    cancelCounter = counters.getCounter("disconnect_cancels_total");
    lanes = new LaneWatch[settings.venue().laneCount()];
    for (int lane = 0; lane < lanes.length; lane++) {
      AtomicCounter lagCounter = counters.getCounter("lane_event_lag_steps", "lane", lane);
      lanes[lane] = new LaneWatch(files.getSessionRecord(lane), lagCounter);
    }
  }

  void setIngress(IngressExchange exchange) {
    networkLanes = exchange.getLaneMask();
    fullyReportedLanes = exchange::getFullyReportedLaneMask;
    networkDueCancels = new NetworkDueCancels(exchange.getDueCancels(), controls);
  }

  /**
   * Submits the step with which a network session starts. Returns false while another step of the
   * venue is open, or the previous session's cancel is due.
   */
  boolean trySubmitFence(Fence fence) {
    int firm = fence.getFirm();
    // A gateway's report of a due cancel precedes its bind, but can follow the last scan.
    takeDueCancelReports();
    if (isCancelDue(firm)) {
      return false;
    }

    long timeoutNanos =
        fence.keepsRegistration()
            ? controls.getDisconnectTimeoutNanos(firm)
            : fence.getTimeoutNanos();
    gate.setRequestedTimeout(firm, timeoutNanos);
    ControlSubmitter.CommitListener listener =
        (step, _) -> fence.setCommittedStep(step, timeoutNanos);
    int operand = fence.writesRecords() ? ControlStep.WRITES_RECORDS : 0;
    if (!fence.keepsRegistration()) {
      return trySubmitRegistration(firm, fence.getEpoch(), timeoutNanos, operand, listener);
    }

    if (controls.getProtocolVersion() == ProtocolVersions.FIRST) {
      // The book takes the step for a registration, so the standbys restart the timeout.
      submissionEpochs[firm] = fence.getEpoch();
    } else {
      operand = ControlStep.KEEPS_REGISTRATION;
    }
    return submitter.trySubmit(
        new ControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, firm, operand, timeoutNanos),
        listener);
  }

  /** Forgets the steps of an epoch that has ended. */
  void resetRegistrations() {
    openLanes = 0;
    dueFirms.clear();
    if (networkDueCancels != null) {
      networkDueCancels.clearDecisions();
    }
    for (LaneWatch watch : lanes) {
      watch.controlStep = 0;
      watch.confirmationStep = -1;
    }
  }

  /** {@code finalHistory} must cover the {@code finalStep} of the next {@link #poll}. */
  void setFinalHistory(EpochHistory finalHistory) {
    this.finalHistory = finalHistory;
  }

  /** A book that is being rebuilt shows earlier registrations, which must reset no silence. */
  void setRebuilding(boolean isRebuilding) {
    this.isRebuilding = isRebuilding;
  }

  /**
   * Takes the arrival of a snapshot with steps that the book has not applied. Under protocol
   * version 1 it does not show their registrations, so every firm's silence counts from now.
   */
  void onSkippedSteps() {
    for (int firm = 0; firm < Limits.MAX_FIRMS && !areRegistrationStepsStored; firm++) {
      restartSilence(firm);
    }
  }

  private void restartSilence(int firm) {
    silentNanos[firm] = Math.min(silentNanos[firm], 0);
    wasJustConnected[firm] = true;
  }

  /** Sets whether the reports that the replicas relay cannot arrive. */
  void setIsolated(boolean isIsolated) {
    this.isIsolated = isIsolated;
  }

  /** {@code report} is of another lane directory. */
  void onPollReport(PollReport report) {
    BitSet firms = report.getFirms();
    for (int firm = firms.nextSetBit(0); firm >= 0; firm = firms.nextSetBit(firm + 1)) {
      countRemotePoll(report, firm);
    }
    // A host without a running sequencer keeps a decision that another host has long logged.
    firms = report.getDueFirms();
    for (int firm = firms.nextSetBit(0); firm >= 0; firm = firms.nextSetBit(firm + 1)) {
      long registrationStep = Math.max(registrationSteps[firm], controls.getRegistrationStep(firm));
      if (registrationStep == 0 || registrationStep > report.getDecisionStep(firm % lanes.length)) {
        countRemotePoll(report, firm);
      }
    }
  }

  private void countRemotePoll(PollReport report, int firm) {
    long marginNanos = (long) REMOTE_MARGIN_INTERVALS * report.getIntervalNanos();
    long reportedNanos = report.getSilentNanos(firm % lanes.length) - marginNanos;
    silentNanos[firm] = Math.min(silentNanos[firm], reportedNanos);
    // The firm's program runs on another host, so this host's decision must not await a later lead.
    dueCancels.removeFirm(firm);
    wasJustConnected[firm] = true;
  }

  /** Returns the count of steps that it requested. {@code epoch} is 0 if it may request none. */
  int poll(long nowNanos, int epoch, long finalStep) {
    activeEpoch = epoch;
    lastFinalStep = finalStep;
    long elapsedNanos = nowNanos - lastScanNanos;
    if (elapsedNanos >= scanIntervalNanos || elapsedNanos < 0) {
      lastScanNanos = nowNanos;
      if (!isRebuilding) {
        areRegistrationStepsStored = controls.getProtocolVersion() > ProtocolVersions.FIRST;
        followDueCancels(epoch, finalStep);
      }
      takeDueCancelReports();
      for (int lane = 0; lane < lanes.length; lane++) {
        // When the whole host stops, the clients stop too: a long interval counts as a short one.
        scanLane(lane, Math.clamp(elapsedNanos, 0, 4 * scanIntervalNanos), epoch, finalStep);
      }
      if (networkDueCancels != null) {
        networkDueCancels.removeFinalDecisions(finalStep);
        networkDueCancels.publishDecisions();
      }
    }
    if (openLanes == 0 || !submitter.isIdle()) {
      return 0;
    }
    // Lanes take turns, so that a client that keeps changing its record delays no other.
    do {
      nextLane = (nextLane + 1) % lanes.length;
    } while ((openLanes & 1L << nextLane) == 0);
    return continuePass(nextLane, epoch, finalStep);
  }

  private void takeDueCancelReports() {
    if (networkDueCancels != null && activeEpoch != 0 && submitter.isIdle()) {
      networkDueCancels.takeReports(lastFinalStep, finalHistory, dueFirmAdder);
    }
  }

  private void scanLane(int lane, long elapsedNanos, int epoch, long finalStep) {
    LaneWatch watch = lanes[lane];
    watch.publishFinalConfirmation(finalStep, barrier);

    long heartbeat = watch.record.getHeartbeat();
    boolean hasClient = heartbeat != watch.heartbeat;
    watch.heartbeat = heartbeat;
    long requestId = watch.record.getRegistrationRequestId();
    // A sign of life can be from the very end of its interval, and the margin covers one scan.
    long firstSilentNanos = Math.min(elapsedNanos, scanIntervalNanos);
    watch.heartbeatAgeNanos += watch.heartbeatAgeNanos == 0 ? firstSilentNanos : elapsedNanos;
    watch.heartbeatAgeNanos = hasClient ? 0 : watch.heartbeatAgeNanos;
    // The gate must know a request for a firm before the operator adds that firm.
    boolean isNewRequest = requestId != watch.scannedRequestId;
    int endFirm = isNewRequest ? Limits.MAX_FIRMS : getEndFirm();
    watch.scannedRequestId = requestId;
    boolean countsSilence = !isIsolated || (fullyReportedLanes.getAsLong() >>> lane & 1) != 0;
    boolean needsPass = watch.record.isRequestPending() && watch.confirmationStep < 0;
    for (int firm = lane; firm < endFirm; firm += lanes.length) {
      if (!isNewRequest && !wasRegistered[firm] && !controls.hasFirm(firm)) {
        continue;
      }
      long requestedNanos = readRequestedNanos(watch, firm);
      if (countsSilence) {
        silentNanos[firm] += wasJustConnected[firm] ? firstSilentNanos : elapsedNanos;
      }
      boolean isNewlyRegistered = !isRebuilding && pollRegistrationStart(firm);
      boolean hasNewRegistration = pollRegistrationStep(firm, finalStep);
      if (requestedNanos <= 0 || (epoch == 0 && hasNewRegistration)) {
        returningFirms.clear(firm);
      } else if (isNewRequest && silentNanos[firm] > LOCAL_MARGIN_SCANS * scanIntervalNanos) {
        returningFirms.set(firm);
      }
      // The submitter of a step has seen the poll itself, and the step can follow a long stall.
      boolean isPollLogged = hasNewRegistration && !isOwnRegistration(firm);
      wasJustConnected[firm] =
          isNewlyRegistered || isPollLogged || (hasClient && watch.record.isHeartbeatForFirm(firm));
      if (wasJustConnected[firm]) {
        silentNanos[firm] = Math.min(silentNanos[firm], 0);
      }
      if (epoch != 0) {
        decideCancel(watch.record, firm, finalStep);
      }
      needsPass |= dueFirms.get(firm) || (hasClient && differsFromLog(firm, requestedNanos));
    }
    if (needsPass && epoch != 0 && (openLanes & 1L << lane) == 0) {
      openLanes |= 1L << lane;
      watch.passRequestId = requestId;
      watch.hasClient = hasClient;
      watch.isPassComplete = true;
      watch.nextFirm = lane;
    }
    long eventStep =
        watch.heartbeatAgeNanos > CLIENT_TIMEOUT_SCANS * scanIntervalNanos
            ? 0
            : watch.record.getEventStep();
    watch.lagCounter.setRelease(eventStep <= 0 ? 0 : Math.max(0, finalStep + 1 - eventStep));
  }

  /** Requests the next step that a firm of the lane needs, and returns 1 if it was accepted. */
  private int continuePass(int lane, int epoch, long finalStep) {
    LaneWatch watch = lanes[lane];
    for (int endFirm = getEndFirm(); watch.nextFirm < endFirm; watch.nextFirm += lanes.length) {
      int firm = watch.nextFirm;
      if (isCancelDue(firm)) {
        return tryCancel(watch, firm) ? 1 : 0;
      }
      long requestedNanos = readRequestedNanos(watch, firm);
      if (differsFromLog(firm, requestedNanos)
          || (requestedNanos > 0 && needsRegistrationInEpoch(watch, firm, epoch))) {
        if (watch.hasClient) {
          return tryRegister(watch, firm, epoch, Math.max(requestedNanos, 0)) ? 1 : 0;
        }
        watch.isPassComplete = false;
      }
    }
    // An earlier confirmation is kept, so that a series of changes cannot postpone all of them.
    if (watch.isPassComplete
        && watch.confirmationStep < 0
        && watch.passRequestId != watch.record.getConfirmedRequestId()) {
      watch.confirmationId = watch.passRequestId;
      watch.confirmationStep = watch.controlStep;
      watch.confirmationBlockIndex = barrier.requestBlock();
      watch.publishFinalConfirmation(finalStep, barrier);
    }
    openLanes &= ~(1L << lane);
    return 0;
  }

  private long readRequestedNanos(LaneWatch watch, int firm) {
    long requestedNanos = watch.record.getDisconnectTimeoutNanos(firm);
    // A client sends no order after its timeout without a heartbeat, so a later one is another's.
    boolean hasExpired =
        requestedNanos > 0 && watch.record.getExpiredHeartbeat() == watch.heartbeat;
    if (requestedNanos > 0
        && !hasExpired
        && watch.heartbeatAgeNanos - LOCAL_MARGIN_SCANS * scanIntervalNanos - boundNanos
            > requestedNanos) {
      watch.record.publishExpiredHeartbeat(watch.heartbeat);
      hasExpired = true;
    }
    if (!isNetworkFirm(firm)) {
      gate.setRequestedTimeout(firm, hasExpired ? 0 : requestedNanos);
    }
    return requestedNanos;
  }

  /**
   * Returns whether {@code firm} has become registered. A registration that returns because its end
   * was revoked is not new, and its silence continues.
   */
  private boolean pollRegistrationStart(int firm) {
    boolean hadRegistration = wasRegistered[firm];
    wasRegistered[firm] = controls.getDisconnectTimeoutNanos(firm) != 0;
    long step = controls.getRegistrationStep(firm);
    return wasRegistered[firm]
        && !hadRegistration
        && (step == 0 || step != registrationSteps[firm]);
  }

  /**
   * Returns whether the book has a final registration of {@code firm} that no earlier call saw. A
   * step that is not final can be revoked, and the next registration can then have a lower one.
   */
  private boolean pollRegistrationStep(int firm, long finalStep) {
    long step = controls.getRegistrationStep(firm);
    if (step <= registrationSteps[firm] || step > finalStep || isRebuilding) {
      return false;
    }
    registrationSteps[firm] = step;
    return true;
  }

  /** A step can become final after its epoch has ended, or be replaced by another epoch's. */
  private boolean isOwnRegistration(int firm) {
    return finalHistory.getEpochOfStep(registrationSteps[firm]) == submissionEpochs[firm];
  }

  private boolean differsFromLog(int firm, long requestedNanos) {
    return requestedNanos != 0
        && (Math.max(requestedNanos, 0) != controls.getDisconnectTimeoutNanos(firm)
            || returningFirms.get(firm))
        && controls.hasFirm(firm);
  }

  /**
   * A stopped host can keep a decision to cancel the registration of an earlier epoch, so no
   * request is confirmed with such a registration.
   */
  private boolean needsRegistrationInEpoch(LaneWatch watch, int firm, int epoch) {
    return submissionEpochs[firm] != epoch
        && watch.passRequestId != watch.record.getConfirmedRequestId()
        && controls.hasFirm(firm);
  }

  private boolean isDisconnected(int firm) {
    long timeoutNanos = controls.getDisconnectTimeoutNanos(firm);
    return timeoutNanos > 0
        && silentNanos[firm] - LOCAL_MARGIN_SCANS * scanIntervalNanos >= timeoutNanos;
  }

  private void decideCancel(SessionRecord record, int firm, long finalStep) {
    if (isCancelDue(firm)) {
      return;
    }
    dueFirms.clear(firm);
    if (isDisconnected(firm)) {
      addDueFirm(firm);
      if (record.isHeartbeatForFirm(firm)) {
        dueCancels.addFirm(firm, firm % lanes.length, finalStep);
      }
    }
  }

  /** Takes over the cancels that a predecessor has decided, and removes those that are final. */
  private void followDueCancels(int epoch, long finalStep) {
    for (int firm = -1; (firm = dueCancels.findNextFirm(firm + 1, getEndFirm())) >= 0; ) {
      long decisionStep = dueCancels.getFinalStep(firm % lanes.length);
      long registrationStep = controls.getRegistrationStep(firm);
      if (registrationStep > decisionStep) {
        if (registrationStep <= finalStep) {
          dueCancels.removeFirm(firm);
        }
      } else if (controls.getDisconnectTimeoutNanos(firm) == 0) {
        // A standby's book can be before the registration.
        long controlStep = controls.getCommittedControlStep();
        if (controlStep <= finalStep && (epoch != 0 || controlStep > decisionStep)) {
          dueCancels.removeFirm(firm);
        }
      } else if (epoch != 0 && registrationStep == 0) {
        // A snapshot of protocol version 1 does not show whether the registration is a later one.
        dueCancels.removeFirm(firm);
      } else if (epoch != 0) {
        addDueFirm(firm);
      }
    }
  }

  private void addDueFirm(int firm) {
    if (dueFirms.get(firm)) {
      return;
    }

    dueFirms.set(firm);
    cancelCounter.incrementRelease();
    if (networkDueCancels != null && isNetworkFirm(firm)) {
      networkDueCancels.addDecision(firm, activeEpoch, lastFinalStep);
    }
  }

  private boolean isNetworkFirm(int firm) {
    return (networkLanes >>> (firm % lanes.length) & 1) != 0;
  }

  private boolean isCancelDue(int firm) {
    return dueFirms.get(firm) && controls.getDisconnectTimeoutNanos(firm) > 0;
  }

  private boolean tryCancel(LaneWatch watch, int firm) {
    int[] firms =
        IntStream.iterate(firm, next -> next < Limits.MAX_FIRMS, next -> next + lanes.length)
            .filter(this::isCancelDue)
            .limit(Math.max(1, boundNanos / BOUND_NANOS_PER_CANCEL))
            .toArray();
    if (!submitter.trySubmitDisconnects(firms, watch)) {
      return false;
    }
    watch.isPassComplete = false;
    watch.nextFirm += lanes.length;
    return true;
  }

  private boolean tryRegister(LaneWatch watch, int firm, int epoch, long timeoutNanos) {
    if (!trySubmitRegistration(firm, epoch, timeoutNanos, 0, watch)) {
      return false;
    }
    watch.nextFirm += lanes.length;
    return true;
  }

  private boolean trySubmitRegistration(
      int firm,
      int epoch,
      long timeoutNanos,
      int operand,
      ControlSubmitter.CommitListener listener) {
    var control =
        new ControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, firm, operand, timeoutNanos);
    if (!submitter.trySubmit(control, listener)) {
      return false;
    }
    // The record may have changed since the scan, whose silence was of the previous timeout.
    restartSilence(firm);
    submissionEpochs[firm] = epoch;
    dueFirms.clear(firm);
    returningFirms.clear(firm);
    return true;
  }

  /** Returns a bound of the numbers of all firms. */
  private int getEndFirm() {
    return controls.getFirmCount() == initialFirmCount && !isRebuilding
        ? initialFirmCount
        : Limits.MAX_FIRMS;
  }
}
