package dev.novara.client.remote;

import dev.novara.client.ConnectionState;
import dev.novara.client.remote.GatewayConnection.LogoutException;
import dev.novara.client.remote.codec.BindEncoder;
import dev.novara.client.remote.codec.BoundDecoder;
import dev.novara.client.remote.codec.EpochDecoder;
import dev.novara.client.remote.codec.EventDecoder;
import dev.novara.client.remote.codec.EventGapDecoder;
import dev.novara.client.remote.codec.FinalityDecoder;
import dev.novara.client.remote.codec.LogoutDecoder;
import dev.novara.client.remote.codec.ReplayedRejectionDecoder;
import dev.novara.client.remote.codec.ReplayedStepDecoder;
import dev.novara.client.remote.codec.RequestEncoder;
import dev.novara.client.remote.codec.ResponseDecoder;
import dev.novara.client.remote.codec.UnboundCause;
import dev.novara.client.remote.codec.UnboundDecoder;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.lane.EventWords;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.channels.Selector;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps one firm bound through some gateway, and passes that bind's messages to a dispatcher. */
public final class RemoteSession {
  /** The heartbeat interval while nothing is awaited. */
  private static final long IDLE_HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long STANDBY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final int firm;
  private final long disconnectTimeoutNanos;
  private final long heartbeatIntervalNanos;
  private final long clientId = new SecureRandom().nextLong();
  private final GatewayLink[] links;
  private final RemoteDispatcher dispatcher;
  private final GatewayChangePolicy changePolicy = new GatewayChangePolicy();
  private final BindEncoder bind = new BindEncoder();
  private final RequestEncoder request = new RequestEncoder();
  private final ResponseDecoder response = new ResponseDecoder();
  private final EventDecoder event = new EventDecoder();
  private final FinalityDecoder finality = new FinalityDecoder();
  private final FeedStep replayedStep = new FeedStep();
  private @Nullable Selector selector;
  private Object attachment = this;

  /** The gateway of the current bind, or the one to try next. */
  private int linkIndex;

  /** The connection on which a Bind has had no Unbound. */
  private @Nullable GatewayConnection connection;

  private boolean isBound;
  private int bindFailureCount;
  private long bindNanos;
  private long standbyPollNanos;
  private long finalityBoundNanos = Long.MAX_VALUE / 2;

  /** Since when an answer has been awaited without interruption. */
  private long waitStartNanos;

  /** {@code connector} starts a logon at the gateway with the given index among {@code names}. */
  public RemoteSession(
      int firm,
      long disconnectTimeoutNanos,
      List<String> names,
      IntFunction<CompletableFuture<GatewayConnection>> connector,
      RemoteDispatcher dispatcher,
      long nowNanos) {
    this.firm = firm;
    this.disconnectTimeoutNanos = disconnectTimeoutNanos;
    this.dispatcher = dispatcher;
    heartbeatIntervalNanos =
        disconnectTimeoutNanos == 0
            ? IDLE_HEARTBEAT_NANOS
            : Math.min(
                IDLE_HEARTBEAT_NANOS,
                disconnectTimeoutNanos / IngressTiming.HEARTBEATS_PER_TIMEOUT);
    links =
        IntStream.range(0, names.size())
            .mapToObj(
                index ->
                    new GatewayLink(
                        names.get(index), () -> connector.apply(index), disconnectTimeoutNanos))
            .toArray(GatewayLink[]::new);
    // The firms spread over the gateways.
    linkIndex = firm % links.length;
    bindNanos = nowNanos;
    standbyPollNanos = nowNanos;
  }

  /** Must precede the first {@link #poll}. */
  public void setSelector(Selector newSelector, Object newAttachment) {
    selector = newSelector;
    attachment = newAttachment;
  }

  public boolean isBound() {
    return isBound;
  }

  public int getGatewayIndex() {
    return linkIndex;
  }

  public ConnectionState getConnectionState() {
    if (isBound) {
      return ConnectionState.CONNECTED;
    }
    return hasAvailableLink() ? ConnectionState.RECOVERING : ConnectionState.DISCONNECTED;
  }

  /** Returns the last failure of each gateway that has had one. */
  public String formatFailures() {
    return Arrays.stream(links)
        .map(GatewayLink::getLastFailure)
        .filter(failure -> !failure.isEmpty())
        .collect(Collectors.joining("; "));
  }

  /**
   * Returns whether a gateway has accepted the logon.
   *
   * @throws NovaraException if each has failed instead
   */
  public boolean pollFirstLogon(long nowNanos) {
    pollStandbys(nowNanos);
    if (hasAvailableLink()) {
      return true;
    }
    if (Arrays.stream(links).noneMatch(link -> link.getLastFailure().isEmpty())) {
      throw createLogonException();
    }
    return false;
  }

  /** Queues a request. The session must be bound. */
  public void stageRequest(
      long header, long orderId, long targetId, long priceQuantity, int slackNanos, long nowNanos) {
    if (connection == null) {
      throw new IllegalStateException("the session is not bound");
    }
    if (!dispatcher.hasOpenResults()) {
      waitStartNanos = nowNanos;
    }
    dispatcher.getRequests().addRequest(header, orderId, targetId, priceQuantity, nowNanos);
    connection
        .writer()
        .append(request)
        .clientOrderId(orderId)
        .targetOrderId(targetId)
        .price((int) priceQuantity)
        .quantity((int) (priceQuantity >>> 32))
        .slackNanos(slackNanos)
        .requestType((short) StepBatch.unpackType(header))
        .flags((short) StepBatch.unpackFlags(header));
    links[linkIndex].recordSend(nowNanos);
  }

  /** Writes what is queued. A callback may call it, so the next poll handles a failure. */
  public void flush() {
    try {
      if (connection != null) {
        connection.writer().writeTo(connection.stream());
      }
    } catch (IOException exception) {
      links[linkIndex].recordFailure(String.valueOf(exception.getMessage()));
    }
  }

  /** Tells the gateways that the program runs, if that is due. */
  public void sendHeartbeatIfDue(long nowNanos) {
    sendBindHeartbeatIfDue(nowNanos);
    for (int index = 0; index < links.length; index++) {
      if (connection == null || index != linkIndex) {
        links[index].sendStandbyHeartbeat(nowNanos);
      }
    }
  }

  private void sendBindHeartbeatIfDue(long nowNanos) {
    GatewayLink link = links[linkIndex];
    if (connection != null && nowNanos - link.getLastSendNanos() >= heartbeatIntervalNanos) {
      link.sendHeartbeat(connection, nowNanos);
      flush();
    }
  }

  public void poll(long nowNanos) {
    if (connection == null || nowNanos - standbyPollNanos >= 0) {
      pollStandbys(nowNanos);
    }
    try {
      if (connection == null && nowNanos - bindNanos >= 0) {
        startBind(nowNanos);
      }
      if (connection != null) {
        pollBind(connection, links[linkIndex], nowNanos);
      }
    } catch (IOException exception) {
      links[linkIndex].fail(exception, nowNanos);
      endBind(true, nowNanos);
      if (exception instanceof LogoutException logout && logout.isPermanent) {
        throw new NovaraException(
            "the gateway has ended the session of firm " + firm + ": " + logout.getMessage());
      }
    }
    dispatcher.deliverDelays(nowNanos, finalityBoundNanos);
  }

  public void close() {
    Arrays.stream(links).forEach(GatewayLink::close);
    connection = null;
    isBound = false;
  }

  private void pollStandbys(long nowNanos) {
    standbyPollNanos = nowNanos + STANDBY_POLL_NANOS;
    boolean areAllRefused = true;
    for (int index = 0; index < links.length; index++) {
      if (connection == null || index != linkIndex) {
        links[index].pollStandby(nowNanos);
      }
      areAllRefused &= links[index].isRefused();
    }
    if (areAllRefused) {
      throw createLogonException();
    }
  }

  private NovaraException createLogonException() {
    return new NovaraException("firm " + firm + " cannot log on: " + formatFailures());
  }

  private void startBind(long nowNanos) throws IOException {
    for (int count = 0; count < links.length; count++) {
      int index = (linkIndex + count) % links.length;
      GatewayConnection candidate = links[index].getConnection();
      if (candidate != null && links[index].isAvailable()) {
        linkIndex = index;
        sendBind(candidate, 0, nowNanos);
        links[index].startRoundTrip(nowNanos);
        connection = candidate;
        finalityBoundNanos = candidate.finalityBoundNanos();
        if (selector != null) {
          links[index].register(candidate, selector, attachment);
        }
        return;
      }
    }
  }

  private void sendBind(GatewayConnection target, long challenge, long nowNanos) {
    long resumeStep = dispatcher.startBind(target.clusterId());
    target
        .writer()
        .append(bind)
        .clientId(clientId)
        .challenge(challenge)
        .resumeStep(resumeStep)
        .disconnectTimeoutNanos(disconnectTimeoutNanos);
    links[linkIndex].recordSend(nowNanos);
    waitStartNanos = nowNanos;
  }

  private void pollBind(GatewayConnection current, GatewayLink link, long nowNanos)
      throws IOException {
    // Slow or failing callbacks must not look like a silent program.
    sendBindHeartbeatIfDue(nowNanos);
    MessageReader reader = current.reader();
    boolean hasInput = reader.hasMessage() || link.read(current, nowNanos);
    for (; connection != null && reader.hasMessage(); reader.consumeMessage()) {
      handleMessage(current, reader, nowNanos);
    }
    if (connection != null && !hasInput) {
      checkGateway(current, link, nowNanos);
    }
    try {
      current.writer().writeTo(current.stream());
    } catch (IOException exception) {
      if (connection != null) {
        throw exception;
      }
      // The bind has ended, and linkIndex may already name another gateway.
      link.fail(exception, nowNanos);
    }
  }

  /** Only an unanswered heartbeat counts against a gateway: the sequencer can be the late one. */
  private void checkGateway(GatewayConnection current, GatewayLink link, long nowNanos)
      throws IOException {
    link.checkSilence(nowNanos);
    if (changePolicy.isSuspect(link, finalityBoundNanos, nowNanos)) {
      changeToFasterGateway(current, link, nowNanos);
    } else if (!link.isProbePending()
        && (!isBound || dispatcher.hasOpenResults())
        && nowNanos - waitStartNanos > finalityBoundNanos
        && nowNanos - link.getLastReceiveNanos() > finalityBoundNanos) {
      link.sendHeartbeat(current, nowNanos);
    }
  }

  private void changeToFasterGateway(GatewayConnection current, GatewayLink link, long nowNanos) {
    for (int offset = 1; offset < links.length; offset++) {
      int index = (linkIndex + offset) % links.length;
      GatewayLink other = links[index];
      if (!other.isAvailable()) {
        continue;
      }
      other.pollProbe(GatewayChangePolicy.getEarliestProbeNanos(link, nowNanos), nowNanos);
      if (changePolicy.isChangeDue(link, other, finalityBoundNanos, nowNanos)) {
        changePolicy.recordChange(nowNanos);
        link.startUnbind(current, "no answer to a heartbeat");
        endBind(false, nowNanos);
        linkIndex = index;
        return;
      }
    }
  }

  private boolean hasAvailableLink() {
    for (GatewayLink link : links) {
      if (link.isAvailable()) {
        return true;
      }
    }
    return false;
  }

  private void handleMessage(GatewayConnection current, MessageReader reader, long nowNanos)
      throws IOException {
    switch (reader.getTemplateId()) {
      case ResponseDecoder.TEMPLATE_ID -> {
        checkBound(true);
        reader.decode(response);
        dispatcher.onResponse(response.resultCode(), response.step(), response.detail());
      }
      case EventDecoder.TEMPLATE_ID -> handleEvent(reader.decode(event), nowNanos);
      case FinalityDecoder.TEMPLATE_ID -> dispatcher.onFinality(reader.decode(finality).step());
      default -> handleRareMessage(current, reader, nowNanos);
    }
  }

  private void handleEvent(EventDecoder message, long nowNanos) throws ProtocolException {
    if (message.kind() < EventWords.MAKER_FILL || message.kind() > EventWords.COMPLETE) {
      throw new ProtocolException("an event has the unknown kind " + message.kind());
    }
    long header = EventWords.packHeader(message.epoch(), firm, message.kind(), message.side() & 1);
    long priceQuantity = StepBatch.packPriceQuantity(message.price(), message.quantity());
    if (isBound) {
      dispatcher.onEvent(header, message.step(), message.clientOrderId(), priceQuantity, nowNanos);
    } else {
      dispatcher.onReplayedEvent(
          header, message.step(), message.clientOrderId(), priceQuantity, nowNanos);
    }
  }

  private void handleRareMessage(GatewayConnection current, MessageReader reader, long nowNanos)
      throws IOException {
    switch (reader.getTemplateId()) {
      case EpochDecoder.TEMPLATE_ID -> {
        EpochDecoder epoch = reader.decode(new EpochDecoder());
        // A client knows no blocks, but a history needs their indexes to ascend.
        long blockIndex = epoch.historyIndex() + 1L;
        dispatcher.onEpoch(
            epoch.historyIndex(),
            new EpochHistory.Entry(epoch.epoch(), epoch.firstStep(), blockIndex, epoch.randomId()));
      }
      case ReplayedStepDecoder.TEMPLATE_ID -> {
        checkBound(false);
        reader.decode(new ReplayedStepDecoder());
        replayedStep.wrap(reader.getBuffer(), reader.getBodyOffset());
        dispatcher.onReplayedStep(replayedStep);
      }
      case ReplayedRejectionDecoder.TEMPLATE_ID -> {
        checkBound(false);
        ReplayedRejectionDecoder rejection = reader.decode(new ReplayedRejectionDecoder());
        dispatcher.onReplayedRejection(
            rejection.epoch(), rejection.step(), rejection.tag(), rejection.resultCode());
      }
      case EventGapDecoder.TEMPLATE_ID -> {
        EventGapDecoder gap = reader.decode(new EventGapDecoder());
        dispatcher.onEventGap(gap.firstStep(), gap.lastStep());
      }
      case BoundDecoder.TEMPLATE_ID -> {
        checkBound(false);
        BoundDecoder bound = reader.decode(new BoundDecoder());
        dispatcher.onBound(bound.epoch(), bound.fenceStep());
        links[linkIndex].cancelRoundTrip();
        isBound = true;
        bindFailureCount = 0;
      }
      case UnboundDecoder.TEMPLATE_ID ->
          handleUnbound(current, reader.decode(new UnboundDecoder()), nowNanos);
      case LogoutDecoder.TEMPLATE_ID -> throw LogoutException.decode(reader);
      default -> {
        // A heartbeat, or a message of a later version.
      }
    }
  }

  private void handleUnbound(GatewayConnection current, UnboundDecoder message, long nowNanos)
      throws ProtocolException {
    links[linkIndex].endRoundTrip(nowNanos);
    UnboundCause cause;
    try {
      cause = message.cause();
    } catch (IllegalArgumentException _) {
      cause = UnboundCause.NULL_VAL;
    }
    if (cause == UnboundCause.CHALLENGE) {
      checkBound(false);
      sendBind(current, message.challenge(), nowNanos);
      return;
    }
    links[linkIndex].recordFailure("unbound with cause " + cause);
    boolean isGatewayAtFault =
        cause == UnboundCause.NO_SEQUENCER || cause == UnboundCause.NO_REPLICA;
    endBind(isGatewayAtFault, nowNanos);
  }

  private void endBind(boolean changesGateway, long nowNanos) {
    links[linkIndex].clearInterest();
    connection = null;
    isBound = false;
    if (changesGateway) {
      linkIndex = (linkIndex + 1) % links.length;
    }
    // A failover fails a few binds, and each gateway gets one without a delay.
    bindNanos = ++bindFailureCount > links.length + 1 ? nowNanos + finalityBoundNanos : nowNanos;
  }

  private void checkBound(boolean isExpected) throws ProtocolException {
    if (isBound != isExpected) {
      throw new ProtocolException(
          "unexpected message " + (isBound ? "after" : "before") + " Bound");
    }
  }
}
