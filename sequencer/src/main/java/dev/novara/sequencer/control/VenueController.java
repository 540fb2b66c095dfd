package dev.novara.sequencer.control;

import dev.novara.book.VenueControls;
import dev.novara.consensus.messages.PollReport;
import dev.novara.consensus.proposer.ControlHandler;
import dev.novara.consensus.proposer.QuorumBarrier;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.lane.DueCancels;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.sequencer.ingress.IngressExchange;
import dev.novara.sequencer.round.RegistrationGate;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.status.AtomicCounter;
import org.jspecify.annotations.Nullable;

/** Issues all steps of the venue. It runs on the replication thread, on standbys too. */
public final class VenueController implements ControlHandler {
  /** {@code ProposerEndpoint::sendControlResponse}. */
  @FunctionalInterface
  public interface ResponseSink {
    void sendControlResponse(long requestId, int epoch, long step, int resultCode);
  }

  private final VenueControls controls;
  private final InitialLimits initialLimits;
  private final ControlSubmitter submitter;
  private final OperatorRequests operatorRequests;
  private final DisconnectMonitor disconnectMonitor;
  private final PriceBandMover bandMover;
  private final AtomicCounter haltedCounter;

  private @Nullable FenceSubmitter fenceSubmitter;

  /** The epoch in which it issues steps, or 0. */
  private int epoch;

  private long logTimeMicros;

  /** {@code limits} are those of the cluster file. */
  public VenueController(
      Map<VenueLimit, Long> limits,
      VenueControls controls,
      VenueStepSink stepSink,
      RegistrationGate registrationGate,
      QuorumBarrier barrier,
      ResponseSink responseSink,
      EventFiles files,
      DueCancels dueCancels,
      LaneSettings settings,
      Counters counters) {
    this.controls = controls;
    initialLimits = new InitialLimits(limits, controls, stepSink);
    submitter = new ControlSubmitter(controls, stepSink);
    operatorRequests = new OperatorRequests(submitter, responseSink);
    disconnectMonitor =
        new DisconnectMonitor(
            files, dueCancels, settings, controls, registrationGate, submitter, barrier, counters);
    bandMover = new PriceBandMover(controls, submitter);
    haltedCounter = counters.getCounter("trading_halted");
  }

  /** Serves the binds of the ingress threads. Call it before the first poll. */
  public void setIngress(IngressExchange exchange, BooleanSupplier hasQuorum) {
    disconnectMonitor.setIngress(exchange);
    fenceSubmitter =
        new FenceSubmitter(exchange, controls, hasQuorum, submitter, disconnectMonitor);
  }

  /** Returns the part that the round thread runs. */
  public InitialLimits getInitialLimits() {
    return initialLimits;
  }

  public PriceBandMover getBandMover() {
    return bandMover;
  }

  @Override
  public void onControlRequest(long requestId, int requestEpoch, ControlStep control) {
    if (epoch != 0 && requestEpoch == epoch) {
      operatorRequests.addRequest(requestId, epoch, control);
    }
  }

  /** {@code report} is of another lane directory. */
  public void onPollReport(PollReport report) {
    disconnectMonitor.onPollReport(report);
  }

  /** Sets whether the book is before a final step that it had already applied. */
  public void setRebuilding(boolean isRebuilding) {
    disconnectMonitor.setRebuilding(isRebuilding);
    if (fenceSubmitter != null) {
      fenceSubmitter.setRebuilding(isRebuilding);
    }
  }

  /** Sets the time that a step would have in the log, on which the price band's interval runs. */
  public void setLogTimeMicros(long timeMicros) {
    logTimeMicros = timeMicros;
  }

  /** Reports steps that the book gets only within a snapshot. */
  public void onSkippedSteps() {
    disconnectMonitor.onSkippedSteps();
  }

  /** Sets whether other lane directories exist whose reports cannot reach this sequencer. */
  public void setIsolated(boolean isIsolated) {
    disconnectMonitor.setIsolated(isIsolated);
  }

  /**
   * Does bounded work, and returns the count of steps that it requested or answered.
   *
   * @param activeEpoch the epoch that the round engine serves, if {@code finalStep} belongs to that
   *     epoch's log and its start is final; otherwise 0
   */
  public int poll(long nowNanos, int activeEpoch, long finalStep, EpochHistory finalHistory) {
    disconnectMonitor.setFinalHistory(finalHistory);
    int newEpoch = initialLimits.isComplete(activeEpoch) ? activeEpoch : 0;
    if (newEpoch != epoch) {
      epoch = newEpoch;
      submitter.reset();
      bandMover.reset();
      operatorRequests.reset();
      disconnectMonitor.resetRegistrations();
    }
    submitter.poll();
    haltedCounter.setRelease(controls.isHalted() ? 1 : 0);
    return operatorRequests.poll(epoch, finalStep)
        + disconnectMonitor.poll(nowNanos, epoch, finalStep)
        + (fenceSubmitter == null ? 0 : fenceSubmitter.poll(epoch, finalStep))
        + (epoch == 0 ? 0 : bandMover.poll(logTimeMicros));
  }
}
