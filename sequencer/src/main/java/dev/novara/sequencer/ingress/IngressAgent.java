package dev.novara.sequencer.ingress;

import static dev.novara.protocol.ingress.IngressMessages.getWord;
import static java.util.Objects.requireNonNull;

import dev.novara.book.VenueControls;
import dev.novara.consensus.EventLog;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.DueCancel;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressShards;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.ingress.UnbindCause;
import dev.novara.protocol.net.MemberState;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.runtime.IdleMode;
import dev.novara.sequencer.LaneSeat;
import dev.novara.sequencer.round.PenaltyView;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * The ingress thread of one shard. It is the only client of the shard's lanes, and serves the
 * sessions of all gateways. On a standby it only passes on which firms are live.
 */
public final class IngressAgent implements Agent {
  // A poll of the network takes as long as several batches. During a backlog, the next one
  // therefore waits for a multiple of its duration, within these limits.
  private static final int NETWORK_DELAY_FACTOR = 3;
  private static final long MIN_NETWORK_DELAY_NANOS = 20_000;
  private static final long MAX_NETWORK_DELAY_NANOS = 200_000;

  /** An unpinned thread notices events and finality within this time. */
  private static final long MAX_WAIT_NANOS = 1_000_000;

  private final int shard;
  private final IngressShards shards;
  private final Network network;
  private final IngressTiming timing;
  private final IngressExchange exchange;
  private final VenueControls controls;
  private final NanoClock clock;
  private final EventLog eventLog;
  private final IngressCounters counters;

  private final SessionBinder binder;
  private final RequestScheduler scheduler;
  private final RecordScheduler recordScheduler;
  private final EventForwarder forwarder;
  private final LinkHandler linkHandler = new LinkHandler();
  private long epochWord;

  /** All responses and events through this step were written to the links. */
  private long forwardedStep;

  /** When a thread with requests polls the network again. */
  private long networkNanos;

  private long checkNanos;
  private GatewayLink[] links;
  private Set<DueCancel> sentDueCancels = Set.of();
  private MemberState memberState = MemberState.INITIAL;

  public IngressAgent(
      int shard,
      IngressSetup setup,
      IngressExchange exchange,
      LaneSeat lanes,
      VenueControls controls,
      PenaltyView penalties,
      NanoClock clock,
      int firstChallenge,
      Counters allCounters,
      EventLog eventLog) {
    this.shard = shard;
    shards = setup.shards();
    this.exchange = exchange;
    this.controls = controls;
    this.clock = clock;
    this.eventLog = eventLog;
    network = setup.networks().get(shard);
    timing = setup.timing();
    counters = new IngressCounters(allCounters, shard);
    networkNanos = clock.nanoTime();
    checkNanos = networkNanos;
    List<InetSocketAddress> addresses = setup.addresses().get(shard);
    links = new GatewayLink[addresses.size()];
    Arrays.setAll(
        links,
        index -> new GatewayLink(index, addresses.get(index), network, timing, networkNanos));
    binder =
        new SessionBinder(
            setup.shards(),
            shard,
            link -> hasTickSizeConflict(link, controls),
            () -> links,
            exchange.getMisroutedReservations(),
            controls,
            timing,
            exchange.getFences(),
            counters,
            firstChallenge);
    long laneMask = setup.shards().getLaneMask(shard);
    scheduler =
        new RequestScheduler(
            lanes.control(), lanes.laneAddresses(), laneMask, penalties, clock, counters);
    recordScheduler = new RecordScheduler(exchange.getRecords().getQueue(shard), counters);
    forwarder = new EventForwarder(lanes.eventFiles(), lanes.seat(), laneMask, binder);
  }

  @Override
  public int doWork() {
    long nowNanos = clock.nanoTime();
    followEpoch(nowNanos);
    int workCount = scheduler.pollResponses(nowNanos) + recordScheduler.forwardRecords();
    boolean isNetworkDue = !scheduler.hasRequests() || nowNanos - networkNanos >= 0;
    if (scheduler.isBatchComplete()) {
      workCount += isNetworkDue ? forwardLog(nowNanos) : 0;
      workCount += scheduler.sendBatch(nowNanos);
    } else if (nowNanos - networkNanos < MIN_NETWORK_DELAY_NANOS) {
      // The events and the final step wait for the end of the batch, and go in the same frame.
      isNetworkDue = false;
    }
    return isNetworkDue ? workCount + pollNetwork(0) : workCount;
  }

  /** Returns how its thread waits. {@code isPinned} says that the thread has a CPU of its own. */
  public IdleStrategy createIdleStrategy(IdleMode idleMode, boolean isPinned) {
    return new IdleStrategy() {
      @Override
      public void idle(int workCount) {
        if (workCount == 0) {
          idle();
        }
      }

      @Override
      public void idle() {
        waitForWork(idleMode, isPinned);
      }

      @Override
      public void reset() {}
    };
  }

  private void waitForWork(IdleMode idleMode, boolean isPinned) {
    if (idleMode == IdleMode.SPIN && (scheduler.hasRequests() || (isPinned && epochWord > 0))) {
      Thread.onSpinWait();
    } else {
      boolean isUrgent =
          scheduler.hasRequests() || recordScheduler.hasRecords() || binder.hasOpenBinds();
      pollNetwork(isUrgent ? IdleMode.SLEEP_NANOS : MAX_WAIT_NANOS);
    }
  }

  @Override
  public String roleName() {
    return "ingress" + shard;
  }

  /** The log keeps its tick size while a connected gateway has it. */
  private boolean hasTickSizeConflict(GatewayLink link, VenueControls controls) {
    return link.hasOtherTickSize(controls)
        && Arrays.stream(links)
            .anyMatch(other -> other.getTickSizeCode() == controls.getTickSizeCode());
  }

  private int getEpoch() {
    return (int) Math.max(epochWord, 0);
  }

  private void followEpoch(long nowNanos) {
    long newWord = exchange.getEpochWord();
    if (newWord != epochWord) {
      epochWord = newWord;
      forwardedStep = 0;
      binder.changeEpoch(getEpoch(), nowNanos);
      exchange.acknowledgeEpochWord(shard, newWord);
    }
  }

  /** No request is in a lane, so the responses precede the events that this call forwards. */
  private int forwardLog(long nowNanos) {
    if (getEpoch() == 0) {
      return binder.advanceBinds(0, forwarder, nowNanos);
    }
    // A step's events are published before it is replicated.
    forwardedStep = exchange.getFinalStep();
    return forwarder.forwardEvents() + binder.advanceBinds(forwardedStep, forwarder, nowNanos);
  }

  /** Connects to each gateway that the operator has added, and no longer to a removed one. */
  private void followMemberState(long nowNanos) {
    MemberState state = network.getMemberState();
    if (state.version() == memberState.version()) {
      return;
    }
    memberState = state;
    while (state.ingressAddresses().containsKey(links.length)) {
      links = Arrays.copyOf(links, links.length + 1);
      links[links.length - 1] = new GatewayLink(links.length - 1, null, network, timing, nowNanos);
    }
    for (GatewayLink link : links) {
      link.selectAddress(state, shard);
    }
  }

  /** Sends the new decisions to cancel on disconnect, and the ends of reported ones. */
  @SuppressWarnings("ReferenceEquality") // Each change publishes a new set.
  private void forwardDueCancels() {
    Set<DueCancel> cancels = exchange.getDueCancels().getDecidedCancels();
    if (cancels != sentDueCancels) {
      for (DueCancel cancel : cancels) {
        if (!sentDueCancels.contains(cancel)) {
          Arrays.stream(links).forEach(link -> sendDueCancel(link, cancel));
        }
      }
      sentDueCancels = cancels;
    }

    Queue<DueCancel> endedCancels = exchange.getDueCancels().getEndedCancels(shard);
    for (DueCancel cancel = endedCancels.poll(); cancel != null; cancel = endedCancels.poll()) {
      for (GatewayLink link : links) {
        link.sendDueCancel(IngressMessages.END_DUE_CANCEL, cancel);
      }
    }
  }

  private void sendDueCancel(GatewayLink link, DueCancel cancel) {
    if (shards.findShard(cancel.firm()) == shard) {
      link.sendDueCancel(IngressMessages.DUE_CANCEL, cancel);
    }
  }

  private int pollNetwork(long timeoutNanos) {
    long startNanos = clock.nanoTime();
    forwardDueCancels();
    for (GatewayLink link : links) {
      link.sendStatus(getEpoch(), exchange.getIncarnation(), forwardedStep, startNanos);
      link.getWriter().flush();
    }
    int workCount = network.poll(linkHandler, timeoutNanos);
    // The start of the poll is the time through which all received messages were read.
    int presentCount = 0;
    boolean isGatewayMissing = false;
    for (GatewayLink link : links) {
      if (link.tryCloseOutdated(controls.getProtocolVersion())) {
        eventLog.log(
            "gateway%d serves nobody: it needs the release that supports protocol version %d",
            link.getGatewayIndex(), controls.getProtocolVersion());
      }
      link.maintainConnection(startNanos);
      isGatewayMissing |= link.isMissing(startNanos);
      // A standby that is first to reconnect must not take the lead for that.
      presentCount +=
          link.isPresent(startNanos) && (getEpoch() != 0 || link.isSettled(startNanos)) ? 1 : 0;
    }
    exchange.publishCycle(shard, presentCount > 0, !isGatewayMissing);
    if (startNanos - checkNanos >= timing.getReportIntervalNanos()) {
      checkNanos = startNanos;
      followMemberState(startNanos);
      binder.endTimedOutSessions();
      counters.gateways.setRelease(presentCount);
      exchange.publishGatewayMasks(shard, links);
    }
    long endNanos = clock.nanoTime();
    long delayNanos = timeoutNanos == 0 ? NETWORK_DELAY_FACTOR * (endNanos - startNanos) : 0;
    networkNanos =
        endNanos + Math.clamp(delayNanos, MIN_NETWORK_DELAY_NANOS, MAX_NETWORK_DELAY_NANOS);
    return workCount;
  }

  private final class LinkHandler implements Network.Handler, IngressMessages.Handler {
    private @Nullable GatewayLink frameLink;
    private long frameNanos;

    @Override
    public void onConnected(Connection connection) {
      GatewayLink link = findLink(connection);
      if (link != null) {
        link.onConnected(connection, clock.nanoTime());
        link.sendNetworkLanes(shards.laneMask());
        sentDueCancels.forEach(cancel -> sendDueCancel(link, cancel));
        eventLog.log("ingress %d is connected to gateway%d", shard, link.getGatewayIndex());
      }
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
      frameLink = findLink(connection);
      if (frameLink == null) {
        return;
      }
      frameNanos = clock.nanoTime();
      frameLink.onFrame(frameNanos);
      try {
        IngressMessages.readFrame(buffer, offset, length, this);
      } catch (MalformedDataException exception) {
        eventLog.log(
            "closing the link to %s: %s", connection.getPeer().getName(), exception.getMessage());
        connection.close();
        onClosed(connection, false);
      }
    }

    @Override
    public void onClosed(Connection connection, boolean isRefused) {
      GatewayLink link = findLink(connection);
      if (link == null) {
        return;
      }
      if (link.isOpen()) {
        eventLog.log(
            "ingress %d has lost gateway%d: %s",
            shard, link.getGatewayIndex(), connection.getCloseReason());
      }
      link.onClosed(clock.nanoTime());
      binder.onLinkClosed(link);
    }

    @Override
    public void onMessage(
        int type, int firm, long key, DirectBuffer buffer, int offset, int length) {
      GatewayLink link = requireNonNull(frameLink);
      switch (type) {
        case IngressMessages.REQUESTS -> queueRequests(link, firm, key, buffer, offset, length);
        case IngressMessages.TIMED_REQUEST -> onTimedRequest(link, firm, key, buffer, offset);
        case IngressMessages.RECORD -> onRecord(link, firm, key, buffer, offset, length);
        case IngressMessages.BIND, IngressMessages.BIND_WRITER ->
            binder.onBind(
                link,
                key,
                firm,
                getWord(buffer, offset, 0),
                getWord(buffer, offset, 1),
                getWord(buffer, offset, 2),
                length > 3 * Long.BYTES
                    ? BindMode.fromCode(getWord(buffer, offset, 3))
                    : BindMode.SET_TIMEOUT,
                type == IngressMessages.BIND_WRITER,
                frameNanos);
        case IngressMessages.TICK_SIZE -> link.setTickSizeCode(key);
        case IngressMessages.RELEASE -> binder.onRelease(link, key, firm);
        case IngressMessages.RESERVE ->
            binder.onReserve(
                firm,
                new FirmSession.Reservation(
                    link,
                    key,
                    getWord(buffer, offset, 0),
                    IngressMessages.getEpoch(getWord(buffer, offset, 1)),
                    getWord(buffer, offset, 2)));
        case IngressMessages.END_RESERVATION -> binder.onReservationEnd(link, key, firm);
        case IngressMessages.DUE_CANCEL_REPORT ->
            onDueCancelReport(link, new DueCancel(firm, (int) key, getWord(buffer, offset, 0)));
        case IngressMessages.POLLS -> onPolls(key, buffer, offset, length);
        case IngressMessages.LIVE_FIRMS -> {
          link.onReport(key);
          onLiveFirms(buffer, offset, length);
        }
        default -> throw new MalformedDataException("a gateway sent a message of type " + type);
      }
    }

    /** A FIX session keeps its registration in a later epoch, so only its reservation shows it. */
    private void onDueCancelReport(GatewayLink link, DueCancel cancel) {
      if (shards.findShard(cancel.firm()) == IngressShards.NO_SHARD
          || binder.hasReservationAfter(cancel.firm(), cancel.epoch())) {
        link.sendDueCancel(IngressMessages.END_DUE_CANCEL, cancel);
      } else if (getEpoch() != 0) {
        exchange.getDueCancels().getReportedCancels().add(cancel);
      }
    }

    /** A poll under another timeout is of a client whose registration has been replaced. */
    private void onPolls(long timeoutNanos, DirectBuffer buffer, int offset, int length) {
      for (int index = 0; index < length / Long.BYTES; index++) {
        long poll = getWord(buffer, offset, index);
        int firm = IngressMessages.unpackPollFirm(poll);
        long loggedNanos = controls.getDisconnectTimeoutNanos(firm);
        // A book that is behind or being rebuilt can lack the registration.
        if (loggedNanos == timeoutNanos || loggedNanos == 0 || exchange.isRebuilding()) {
          exchange.addPoll(firm, IngressMessages.unpackPollSilentNanos(poll));
        }
      }
    }

    private void onLiveFirms(DirectBuffer buffer, int offset, int length) {
      for (int index = 0; index < length / Long.BYTES; index++) {
        for (long word = getWord(buffer, offset, index); word != 0; word &= word - 1) {
          exchange.addPoll(index * Long.SIZE + Long.numberOfTrailingZeros(word), 0);
        }
      }
    }

    private void onTimedRequest(
        GatewayLink link, int firm, long token, DirectBuffer buffer, int offset) {
      int length = IngressMessages.REQUEST_BYTES;
      RequestQueue queue = queueRequests(link, firm, token, buffer, offset, length);
      if (queue != null) {
        queue.limitLastDeadline(getWord(buffer, offset + length, 0));
      }
    }

    /** Returns the queue that has taken the requests, or null. */
    private @Nullable RequestQueue queueRequests(
        GatewayLink link, int firm, long token, DirectBuffer buffer, int offset, int length) {
      FirmSession session = binder.findBoundSession(firm);
      if (session == null || !isCurrentToken(session, link, token)) {
        return null;
      }
      if (!session.queue.tryAdd(
          buffer, offset, length, frameNanos, timing.getDefaultSlackNanos())) {
        session.unbind(UnbindCause.TOO_MANY_REQUESTS);
        return null;
      }
      counters.requests.getAndAddRelease(length / IngressMessages.REQUEST_BYTES);
      scheduler.schedule(session);
      return session.queue;
    }

    private void onRecord(
        GatewayLink link, int firm, long token, DirectBuffer buffer, int offset, int length) {
      FirmSession session = binder.findBoundSession(firm);
      if (session != null
          && isCurrentToken(session, link, token)
          && !recordScheduler.tryAdd(session, buffer, offset, length)) {
        session.unbind(UnbindCause.TOO_MANY_REQUESTS);
      }
    }

    private boolean isCurrentToken(FirmSession session, GatewayLink link, long token) {
      return session.token == token && link.equals(session.link);
    }

    private @Nullable GatewayLink findLink(Connection connection) {
      for (GatewayLink link : links) {
        if (link.hasConnection(connection)) {
          return link;
        }
      }
      return null;
    }
  }
}
