package dev.novara.consensus.messages;

import dev.novara.consensus.codec.Flag;
import dev.novara.consensus.codec.ReportDecoder;
import dev.novara.consensus.codec.ReportEncoder;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.codec.Stall;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.ingress.GatewayFault;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;

/** The last known state of one sequencer. It affects timing and {@code status}, never safety. */
public final class SequencerReport {
  private final int sequencerIndex;
  private final long timeoutNanos;

  /** The sender's clock, which orders the copies that several replicas relay. */
  private long reportNanos;

  private long lastMessageNanos;
  private boolean isKnown;
  private boolean isDisconnected;
  private long appliedStep;
  private long lastStep;
  private long finalStep;
  private int epoch;
  private int requestedEpoch;
  private int wonEpoch;
  private long laneDirectoryId;
  private long clientLaneMask;
  private long senderLaneMask;
  private long networkLaneMask;
  private boolean hasNetworkSender;
  private int priority;
  private int syncedCount;
  private long membersVersion;
  private int maxProtocolVersion = ProtocolVersions.SUPPORTED.max();

  /** The newest pin that the sequencer itself knows. */
  private long pin;

  /** Whether the newest pin that this process knows names the sequencer. */
  private boolean isPinned;

  private SequencerState state = SequencerState.STARTING;
  private Stall stall = Stall.NONE;
  private final long[] receivedGatewayMasks = new long[GatewayFault.COUNT];
  private IntToLongFunction gatewayMaskSource = index -> receivedGatewayMasks[index];
  private long receivedDetachedLaneMask;
  private LongSupplier detachedLaneSource = () -> receivedDetachedLaneMask;

  SequencerReport(int sequencerIndex, long timeoutNanos) {
    this.sequencerIndex = sequencerIndex;
    this.timeoutNanos = timeoutNanos;
  }

  /** Returns whether {@code report} was new. A sender's clock restarts when its host boots. */
  boolean update(ReportDecoder report, long nowNanos) {
    if (report.stateRaw() > SequencerState.WARMING_UP.value()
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
    isDisconnected = false;
    setProgress(report.state(), report.epoch(), report.appliedStep(), report.syncedCount());
    setLog(report.lastStep(), report.finalStep());
    laneDirectoryId = report.laneDirectoryId();
    setLanes(report.clientLaneMask(), report.senderLaneMask(), report.stall());
    priority = report.priority();
    pin = report.pin();
    membersVersion = report.membersVersion();
    maxProtocolVersion = report.maxProtocolVersion();
    hasNetworkSender = report.networkSenderRaw() == Flag.TRUE.value();
    receivedDetachedLaneMask = report.detachedLaneMask();
    for (int index = 0; index < GatewayFault.COUNT; index++) {
      receivedGatewayMasks[index] = report.gatewayMasks(index);
    }
    return true;
  }

  public void write(MessageWriter writer) {
    ReportEncoder encoder = writer.beginReport();
    for (int index = 0; index < GatewayFault.COUNT; index++) {
      encoder.gatewayMasks(index, gatewayMaskSource.applyAsLong(index));
    }
    encoder
        .reportNanos(reportNanos)
        .appliedStep(appliedStep)
        .lastStep(lastStep)
        .finalStep(finalStep)
        .laneDirectoryId(laneDirectoryId)
        .clientLaneMask(clientLaneMask)
        .senderLaneMask(senderLaneMask)
        .epoch(epoch)
        .sequencerIndex(sequencerIndex)
        .priority((short) priority)
        .syncedCount((short) syncedCount)
        .state(state)
        .stall(stall)
        .pin(pin)
        .membersVersion(membersVersion)
        .networkSender(hasNetworkSender ? Flag.TRUE : Flag.FALSE)
        .detachedLaneMask(getDetachedLaneMask())
        .maxProtocolVersion(maxProtocolVersion);
  }

  public void setReportNanos(long nowNanos) {
    reportNanos = nowNanos;
  }

  public void setProgress(SequencerState state, int epoch, long appliedStep, int syncedCount) {
    this.state = state;
    this.epoch = epoch;
    requestedEpoch = holdsEpoch() ? epoch : requestedEpoch;
    wonEpoch = state == SequencerState.ACTIVE ? epoch : wonEpoch;
    this.appliedStep = appliedStep;
    this.syncedCount = syncedCount;
  }

  public void setLog(long lastStep, long finalStep) {
    this.lastStep = lastStep;
    this.finalStep = finalStep;
  }

  /** Sets a value that is equal for exactly the sequencers that serve the same lanes. */
  public void setLaneDirectoryId(long laneDirectoryId) {
    this.laneDirectoryId = laneDirectoryId;
  }

  /**
   * Sets what this sequencer observes on its lanes. A mask has one bit for each lane.
   *
   * @param clientLaneMask the lanes whose client is running
   * @param senderLaneMask those of them whose client has sent a request recently
   * @param stall why the sequencer applies nothing
   */
  public void setLanes(long clientLaneMask, long senderLaneMask, Stall stall) {
    this.clientLaneMask = clientLaneMask;
    this.senderLaneMask = senderLaneMask;
    this.stall = stall;
  }

  /** {@code source} returns {@link #getGatewayMask} for the index of a fault. */
  public void setGatewayMaskSource(IntToLongFunction source) {
    gatewayMaskSource = source;
  }

  /**
   * Returns one bit for each gateway that has {@code fault}. It is 0 in a report that release 0.6.0
   * has sent or relayed.
   */
  public long getGatewayMask(GatewayFault fault) {
    return gatewayMaskSource.applyAsLong(fault.getIndex());
  }

  public void setNetworkSender(boolean hasSender) {
    hasNetworkSender = hasSender;
  }

  /** Returns whether a firm of a network lane has sent a request recently. It moves no lead. */
  public boolean hasNetworkSender() {
    return hasNetworkSender;
  }

  public void setDetachedLaneSource(LongSupplier source) {
    detachedLaneSource = source;
  }

  /** Returns the local lanes that the sequencer does not serve, because their files are damaged. */
  public long getDetachedLaneMask() {
    return detachedLaneSource.getAsLong();
  }

  /** Among the sequencers of one lane directory, that with the highest {@code priority} leads. */
  public void setPriority(int priority) {
    this.priority = priority;
  }

  /** Returns a positive number if this sequencer should lead rather than {@code other}. */
  public int comparePreference(SequencerReport other) {
    boolean haveBothClients = hasLocalClient() && other.hasLocalClient();
    int demandOrder = compareDemand(other);
    // A priority must not take the lead from clients that are idle for a moment.
    return demandOrder != 0 || (haveBothClients && laneDirectoryId != other.laneDirectoryId)
        ? demandOrder
        : priority - other.priority;
  }

  /**
   * Compares sequencers by the operator's pin, by their lane clients, and then by whether they
   * reach a gateway.
   */
  public int compareDemand(SequencerReport other) {
    if (isPinnedOver(other) != other.isPinnedOver(this)) {
      return isPinnedOver(other) ? 1 : -1;
    }
    int localOrder = compareLocalDemand(other);
    return localOrder != 0 ? localOrder : Boolean.compare(reachesGateway(), other.reachesGateway());
  }

  /**
   * Returns whether it has a link to a gateway, for which it reports the network lanes' clients.
   */
  public boolean reachesGateway() {
    return (clientLaneMask & networkLaneMask) != 0;
  }

  /** A pinned sequencer that has lost its gateways is not healthy. */
  public boolean isPinnedOver(SequencerReport other) {
    return isPinned && !other.isPinned && (reachesGateway() || !other.reachesGateway());
  }

  public boolean isPinned() {
    return isPinned;
  }

  void setPinned(boolean isPinned) {
    this.isPinned = isPinned;
  }

  public long getPin() {
    return pin;
  }

  void setPin(long pin) {
    this.pin = pin;
  }

  public long getMembersVersion() {
    return membersVersion;
  }

  public void setMembersVersion(long version) {
    membersVersion = version;
  }

  public int getMaxProtocolVersion() {
    return maxProtocolVersion;
  }

  void setNetworkLaneMask(long laneMask) {
    networkLaneMask = laneMask;
  }

  public long getLocalClientLaneMask() {
    return clientLaneMask & ~networkLaneMask;
  }

  private boolean hasLocalClient() {
    return getLocalClientLaneMask() != 0;
  }

  /**
   * Compares lane directories by their sending clients, and then by whether they have a client. Two
   * observations of one directory are equal, although they were made at different times.
   */
  private int compareLocalDemand(SequencerReport other) {
    if (laneDirectoryId == other.laneDirectoryId) {
      return 0;
    }
    int senderOrder = Long.bitCount(senderLaneMask) - Long.bitCount(other.senderLaneMask);
    return senderOrder != 0
        ? senderOrder
        : Boolean.compare(hasLocalClient(), other.hasLocalClient());
  }

  /** Returns whether the sequencer is a candidate for an epoch or has won it. */
  public boolean holdsEpoch() {
    return state == SequencerState.ELECTING || state == SequencerState.ACTIVE;
  }

  /** Records that the sequencer has exited or lost its replicas. A newer report reverts it. */
  public void markDisconnected() {
    isDisconnected = true;
  }

  /** Returns whether the sequencer is active, and not known to be disconnected. */
  public boolean isConnectedLeader() {
    return state == SequencerState.ACTIVE && !isDisconnected;
  }

  /** Returns whether this standby can serve at once, with compiled code or without. */
  public boolean canTakeOver() {
    return state == SequencerState.READY || state == SequencerState.WARMING_UP;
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

  /** Returns the last epoch for which it has reported a candidacy, or 0. */
  int getRequestedEpoch() {
    return requestedEpoch;
  }

  int getWonEpoch() {
    return wonEpoch;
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

  /** Returns 0 for a lane without a client, 1 for an idle client, and 2 for one that sends. */
  public static long getClientState(long clientLaneMask, long senderLaneMask, int lane) {
    return (clientLaneMask >>> lane & 1) + (senderLaneMask >>> lane & 1);
  }

  public long getLaneDirectoryId() {
    return laneDirectoryId;
  }

  public long getClientLaneMask() {
    return clientLaneMask;
  }

  public long getSenderLaneMask() {
    return senderLaneMask;
  }

  public int getSyncedCount() {
    return syncedCount;
  }
}
