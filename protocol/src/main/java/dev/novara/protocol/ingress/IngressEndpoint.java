package dev.novara.protocol.ingress;

import static dev.novara.protocol.ingress.IngressMessages.EVENT_BYTES;
import static dev.novara.protocol.ingress.IngressMessages.RESPONSE_BYTES;
import static dev.novara.protocol.ingress.IngressMessages.getWord;

import dev.novara.protocol.Incarnations;
import dev.novara.protocol.Limits;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.TickSizeCodes;
import dev.novara.protocol.block.GatewayRecords;
import dev.novara.protocol.lane.EventWords;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.ArrayListUtil;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's end of the links of one shard. Every sequencer connects to it, and it passes binds to
 * the one that serves the highest epoch of the replicas' incarnation. One thread uses it.
 */
public final class IngressEndpoint {
  private static final long[] NO_WORDS = {};
  private static final long UNKNOWN_INCARNATION = -1;

  private final Network network;
  private final NanoClock clock;
  private final IngressTiming timing;
  private final Network.Handler networkHandler = new NetworkHandler();
  private final List<Link> links = new ArrayList<>();

  /** Binds that found no sequencer. Their listeners are called in the next poll. */
  private final ArrayDeque<Session> refusedSessions = new ArrayDeque<>();

  /** By firm, the session that was bound last, until it is closed. */
  private final Int2ObjectHashMap<Session> reservations = new Int2ObjectHashMap<>();

  /** By firm, the latest decision to cancel on disconnect that no sequencer has ended. */
  private final Int2ObjectHashMap<DueCancel> dueCancels = new Int2ObjectHashMap<>();

  private final LivenessTracker liveness;
  private final LivenessTracker.PollConsumer pollSender = this::sendPoll;

  /** The current report for the links of protocol version 1. */
  private final BitSet liveFirms = new BitSet(Limits.MAX_FIRMS);

  private long tickSizeCode;
  private long faultBits;
  private long incarnation = UNKNOWN_INCARNATION;
  private long lastSessionId;
  private long reportNanos;

  /** The highest epoch that any link has reported. */
  private int highestEpoch;

  /** The caller makes {@code network} listen on the shard's port, and closes it. */
  public IngressEndpoint(Network network, NanoClock clock, IngressTiming timing) {
    this.network = network;
    this.clock = clock;
    this.timing = timing;
    reportNanos = clock.nanoTime();
    liveness = new LivenessTracker(timing.getReportIntervalNanos(), reportNanos);
  }

  /**
   * Sends what is queued, and calls the listeners. It waits for up to {@code timeoutNanos}, but not
   * past the next report. Returns the count of work.
   */
  public int poll(long timeoutNanos) {
    int workCount = refusedSessions.size();
    for (int index = 0; index < workCount; index++) {
      refusedSessions.remove().end(UnbindCause.NO_SEQUENCER, 0);
    }
    long nowNanos = clock.nanoTime();
    liveness.recordCycle(nowNanos);
    if (nowNanos - reportNanos >= timing.getReportIntervalNanos()) {
      sendReports(nowNanos);
    }
    flush();
    long maxWaitNanos = reportNanos + timing.getReportIntervalNanos() - nowNanos;
    return workCount
        + network.poll(networkHandler, workCount > 0 ? 0 : Math.min(timeoutNanos, maxWaitNanos));
  }

  /** States the gateway's tick size on each link. Call it before the first poll. */
  public void setTickSize(BigDecimal tickSize) {
    tickSizeCode = TickSizeCodes.encodeSize(tickSize);
  }

  /** Sets the bits of the {@link GatewayFault}s that each later report has. */
  public void setFaultBits(long bits) {
    faultBits = bits;
  }

  /**
   * Sets the incarnation of this gateway's replicas. A sequencer of another one is ignored, such as
   * that of a rehearsed restore, which has the venue's keys and a higher epoch.
   */
  public void setIncarnation(long newIncarnation) {
    if (newIncarnation == incarnation) {
      return;
    }
    incarnation = newIncarnation;
    for (Link link : List.copyOf(links)) {
      if (link.isForeignEpoch(link.statedEpoch)) {
        link.epoch = 0;
        link.endSessions(UnbindCause.EPOCH_ENDED);
      }
    }
    updateHighestEpoch();
    dueCancels.values().removeIf(cancel -> isForeignGeneration(cancel.epoch()));
  }

  /** Returns whether an active sequencer is not known to be of the replicas' incarnation. */
  public boolean hasUnconfirmedSequencer() {
    for (int index = 0; index < links.size(); index++) {
      Link link = links.get(index);
      if (link.statedEpoch != 0
          && (incarnation == UNKNOWN_INCARNATION || link.isForeignEpoch(link.statedEpoch))) {
        return true;
      }
    }
    return false;
  }

  /** Ends the current frames, so that the running or the next poll writes them. */
  public void flush() {
    for (int index = 0; index < links.size(); index++) {
      links.get(index).writer.flush();
    }
  }

  /** Returns the epoch of the sequencer that gets the next bind, or 0. */
  public int getLeaderEpoch() {
    Link leader = findLeader();
    return leader == null ? 0 : leader.epoch;
  }

  /** Returns the network lanes that the sequencer of {@link #getLeaderEpoch} has named, or 0. */
  public long getLeaderLaneMask() {
    Link leader = findLeader();
    return leader == null ? 0 : leader.laneMask;
  }

  /**
   * Starts a session. A later poll calls {@code onBound} or {@code onUnbound}.
   *
   * @param token the challenge that the client has repeated, or 0
   * @param timeoutNanos the timeout of cancel on disconnect, or 0 to end the firm's registration
   */
  public IngressSession bind(
      int firm, long clientId, long token, long timeoutNanos, IngressSession.Listener listener) {
    return sendBind(firm, clientId, token, timeoutNanos, null, listener);
  }

  /**
   * As {@link #bind}, for a session that may write gateway records. None of its requests overtakes
   * another. If {@code mode} keeps the registration, {@code timeoutNanos} must be the logged one as
   * far as the caller knows, because a sequencer of protocol version 1 logs it.
   */
  public IngressSession bindWriter(
      int firm,
      long clientId,
      long token,
      long timeoutNanos,
      BindMode mode,
      IngressSession.Listener listener) {
    return sendBind(firm, clientId, token, timeoutNanos, mode, listener);
  }

  /** {@code writerMode} is null for a session that writes no gateway records. */
  private IngressSession sendBind(
      int firm,
      long clientId,
      long token,
      long timeoutNanos,
      @Nullable BindMode writerMode,
      IngressSession.Listener listener) {
    if (firm < 0 || firm >= Limits.MAX_FIRMS) {
      throw new IllegalArgumentException("firm " + firm + " is not below " + Limits.MAX_FIRMS);
    }
    liveness.recordBind(firm, token, clock.nanoTime());
    Link leader = findLeader();
    var session = new Session(++lastSessionId, firm, clientId, leader, listener);
    if (leader == null) {
      refusedSessions.add(session);
      return session;
    }

    DueCancel dueCancel = dueCancels.get(firm);
    if (dueCancel != null) {
      leader.reportDueCancel(dueCancel);
    }
    leader.sessions.put(session.id, session);
    int type = writerMode == null ? IngressMessages.BIND : IngressMessages.BIND_WRITER;
    BindMode sentMode = leader.isFirstVersion ? null : writerMode;
    leader
        .writer
        .beginMessage(type, firm, session.id, (sentMode == null ? 3 : 4) * Long.BYTES)
        .putWord(token)
        .putWord(clientId)
        .putWord(timeoutNanos);
    if (sentMode != null) {
      leader.writer.putWord(sentMode.getCode());
    }
    return session;
  }

  /**
   * Records a message of a client that has named {@code firm} with {@code timeoutNanos}. It counts
   * only for a registration with that timeout.
   */
  public void markLive(int firm, long timeoutNanos, InputAge inputAge) {
    liveness.markLive(firm, timeoutNanos, inputAge, clock.nanoTime(), pollSender);
  }

  private void updateHighestEpoch() {
    highestEpoch = links.stream().mapToInt(link -> link.epoch).max().orElse(0);
  }

  private boolean isForeignGeneration(int epoch) {
    return incarnation != UNKNOWN_INCARNATION
        && Incarnations.getGeneration(epoch) != Incarnations.getGenerationOfId(incarnation);
  }

  private @Nullable Link findLeader() {
    for (int index = 0; index < links.size(); index++) {
      Link link = links.get(index);
      if (link.epoch != 0 && link.epoch == highestEpoch) {
        return link;
      }
    }
    return null;
  }

  private void sendReports(long nowNanos) {
    // The peer's messages wait in the socket during a pause of this thread.
    long elapsedNanos = Math.min(nowNanos - reportNanos, 2L * timing.getReportIntervalNanos());
    reportNanos = nowNanos;
    liveFirms.clear();
    liveness.reportPolls(nowNanos, pollSender);
    reportDueCancels();

    for (int index = 0; index < links.size(); index++) {
      Link link = links.get(index);
      long[] words = link.isFirstVersion ? liveFirms.toLongArray() : NO_WORDS;
      link.writer.beginMessage(IngressMessages.LIVE_FIRMS, 0, faultBits, words.length * Long.BYTES);
      for (long word : words) {
        link.writer.putWord(word);
      }

      link.silentNanos += elapsedNanos;
      if (link.silentNanos > timing.getLinkTimeoutNanos()) {
        link.connection.close();
      } else if (link.epoch != 0 && link.silentNanos > timing.getLeaderTimeoutNanos()) {
        // The clients try another gateway. The next Status restores the epoch.
        link.epoch = 0;
        link.endSessions(UnbindCause.NO_SEQUENCER);
      }
    }
  }

  private void reportDueCancels() {
    Link leader = dueCancels.isEmpty() ? null : findLeader();
    if (leader != null) {
      dueCancels.values().forEach(leader::reportDueCancel);
    }
  }

  /** A paused gateway can read the decisions of two sequencers in either order. */
  private void addDueCancel(DueCancel cancel) {
    DueCancel previous = dueCancels.get(cancel.firm());
    if (previous == null || previous.epoch() <= cancel.epoch()) {
      dueCancels.put(cancel.firm(), cancel);
    }
  }

  private void sendPoll(int firm, long timeoutNanos, long silentNanos) {
    if (silentNanos < timing.getSilenceNanos()) {
      liveFirms.set(firm);
    }
    for (int index = 0; index < links.size(); index++) {
      links.get(index).sendPoll(firm, timeoutNanos, silentNanos);
    }
  }

  private final class NetworkHandler implements Network.Handler {
    @Override
    public void onConnected(Connection connection) {
      links.add(new Link(connection));
      reservations.values().forEach(links.getLast()::sendReservation);
      // The reports since the previous link's timeout have not reached this sequencer.
      liveness.repeatPolls(clock.nanoTime(), links.getLast()::sendPoll);
    }

    @Override
    public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
      Link link = findLink(connection);
      if (link != null) {
        link.silentNanos = 0;
        try {
          IngressMessages.readFrame(buffer, offset, length, link);
        } catch (MalformedDataException _) {
          connection.close();
          onClosed(connection, false);
        }
      }
    }

    @Override
    public void onClosed(Connection connection, boolean isRefused) {
      Link link = findLink(connection);
      if (link != null) {
        links.remove(link);
        link.endSessions(UnbindCause.LINK_LOST);
        // A restore can repeat epochs.
        updateHighestEpoch();
      }
    }

    @SuppressWarnings("ReferenceEquality") // Connections have identity.
    private @Nullable Link findLink(Connection connection) {
      for (int index = 0; index < links.size(); index++) {
        if (links.get(index).connection == connection) {
          return links.get(index);
        }
      }
      return null;
    }
  }

  private final class Link implements IngressMessages.Handler {
    final Connection connection;
    final boolean isFirstVersion;
    final LinkWriter writer = new LinkWriter();
    final Long2ObjectHashMap<Session> sessions = new Long2ObjectHashMap<>();

    /** The sessions with a response or event that is not final. */
    final ArrayList<Session> openSessions = new ArrayList<>();

    /** The epoch of the last Status, and the low half of its incarnation's id, or 0. */
    int statedEpoch;

    int statedIncarnationBits;

    /** The stated epoch, or 0 while the sequencer is silent or of another incarnation. */
    int epoch;

    long lastFinalStep;
    long laneMask;

    /** A lower bound of the sequencer's clock minus this one's. */
    long clockOffsetNanos;

    long silentNanos;

    Link(Connection connection) {
      this.connection = connection;
      isFirstVersion = connection.getCommonVersion() == ProtocolVersions.FIRST;
      writer.setConnection(connection);
      if (tickSizeCode != 0 && !isFirstVersion) {
        writer.beginMessage(IngressMessages.TICK_SIZE, 0, tickSizeCode, 0);
      }
    }

    /** A sequencer of release 0.6.0 states no id, so only its generation is compared. */
    boolean isForeignEpoch(int candidateEpoch) {
      boolean hasOtherId = statedIncarnationBits != 0 && statedIncarnationBits != (int) incarnation;
      return candidateEpoch != 0
          && incarnation != UNKNOWN_INCARNATION
          && (hasOtherId || isForeignGeneration(candidateEpoch));
    }

    void sendReservation(Session session) {
      if (!isFirstVersion) {
        writer
            .beginMessage(IngressMessages.RESERVE, session.firm, session.id, 3 * Long.BYTES)
            .putWord(session.clientId)
            .putWord(session.boundToken)
            .putWord(session.fenceStep);
      }
    }

    void sendPoll(int firm, long timeoutNanos, long silentNanos) {
      if (!isFirstVersion) {
        writer
            .beginRecords(IngressMessages.POLLS, 0, timeoutNanos, Long.BYTES)
            .putWord(IngressMessages.packPoll(firm, silentNanos));
      }
    }

    void reportDueCancel(DueCancel cancel) {
      if (!isFirstVersion) {
        cancel.writeMessage(writer, IngressMessages.DUE_CANCEL_REPORT);
      }
    }

    void sendReservationEnd(Session session) {
      if (!isFirstVersion) {
        writer.beginMessage(IngressMessages.END_RESERVATION, session.firm, session.id, 0);
      }
    }

    @Override
    public void onMessage(
        int type, int firm, long key, DirectBuffer buffer, int offset, int length) {
      if (type == IngressMessages.STATUS) {
        if (length > Long.BYTES) {
          clockOffsetNanos = getWord(buffer, offset, 1) - clock.nanoTime();
        }
        statedEpoch = (int) key;
        statedIncarnationBits = (int) (key >>> Integer.SIZE);
        onStatus(isForeignEpoch(statedEpoch) ? 0 : statedEpoch, getWord(buffer, offset, 0));
        return;
      }
      if (type == IngressMessages.NETWORK_LANES) {
        laneMask = key;
        return;
      }
      if (type == IngressMessages.DUE_CANCEL || type == IngressMessages.END_DUE_CANCEL) {
        var cancel = new DueCancel(firm, (int) key, getWord(buffer, offset, 0));
        if (isForeignEpoch(cancel.epoch())) {
          return;
        }
        if (type == IngressMessages.DUE_CANCEL) {
          addDueCancel(cancel);
        } else if (cancel.equals(dueCancels.get(firm))) {
          dueCancels.remove(firm);
        }
        return;
      }
      if (type < IngressMessages.STATUS) {
        throw new MalformedDataException("a sequencer sent a message of type " + type);
      }
      Session session = sessions.get(key);
      if (session == null) {
        return;
      }
      switch (type) {
        case IngressMessages.RESPONSES -> session.onResponses(buffer, offset, length);
        case IngressMessages.EVENTS -> session.onEvents(buffer, offset, length);
        case IngressMessages.RECORD_CREDIT ->
            session.listener.onRecordCredit((int) getWord(buffer, offset, 0));
        case IngressMessages.BOUND ->
            session.onBound(getWord(buffer, offset, 0), getWord(buffer, offset, 1));
        default ->
            session.end(
                UnbindCause.fromCode((int) getWord(buffer, offset, 0)), getWord(buffer, offset, 1));
      }
    }

    private void onStatus(int newEpoch, long finalStep) {
      epoch = newEpoch;
      lastFinalStep = finalStep;
      if (newEpoch > highestEpoch) {
        highestEpoch = newEpoch;
        // A paused or isolated predecessor does not end its sessions.
        for (Link other : List.copyOf(links)) {
          if (other.epoch != newEpoch) {
            other.endSessions(UnbindCause.EPOCH_ENDED);
          }
        }
        reportDueCancels();
      }
      for (int index = openSessions.size() - 1; index >= 0 && newEpoch != 0; index--) {
        if (!openSessions.get(index).notifyFinality(finalStep)) {
          ArrayListUtil.fastUnorderedRemove(openSessions, index);
        }
      }
    }

    void endSessions(UnbindCause cause) {
      for (Session session : new ArrayList<>(sessions.values())) {
        if (!session.isEnded) {
          session.release();
          session.listener.onUnbound(cause, 0);
        }
      }
      openSessions.clear();
    }
  }

  private final class Session implements IngressSession {
    final long id;
    final int firm;
    final long clientId;
    final @Nullable Link link;
    final Listener listener;
    boolean isEnded;
    long boundToken;
    long fenceStep;

    /** A lower bound of the steps that are not final, or 0 if there is none. */
    long firstOpenStep;

    long lastOpenStep;

    Session(long id, int firm, long clientId, @Nullable Link link, Listener listener) {
      this.id = id;
      this.firm = firm;
      this.clientId = clientId;
      this.link = link;
      this.listener = listener;
    }

    @Override
    public void sendRequests(long token, DirectBuffer buffer, int offset, int count) {
      if (count > IngressMessages.MAX_OPEN_REQUESTS) {
        throw new IllegalArgumentException("count " + count + " exceeds MAX_OPEN_REQUESTS");
      }
      if (link != null && !isEnded && count > 0) {
        int length = count * IngressMessages.REQUEST_BYTES;
        link.writer
            .beginRecords(IngressMessages.REQUESTS, firm, token, length)
            .putBytes(buffer, offset, length);
      }
    }

    @Override
    public void sendTimedRequest(long token, DirectBuffer buffer, int offset, long deadlineNanos) {
      if (link == null || isEnded || link.isFirstVersion) {
        sendRequests(token, buffer, offset, 1);
        return;
      }
      int length = IngressMessages.REQUEST_BYTES;
      link.writer
          .beginMessage(IngressMessages.TIMED_REQUEST, firm, token, length + Long.BYTES)
          .putBytes(buffer, offset, length);
      link.writer.putWord(deadlineNanos + link.clockOffsetNanos);
    }

    @Override
    public void sendRecord(long token, DirectBuffer buffer, int offset, int length) {
      Ranges.checkRange("length", length, 1, GatewayRecords.MAX_RECORD_BYTES);
      if (link != null && !isEnded) {
        link.writer
            .beginMessage(IngressMessages.RECORD, firm, token, length)
            .putBytes(buffer, offset, length);
      }
    }

    @Override
    public long getFinalStep() {
      return link == null || isEnded || fenceStep == 0
          ? 0
          : Math.max(fenceStep, link.lastFinalStep);
    }

    @Override
    public void close() {
      release();
      if (equals(reservations.get(firm))) {
        endReservation();
      }
    }

    void onBound(long token, long step) {
      boundToken = token;
      fenceStep = step;
      // The new reservation comes first, so that the firm is never without one.
      links.forEach(other -> other.sendReservation(this));
      Session previous = reservations.put(firm, this);
      if (previous != null) {
        links.forEach(other -> other.sendReservationEnd(previous));
      }
      listener.onBound(token, step);
    }

    private void endReservation() {
      reservations.remove(firm);
      links.forEach(other -> other.sendReservationEnd(this));
    }

    @Override
    public void release() {
      if (link != null && !isEnded) {
        link.sessions.remove(id);
        link.writer.beginMessage(IngressMessages.RELEASE, firm, id, 0);
      }
      isEnded = true;
    }

    void end(UnbindCause cause, long challenge) {
      if (!isEnded) {
        isEnded = true;
        if (link != null) {
          link.sessions.remove(id);
        }
        if (challenge != 0) {
          liveness.recordChallenge(challenge, clock.nanoTime());
        }
        listener.onUnbound(cause, challenge);
      }
    }

    void onResponses(DirectBuffer buffer, int offset, int length) {
      for (int position = offset; position < offset + length; position += RESPONSE_BYTES) {
        addOpenStep(IngressMessages.unpackStep(getWord(buffer, position, 0)));
      }
      listener.onResponses(buffer, offset, length / RESPONSE_BYTES);
    }

    void onEvents(DirectBuffer buffer, int offset, int length) {
      addOpenStep(getWord(buffer, offset, EventWords.STEP));
      addOpenStep(getWord(buffer, offset + length - EVENT_BYTES, EventWords.STEP));
      listener.onEvents(buffer, offset, length / EVENT_BYTES);
    }

    private void addOpenStep(long step) {
      if (step <= 0 || link == null) {
        return;
      }
      if (firstOpenStep == 0) {
        link.openSessions.add(this);
        firstOpenStep = step;
      }
      firstOpenStep = Math.min(firstOpenStep, step);
      lastOpenStep = Math.max(lastOpenStep, step);
    }

    /** Returns whether a later notice is needed. */
    boolean notifyFinality(long finalStep) {
      if (!isEnded && finalStep >= firstOpenStep) {
        firstOpenStep = finalStep >= lastOpenStep ? 0 : finalStep + 1;
        listener.onFinality(finalStep);
      }
      return !isEnded && firstOpenStep != 0;
    }
  }
}
