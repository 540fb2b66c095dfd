package dev.novara.consensus;

import dev.novara.consensus.codec.ReportDecoder;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.codec.Stall;
import dev.novara.protocol.MalformedDataException;

/** The last known state of one sequencer. It affects timing and {@code status}, never safety. */
public final class SequencerReport {
  private final int sequencerIndex;
  private final long timeoutNanos;

  /** The sender's clock, which orders the copies that several replicas relay. */
  private long reportNanos;

  private long lastMessageNanos;
  private boolean isKnown;
  private long appliedStep;
  private long lastStep;
  private long finalStep;
  private int epoch;
  private int clientCount;
  private int priority;
  private int syncedCount;
  private SequencerState state = SequencerState.STARTING;
  private Stall stall = Stall.NONE;

  SequencerReport(int sequencerIndex, long timeoutNanos) {
    this.sequencerIndex = sequencerIndex;
    this.timeoutNanos = timeoutNanos;
  }

  /** Returns whether {@code report} was new. A sender's clock restarts when its host boots. */
  boolean update(ReportDecoder report, long nowNanos) {
    if (report.stateRaw() > SequencerState.ACTIVE.value()
        || report.stallRaw() > Stall.REQUESTS.value()) {
      throw new MalformedDataException(
          "report has the unknown state " + report.stateRaw() + " or stall " + report.stallRaw());
    }
    if (isPresent(nowNanos) && report.reportNanos() - reportNanos <= 0) {
      return false;
    }
    reportNanos = report.reportNanos();
    lastMessageNanos = nowNanos;
    isKnown = true;
    setProgress(report.state(), report.epoch(), report.appliedStep(), report.syncedCount());
    setLog(report.lastStep(), report.finalStep());
    setLanes(report.clientCount(), report.stall());
    priority = report.priority();
    return true;
  }

  void write(MessageWriter writer) {
    writer
        .beginReport()
        .reportNanos(reportNanos)
        .appliedStep(appliedStep)
        .lastStep(lastStep)
        .finalStep(finalStep)
        .epoch(epoch)
        .sequencerIndex(sequencerIndex)
        .clientCount((short) clientCount)
        .priority((short) priority)
        .syncedCount((short) syncedCount)
        .state(state)
        .stall(stall);
  }

  void setReportNanos(long nowNanos) {
    reportNanos = nowNanos;
  }

  void setProgress(SequencerState state, int epoch, long appliedStep, int syncedCount) {
    this.state = state;
    this.epoch = epoch;
    this.appliedStep = appliedStep;
    this.syncedCount = syncedCount;
  }

  void setLog(long lastStep, long finalStep) {
    this.lastStep = lastStep;
    this.finalStep = finalStep;
  }

  /** Sets the count of this sequencer's lanes that have a client, and why it applies nothing. */
  public void setLanes(int clientCount, Stall stall) {
    this.clientCount = clientCount;
    this.stall = stall;
  }

  /** Among sequencers with equally many clients, that with the highest {@code priority} leads. */
  public void setPriority(int priority) {
    this.priority = priority;
  }

  /** Returns a positive number if this sequencer should lead rather than {@code other}. */
  int comparePreference(SequencerReport other) {
    return clientCount != other.clientCount
        ? clientCount - other.clientCount
        : priority - other.priority;
  }

  /** Returns whether a new report arrived recently. Otherwise the other values are outdated. */
  public boolean isPresent(long nowNanos) {
    return isKnown && nowNanos - lastMessageNanos <= timeoutNanos;
  }

  /**
   * Returns whether the sequencer has warmed up, and neither is a candidate for an epoch nor has
   * won one.
   */
  public boolean isStartedStandby() {
    return state == SequencerState.LAGGING
        || state == SequencerState.WAITING
        || state == SequencerState.READY;
  }

  public int getSequencerIndex() {
    return sequencerIndex;
  }

  public SequencerState getState() {
    return state;
  }

  public Stall getStall() {
    return stall;
  }

  public int getEpoch() {
    return epoch;
  }

  /** Returns the last step that its book applied as a standby. */
  public long getAppliedStep() {
    return appliedStep;
  }

  public long getLastStep() {
    return lastStep;
  }

  public long getFinalStep() {
    return finalStep;
  }

  public int getClientCount() {
    return clientCount;
  }

  public int getSyncedCount() {
    return syncedCount;
  }
}
