package dev.novara.sequencer.ingress;

import static java.util.Objects.requireNonNull;

import dev.novara.book.VenueControls;
import dev.novara.protocol.Limits;
import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressShards;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.ingress.UnbindCause;
import dev.novara.sequencer.ingress.FirmSession.LostClient;
import dev.novara.sequencer.ingress.FirmSession.Reservation;
import dev.novara.sequencer.ingress.FirmSession.State;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.collections.ArrayListUtil;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends the sessions of one shard. {@code model/bind.pml} and {@code
 * model/registration.pml} are models of it.
 */
final class SessionBinder {
  /** Sends the firm's events after {@code step}, and returns false if some are lost. */
  @FunctionalInterface
  interface EventResender {
    boolean resendEvents(FirmSession session, long step);
  }

  private final IngressShards shards;
  private final int shard;

  /** Whether a link's tick size differs from the logged one, which another link still has. */
  private final Predicate<GatewayLink> hasTickSizeConflict;

  /** Supplies this shard's links, by the index of their gateway. */
  private final Supplier<GatewayLink[]> links;

  private final MisroutedReservations misroutedReservations;
  private final VenueControls controls;
  private final IngressTiming timing;
  private final Queue<Fence> fences;
  private final IngressCounters counters;
  private final @Nullable FirmSession[] sessionsByFirm = new FirmSession[Limits.MAX_FIRMS];
  private final ArrayList<FirmSession> sessions = new ArrayList<>();

  /** The sessions that are DRAINING or FENCING, or were at the last poll. */
  private final ArrayList<FirmSession> bindingSessions = new ArrayList<>();

  private int epoch;
  private long epochStartNanos;
  private int challengeCount;

  /** A restore can repeat an epoch, so {@code firstChallenge} should be random. */
  SessionBinder(
      IngressShards shards,
      int shard,
      Predicate<GatewayLink> hasTickSizeConflict,
      Supplier<GatewayLink[]> links,
      MisroutedReservations misroutedReservations,
      VenueControls controls,
      IngressTiming timing,
      Queue<Fence> fences,
      IngressCounters counters,
      int firstChallenge) {
    this.shards = shards;
    this.shard = shard;
    this.hasTickSizeConflict = hasTickSizeConflict;
    this.links = links;
    this.misroutedReservations = misroutedReservations;
    this.controls = controls;
    this.timing = timing;
    this.fences = fences;
    this.counters = counters;
    challengeCount = firstChallenge;
  }

  /** Returns the session of {@code firm} if it is bound. */
  @Nullable FirmSession findBoundSession(int firm) {
    FirmSession session = sessionsByFirm[firm];
    return session != null && session.state == State.BOUND ? session : null;
  }

  /** Ends all sessions. {@code newEpoch} is 0 if no bind can be served. */
  void changeEpoch(int newEpoch, long nowNanos) {
    epochStartNanos = nowNanos;
    epoch = newEpoch;
    for (FirmSession session : sessions) {
      session.unbind(UnbindCause.EPOCH_ENDED);
      session.fence = null;
      session.challenges.clearChallenges();
    }
  }

  void onBind(
      GatewayLink link,
      long sessionId,
      int firm,
      long token,
      long clientId,
      long timeoutNanos,
      BindMode mode,
      boolean writesRecords,
      long nowNanos) {
    UnbindCause refusal =
        writesRecords && epoch != 0 && hasTickSizeConflict.test(link)
            ? UnbindCause.TICK_SIZE_DIFFERS
            : findRefusal(firm, clientId, timeoutNanos, mode, nowNanos);
    if (refusal == null && !writesRecords && isRebindAwaited(firm, clientId, nowNanos)) {
      refusal = UnbindCause.FIRM_IN_USE;
    }
    if (refusal != null) {
      link.sendUnbound(firm, sessionId, refusal, 0);
      return;
    }
    FirmSession session = getOrCreateSession(firm);
    if (!session.challenges.isAnswered(clientId, token, nowNanos)) {
      long challenge = (long) epoch << Integer.SIZE | Integer.toUnsignedLong(++challengeCount);
      session.challenges.putChallenge(
          clientId, challenge, nowNanos + timing.getChallengeTimeoutNanos());
      link.sendUnbound(firm, sessionId, UnbindCause.CHALLENGE, challenge);
      return;
    }
    session.challenges.clearChallenges();
    session.unbind(UnbindCause.REPLACED);
    session.state = State.DRAINING;
    if (session.lostClient != null && session.lostClient.clientId() != clientId) {
      session.lostClient = null;
    }
    session.link = link;
    session.sessionId = sessionId;
    session.clientId = clientId;
    session.awaitsReservations =
        (session.lastClientId == null || session.lastClientId != clientId)
            && areReservationsUnknown();
    session.bindNanos = nowNanos;
    session.token = token;
    session.timeoutNanos = timeoutNanos;
    session.mode = mode;
    session.writesRecords = writesRecords;
    if (session.reservation != null && session.reservation.clientId() != clientId) {
      session.reservation = null;
    }
    Reservation misrouted = misroutedReservations.findReservation(firm);
    if (misrouted != null && misrouted.clientId() != clientId) {
      misroutedReservations.removeReservation(firm, misrouted);
    }
    if (!session.isBinding) {
      session.isBinding = true;
      bindingSessions.add(session);
    }
  }

  void onRelease(GatewayLink link, long sessionId, int firm) {
    FirmSession session = sessionsByFirm[firm];
    if (session != null && link.equals(session.link) && session.sessionId == sessionId) {
      session.release();
    }
  }

  /** A gateway that was paused or cut off can repeat the reservation of a replaced session. */
  void onReserve(int firm, Reservation reservation) {
    FirmSession session = getOrCreateSession(firm);
    if (session.reservation == null || !reservation.isOlderThan(session.reservation)) {
      session.reservation = reservation;
      session.lostClient = null;
      session.lastClientId = reservation.clientId();
      if (shards.findShard(firm) != shard) {
        misroutedReservations.addReservation(firm, reservation);
      }
      if (session.state == State.DRAINING
          && session.awaitsReservations
          && session.clientId != reservation.clientId()) {
        session.unbind(UnbindCause.FIRM_IN_USE);
      }
    }
  }

  /**
   * Returns whether a gateway has reported a session of {@code firm} after {@code earlierEpoch}.
   */
  boolean hasReservationAfter(int firm, int earlierEpoch) {
    Reservation reservation = findNewestReservation(firm);
    return reservation != null && reservation.epoch() > earlierEpoch;
  }

  void onReservationEnd(GatewayLink link, long sessionId, int firm) {
    FirmSession session = sessionsByFirm[firm];
    if (session != null
        && session.reservation != null
        && link.equals(session.reservation.link())
        && session.reservation.sessionId() == sessionId) {
      endReservation(session);
    }
  }

  void unbindSessions(Predicate<FirmSession> filter, UnbindCause cause) {
    for (FirmSession session : sessions) {
      if (filter.test(session)) {
        session.unbind(cause);
      }
    }
  }

  void onLinkClosed(GatewayLink link) {
    unbindSessions(session -> link.equals(session.link), UnbindCause.LINK_LOST);
    for (FirmSession session : sessions) {
      if (session.reservation != null && link.equals(session.reservation.link())) {
        session.lostClient = new LostClient(session.reservation.clientId(), link.getMessageNanos());
        endReservation(session);
      }
    }
  }

  boolean hasOpenBinds() {
    return !bindingSessions.isEmpty();
  }

  /**
   * Advances the open binds, and returns the count that changed their state. Call it only while no
   * request is in a lane, so that none follows its fence.
   */
  int advanceBinds(long finalStep, EventResender resender, long nowNanos) {
    int workCount = 0;
    for (int index = bindingSessions.size() - 1; index >= 0; index--) {
      FirmSession session = bindingSessions.get(index);
      boolean isLastFenceFinal = session.fence == null || session.fence.isFinal(finalStep);
      if (session.state == State.DRAINING && isLastFenceFinal && !isDeferred(session, nowNanos)) {
        session.lastClientId = session.clientId;
        session.state = State.FENCING;
        session.fence =
            new Fence(
                epoch,
                session.firm,
                session.timeoutNanos,
                session.mode,
                session.writesRecords,
                selectTickSizeCode(session.link));
        fences.add(session.fence);
        workCount++;
      } else if (session.state == State.FENCING && isLastFenceFinal) {
        completeBind(session, finalStep, resender);
        workCount++;
      }
      if (session.state == State.BOUND || session.state == State.UNBOUND) {
        session.isBinding = false;
        ArrayListUtil.fastUnorderedRemove(bindingSessions, index);
      }
    }
    return workCount;
  }

  /**
   * Ends each session whose registration a cancel on disconnect has ended. Until then the round
   * answers its orders BUSY.
   */
  void endTimedOutSessions() {
    int boundCount = 0;
    for (int index = 0; index < sessions.size(); index++) {
      FirmSession session = sessions.get(index);
      if (session.state != State.BOUND) {
        continue;
      }
      if (session.writesRecords
          && session.link != null
          && session.link.hasOtherTickSize(controls)) {
        // Another shard, or a later bind, had lost or not yet seen this session's gateway.
        session.unbind(UnbindCause.TICK_SIZE_DIFFERS);
      } else if (controls.getDisconnectTimeoutNanos(session.firm) == session.timeoutNanos) {
        boundCount++;
      } else {
        session.unbind(UnbindCause.TIMED_OUT);
      }
    }
    counters.sessions.setRelease(boundCount);
  }

  /** A gateway that has not reported within the leader timeout counts as silent. */
  private boolean isDeferred(FirmSession session, long nowNanos) {
    return session.awaitsReservations
        && nowNanos - session.bindNanos <= timing.getLeaderTimeoutNanos()
        && areReservationsUnknown();
  }

  private long selectTickSizeCode(@Nullable GatewayLink link) {
    return link == null || hasTickSizeConflict.test(link) ? 0 : link.getTickSizeCode();
  }

  private @Nullable UnbindCause findRefusal(
      int firm, long clientId, long timeoutNanos, BindMode mode, long nowNanos) {
    int firmShard = shards.findShard(firm);
    if (firmShard != shard) {
      // A gateway learns of this sequencer's shards shortly after it leads.
      return firmShard == IngressShards.NO_SHARD
          ? UnbindCause.NOT_A_NETWORK_FIRM
          : UnbindCause.NO_SEQUENCER;
    }
    if (!mode.keepsRegistration()
        && timeoutNanos != 0
        && timeoutNanos < timing.finalityBoundNanos()) {
      return UnbindCause.INVALID_TIMEOUT;
    }
    if (epoch == 0) {
      return UnbindCause.EPOCH_ENDED;
    }
    if (!controls.hasFirm(firm)) {
      return UnbindCause.UNKNOWN_FIRM;
    }
    FirmSession session = getOrCreateSession(firm);
    if (mode == BindMode.CHANGE_TIMEOUT) {
      return session.state == State.BOUND && session.clientId == clientId
          ? null
          : UnbindCause.SESSION_ENDED;
    }
    GatewayLink otherLink = findLinkOfOtherClient(session, clientId);
    return otherLink != null && (mode == BindMode.IF_UNUSED || otherLink.isPresent(nowNanos))
        ? UnbindCause.FIRM_IN_USE
        : null;
  }

  /**
   * Returns whether another client has lost its gateway, and can still be on its way to the next.
   */
  private boolean isRebindAwaited(int firm, long clientId, long nowNanos) {
    FirmSession session = getOrCreateSession(firm);
    GatewayLink silentLink = findLinkOfOtherClient(session, clientId);
    if (silentLink != null && silentLink.isOpen()) {
      return isWithinRebindTimeout(silentLink.getMessageNanos(), nowNanos);
    }
    LostClient lostClient = session.lostClient;
    return lostClient != null
        && lostClient.clientId() != clientId
        && isWithinRebindTimeout(lostClient.messageNanos(), nowNanos);
  }

  /** No bind can succeed before the epoch, so its start restarts the timeout. */
  private boolean isWithinRebindTimeout(long messageNanos, long nowNanos) {
    return Math.min(nowNanos - messageNanos, nowNanos - epochStartNanos)
        <= timing.getRebindTimeoutNanos();
  }

  /** Returns the gateway of another client that has the firm's session, or else its reservation. */
  private @Nullable GatewayLink findLinkOfOtherClient(FirmSession session, long clientId) {
    if (session.link != null) {
      return session.clientId == clientId ? null : session.link;
    }
    Reservation reservation = findNewestReservation(session.firm);
    if (reservation == null || reservation.clientId() == clientId) {
      return null;
    }
    // Another shard can have learned of an added gateway first.
    int gatewayIndex = reservation.link().getGatewayIndex();
    return gatewayIndex < links.get().length ? links.get()[gatewayIndex] : null;
  }

  private @Nullable Reservation findNewestReservation(int firm) {
    FirmSession session = sessionsByFirm[firm];
    Reservation own = session == null ? null : session.reservation;
    Reservation misrouted = misroutedReservations.findReservation(firm);
    return misrouted == null || (own != null && !own.isOlderThan(misrouted)) ? own : misrouted;
  }

  private void endReservation(FirmSession session) {
    misroutedReservations.removeReservation(session.firm, requireNonNull(session.reservation));
    session.reservation = null;
  }

  private boolean areReservationsUnknown() {
    return Arrays.stream(links.get()).anyMatch(GatewayLink::areReservationsUnknown);
  }

  /** The firm has no request between its fence and {@code finalStep}, which is as good a fence. */
  private void completeBind(FirmSession session, long finalStep, EventResender resender) {
    session.state = State.BOUND;
    session.timeoutNanos = requireNonNull(session.fence).getTimeoutNanos();
    session.fence = null;
    if (session.link != null) {
      session
          .link
          .getWriter()
          .beginMessage(IngressMessages.BOUND, session.firm, session.sessionId, 2 * Long.BYTES)
          .putWord(session.token)
          .putWord(finalStep);
    }
    counters.binds.incrementRelease();
    if (!resender.resendEvents(session, finalStep)) {
      session.unbind(UnbindCause.EVENTS_LOST);
    }
  }

  private FirmSession getOrCreateSession(int firm) {
    FirmSession session = sessionsByFirm[firm];
    if (session == null) {
      session = new FirmSession(firm);
      sessionsByFirm[firm] = session;
      sessions.add(session);
    }
    return session;
  }
}
