package dev.novara.sequencer.ingress;

import dev.novara.book.VenueControls;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.TickSizeCodes;
import dev.novara.protocol.ingress.DueCancel;
import dev.novara.protocol.ingress.GatewayFault;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.ingress.LinkWriter;
import dev.novara.protocol.ingress.UnbindCause;
import dev.novara.protocol.net.MemberState;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An ingress thread's connection to one gateway, which it opens again after each failure. */
final class GatewayLink {
  /** A gateway that is down is retried after one report interval, and then up to this many. */
  private static final int MAX_RETRY_INTERVALS = 8;

  private static final long OUTDATED_RETRY_NANOS = 5_000_000_000L;

  private final int gatewayIndex;

  private final @Nullable InetSocketAddress configuredAddress;
  private final Network network;
  private final IngressTiming timing;
  private final LinkWriter writer = new LinkWriter();
  private @Nullable InetSocketAddress address;
  private @Nullable Connection connection;
  private boolean isOpen;
  private boolean isFirstVersion;
  private boolean isTimedOut;
  private boolean isOutdated;
  private boolean areReservationsUnknown = true;
  private int retryIntervals;
  private long retryNanos;
  private long openNanos;
  private long messageNanos;
  private long statusNanos;
  private int sentEpoch;
  private long sentFinalStep;
  private long tickSizeCode;
  private long faultBits;

  GatewayLink(
      int gatewayIndex,
      @Nullable InetSocketAddress configuredAddress,
      Network network,
      IngressTiming timing,
      long nowNanos) {
    this.gatewayIndex = gatewayIndex;
    this.configuredAddress = configuredAddress;
    address = configuredAddress;
    this.network = network;
    this.timing = timing;
    retryNanos = nowNanos;
  }

  int getGatewayIndex() {
    return gatewayIndex;
  }

  /**
   * Selects no address for a removed gateway, and the listed one only for a gateway that the
   * cluster file lacks. The network redirects a former address of a gateway that has moved.
   */
  void selectAddress(MemberState state, int shard) {
    List<InetSocketAddress> listedAddresses = state.ingressAddresses().get(gatewayIndex);
    if (listedAddresses != null && listedAddresses.isEmpty()) {
      address = null;
    } else if (configuredAddress == null
        && listedAddresses != null
        && shard < listedAddresses.size()) {
      address = listedAddresses.get(shard);
    } else {
      address = configuredAddress;
    }
  }

  LinkWriter getWriter() {
    return writer;
  }

  /** Returns the code of the tick size that the open link has stated, or 0. */
  long getTickSizeCode() {
    return tickSizeCode;
  }

  /** Returns whether the link and the log both have a tick size, and these differ. */
  boolean hasOtherTickSize(VenueControls controls) {
    long loggedCode = controls.getTickSizeCode();
    return tickSizeCode != 0 && loggedCode != 0 && tickSizeCode != loggedCode;
  }

  void setTickSizeCode(long code) {
    if (!TickSizeCodes.isValidCode(code)) {
      throw new MalformedDataException("a gateway stated the tick size code " + code);
    }
    tickSizeCode = code;
  }

  /** Takes the end of a report, which follows the gateway's reservations. */
  void onReport(long newFaultBits) {
    faultBits = newFaultBits;
    areReservationsUnknown = false;
  }

  /** Returns the bits of the {@link GatewayFault}s that the open link has reported last. */
  long getFaultBits() {
    return faultBits;
  }

  boolean hasConnection(Connection candidate) {
    return Objects.equals(connection, candidate);
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Returns whether the gateway has sent a message recently. */
  boolean isPresent(long nowNanos) {
    return isOpen && nowNanos - messageNanos <= timing.getSilenceNanos();
  }

  /** Returns whether the gateway is a member, and has sent no message recently. */
  boolean isMissing(long nowNanos) {
    return address != null && !isPresent(nowNanos);
  }

  /**
   * Returns whether the gateway may run and have reservations that have not arrived. That holds
   * from the start, and from a close by the gateway, until a report or a failure of the connection.
   */
  boolean areReservationsUnknown() {
    return areReservationsUnknown && address != null;
  }

  /** Returns whether each other sequencer that can reach the gateway has connected by now. */
  boolean isSettled(long nowNanos) {
    return nowNanos - openNanos > (MAX_RETRY_INTERVALS + 1L) * timing.getReportIntervalNanos();
  }

  /** Connects, or closes a silent connection. Call it after the network was polled. */
  void maintainConnection(long nowNanos) {
    if (connection == null && address != null && nowNanos - retryNanos >= 0) {
      connection = network.connect(address, Principal.ofGateway(gatewayIndex));
      messageNanos = nowNanos;
    } else if (connection != null && nowNanos - messageNanos > timing.getLinkTimeoutNanos()) {
      isTimedOut = true;
      connection.close();
    }
  }

  /** Closes a link that lacks the rules of the log's {@code protocolVersion}, and says if so. */
  boolean tryCloseOutdated(int protocolVersion) {
    if (!isOpen
        || isOutdated
        || connection == null
        || connection.getCommonVersion() >= protocolVersion) {
      return false;
    }
    isOutdated = true;
    connection.close();
    return true;
  }

  void onConnected(Connection opened, long nowNanos) {
    writer.setConnection(opened);
    isOpen = true;
    isFirstVersion = opened.getCommonVersion() == ProtocolVersions.FIRST;
    openNanos = nowNanos;
    retryIntervals = 0;
    messageNanos = nowNanos;
    statusNanos = nowNanos - timing.getReportIntervalNanos();
  }

  /** Returns the time of the last message, or of the last attempt to connect. */
  long getMessageNanos() {
    return messageNanos;
  }

  void onFrame(long nowNanos) {
    messageNanos = nowNanos;
  }

  void onClosed(long nowNanos) {
    areReservationsUnknown = isOpen && !isTimedOut && !isOutdated && !areReservationsUnknown;
    isTimedOut = false;
    writer.setConnection(null);
    connection = null;
    isOpen = false;
    tickSizeCode = 0;
    faultBits = 0;
    retryIntervals = Math.min(retryIntervals + 1, MAX_RETRY_INTERVALS);
    long delayNanos = (long) retryIntervals * timing.getReportIntervalNanos();
    retryNanos = nowNanos + (isOutdated ? OUTDATED_RETRY_NANOS : delayNanos);
    isOutdated = false;
  }

  /** All responses and events through {@code finalStep} must have been written. */
  void sendStatus(int epoch, long incarnation, long finalStep, long nowNanos) {
    if (isOpen
        && (epoch != sentEpoch
            || finalStep != sentFinalStep
            || nowNanos - statusNanos >= timing.getReportIntervalNanos())) {
      sentEpoch = epoch;
      sentFinalStep = finalStep;
      statusNanos = nowNanos;
      long key = incarnation << Integer.SIZE | epoch;
      writer
          .beginMessage(IngressMessages.STATUS, 0, key, (isFirstVersion ? 1 : 2) * Long.BYTES)
          .putWord(finalStep);
      if (!isFirstVersion) {
        writer.putWord(nowNanos);
      }
    }
  }

  void sendNetworkLanes(long laneMask) {
    if (!isFirstVersion) {
      writer.beginMessage(IngressMessages.NETWORK_LANES, 0, laneMask, 0);
    }
  }

  /** {@code type} is {@code DUE_CANCEL} or {@code END_DUE_CANCEL}. */
  void sendDueCancel(int type, DueCancel cancel) {
    if (isOpen && !isFirstVersion) {
      cancel.writeMessage(writer, type);
    }
  }

  void sendUnbound(int firm, long sessionId, UnbindCause cause, long challenge) {
    writer
        .beginMessage(IngressMessages.UNBOUND, firm, sessionId, 2 * Long.BYTES)
        .putWord(cause.getCode())
        .putWord(challenge);
  }
}
