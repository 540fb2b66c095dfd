package dev.novara.sequencer.control;

import dev.novara.book.VenueControls;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SessionRecord;
import dev.novara.protocol.runtime.Counters;
import org.agrona.concurrent.status.AtomicCounter;

/**
 * Logs the clients' registrations for cancel on disconnect, cancels the orders of registered firms
 * that are disconnected, and counts each lane's event lag.
 *
 * <p>A firm is connected while its lane's session record names it and the heartbeat changes. The
 * registration is in the log, so the loss of that record, or another client, is a disconnection.
 *
 * <p>A cancel is idempotent, so it is requested once per disconnection <i>and epoch</i>. A failover
 * that revokes or interrupts it then needs no state from the old sequencer.
 */
final class DisconnectMonitor {
  /** After 100 finality bounds without a heartbeat, a lane has no client and so no event lag. */
  private static final int CLIENT_TIMEOUT_SCANS = 1000;

  private final LaneWatch[] lanes;
  private final VenueControls controls;
  private final VenueStepSink stepSink;
  private final ControlSubmitter submitter;
  private final int initialFirmCount;
  private final long scanIntervalNanos;
  private final AtomicCounter cancelCounter;

  /** By firm: the time on this process's clock, without its own pauses, since it was connected. */
  private final long[] silentNanos = new long[Limits.MAX_FIRMS];

  /** By firm: the epoch in which the cancel of the current disconnection was requested, or 0. */
  private final int[] cancelEpochs = new int[Limits.MAX_FIRMS];

  private long lastScanNanos;

  /** The lanes with a firm that needed a step, or a registration to confirm, at the last scan. */
  private long openLanes;

  private int nextLane;

  private static final class LaneWatch implements ControlSubmitter.CommitListener {
    final SessionRecord record;
    final AtomicCounter lagCounter;
    long heartbeat;

    /** The time on this process's clock, without its own pauses, since the heartbeat changed. */
    long heartbeatAgeNanos;

    /** The record's request id before the current pass over the lane's firms. */
    long requestId;

    /** Whether a client was running before that pass. An abandoned record registers nothing. */
    boolean hasClient;

    int nextFirm;

    /** The step of the last registration; {@link Long#MAX_VALUE} until it is committed. */
    long registrationStep;

    LaneWatch(SessionRecord record, AtomicCounter lagCounter) {
      this.record = record;
      this.lagCounter = lagCounter;
    }

    @Override
    public void onCommit(long step, int resultCode) {
      registrationStep = step;
    }
  }

  DisconnectMonitor(
      EventFiles files,
      LaneSettings settings,
      VenueControls controls,
      VenueStepSink stepSink,
      ControlSubmitter submitter,
      Counters counters) {
    this.controls = controls;
    this.stepSink = stepSink;
    this.submitter = submitter;
    initialFirmCount = settings.venue().firmCount();
    scanIntervalNanos = settings.finalityBoundNanos() / 10;
    cancelCounter = counters.getCounter("disconnect_cancels_total");
    lanes = new LaneWatch[settings.venue().laneCount()];
    for (int lane = 0; lane < lanes.length; lane++) {
      AtomicCounter lagCounter = counters.getCounter("lane_event_lag_steps", "lane", lane);
      lanes[lane] = new LaneWatch(files.getSessionRecord(lane), lagCounter);
    }
  }

  /** Forgets the steps of an epoch that has ended. */
  void resetRegistrations() {
    openLanes = 0;
    for (LaneWatch watch : lanes) {
      watch.registrationStep = 0;
    }
  }

  /** Returns the count of steps that it requested. {@code epoch} is 0 if it may request none. */
  int poll(long nowNanos, int epoch, long finalStep) {
    long elapsedNanos = nowNanos - lastScanNanos;
    if (elapsedNanos >= scanIntervalNanos || elapsedNanos < 0) {
      lastScanNanos = nowNanos;
      for (int lane = 0; lane < lanes.length; lane++) {
        // When the whole host stops, the clients stop too: a long interval counts as a short one.
        scanLane(lane, Math.clamp(elapsedNanos, 0, 4 * scanIntervalNanos), epoch, finalStep);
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

  private void scanLane(int lane, long elapsedNanos, int epoch, long finalStep) {
    LaneWatch watch = lanes[lane];
    long requestId = watch.record.getRegistrationRequestId();
    long heartbeat = watch.record.getHeartbeat();
    boolean hasNewHeartbeat = heartbeat != watch.heartbeat;
    watch.heartbeat = heartbeat;
    boolean needsPass = requestId != watch.record.getConfirmedRequestId();
    boolean hasClient = needsPass || hasNewHeartbeat;
    for (int firm = lane, endFirm = getEndFirm(); firm < endFirm; firm += lanes.length) {
      long requestedNanos = watch.record.getDisconnectTimeoutNanos(firm);
      boolean isNamed = requestedNanos != 0;
      if (controls.getDisconnectTimeoutNanos(firm) == 0 || (isNamed && hasNewHeartbeat)) {
        silentNanos[firm] = 0;
        cancelEpochs[firm] = 0;
      } else if (isNamed || epoch != 0) {
        // A standby does not count for a client that it cannot see, which may be on another host.
        silentNanos[firm] += elapsedNanos;
      }
      needsPass |= needsCancel(firm, epoch) || needsRegistration(firm, requestedNanos, hasClient);
    }
    if (needsPass && epoch != 0 && (openLanes & 1L << lane) == 0) {
      openLanes |= 1L << lane;
      watch.requestId = requestId;
      watch.hasClient = hasClient;
      watch.nextFirm = lane;
    }
    watch.heartbeatAgeNanos = hasNewHeartbeat ? 0 : watch.heartbeatAgeNanos + elapsedNanos;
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
      if (needsCancel(firm, epoch)) {
        return tryCancel(firm, epoch) ? 1 : 0;
      }
      long requestedNanos = watch.record.getDisconnectTimeoutNanos(firm);
      if (needsRegistration(firm, requestedNanos, watch.hasClient)) {
        return tryRegister(watch, firm, Math.max(requestedNanos, 0)) ? 1 : 0;
      }
    }
    if (watch.registrationStep <= finalStep) {
      watch.record.publishConfirmedRequestId(watch.requestId);
    }
    openLanes &= ~(1L << lane);
    return 0;
  }

  private boolean needsCancel(int firm, int epoch) {
    return isDisconnected(firm) && cancelEpochs[firm] != epoch;
  }

  /** A registration that no client names ends with its cancel. */
  private boolean needsRegistration(int firm, long requestedNanos, boolean hasClient) {
    return requestedNanos == 0
        ? isDisconnected(firm)
        : hasClient
            && Math.max(requestedNanos, 0) != controls.getDisconnectTimeoutNanos(firm)
            && controls.hasFirm(firm);
  }

  private boolean isDisconnected(int firm) {
    long timeoutNanos = controls.getDisconnectTimeoutNanos(firm);
    return timeoutNanos > 0 && silentNanos[firm] >= timeoutNanos;
  }

  private boolean tryCancel(int firm, int epoch) {
    long header = StepBatch.packHeader(firm, OrderType.DISCONNECT_CANCEL, 0);
    if (!stepSink.requestVenueStep(header, 0, 0, 0)) {
      return false;
    }
    cancelEpochs[firm] = epoch;
    cancelCounter.incrementRelease();
    return true;
  }

  private boolean tryRegister(LaneWatch watch, int firm, long timeoutNanos) {
    var control = new ControlStep(ControlKind.SET_CANCEL_ON_DISCONNECT, firm, 0, timeoutNanos);
    if (!submitter.trySubmit(control, watch)) {
      return false;
    }
    watch.registrationStep = Long.MAX_VALUE;
    watch.nextFirm += lanes.length;
    return true;
  }

  /** Returns a bound of the numbers of all firms. */
  private int getEndFirm() {
    return controls.getFirmCount() == initialFirmCount ? initialFirmCount : Limits.MAX_FIRMS;
  }
}
