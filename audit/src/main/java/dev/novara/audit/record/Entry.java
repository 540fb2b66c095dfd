package dev.novara.audit.record;

import dev.novara.protocol.feed.FeedStep;

/**
 * One recorded action or callback of a lane client. A field that its kind does not use is 0.
 *
 * @param type an offer's OrderType, a result's ResponseStatus, or an event's EventKind
 * @param flags an offer's OrderFlags, a result's ResultCode, or an event's side
 * @param detail an offer's target order id, or a result's detail word
 */
public record Entry(
    Kind kind,
    long timeNanos,
    long sequence,
    int firm,
    int type,
    int flags,
    long orderId,
    long detail,
    int price,
    int quantity,
    int restingQuantity,
    int epoch,
    long step) {

  /** The stored code of a kind is its position in this list. */
  public enum Kind {
    /**
     * The client was opened, from this time on. It has the next request sequence, the generation of
     * the lane directory as its step, and as its detail the count of entries at the end of the last
     * complete poll.
     */
    OPEN,
    /** Written before the request is staged, and removed if it is refused. */
    OFFER,
    RESPONSE,
    DELAYED,
    FINAL,
    REVOKED,
    EVENT,
    EVENT_DELAYED,
    EVENT_FINAL,
    EVENT_REVOKED,
    /** A poll at this time made no callback. */
    IDLE_POLL,
    /** The detail is the count of refused offers since the previous entry of this kind. */
    REFUSALS,
    /** Nothing is open, and every event up to the step was delivered. */
    DRAINED,
    /** BUSY responses without their requests' fields. The detail is their count. */
    BUSY_RANGE,
    /** The client of the next OPEN replays from the step. The detail is a {@link ResumeState}. */
    RESUMED,
    /**
     * A replayed request, with the fields of an offer. The type has the result code in its second
     * byte, and the sequence is the result's detail word.
     */
    REPLAYED,
    /** The detail is a tracker's position after the drain. */
    TRACKED_POSITION,
    /** A tracker's resting order after the drain. The flags are its side. */
    TRACKED_ORDER,
    /** Is only in records of earlier releases, and is ignored. */
    HANDLES,
    /** The client threw HistoryDivergedException. The step is the last common one. */
    DIVERGED,
    /**
     * A poll began at this time, and has returned. The step is the index of its lane directory in
     * the cluster file. Only lanes with cancel on disconnect record polls, at most every 10 ms.
     */
    POLL,
    /** The client of the last OPEN, whose time is the detail, was first seen CONNECTED. */
    CONNECTED,
    /** The epoch has ended, and its steps from the step on are revoked. The detail is the next. */
    STEPS_REVOKED,
    /**
     * The C library has had its first final results, or closed the lane. The detail is the count of
     * new ones. The step is the resume step if it reported lost events, or 0.
     */
    C_PERIOD
  }

  /** The state file of a resumed client. The stored code is the position in this list. */
  public enum ResumeState {
    /** The recorder is of release 0.6.0 or earlier, and has no STEPS_REVOKED either. */
    UNKNOWN,
    LOST,
    /** It is that of the previous client. */
    KEPT
  }

  @SuppressWarnings("EnumOrdinal") // ResumeState documents its ordinals as stored codes.
  public static Entry createResumed(long timeNanos, long step, ResumeState state) {
    return createMarker(Kind.RESUMED, timeNanos, state.ordinal(), step);
  }

  public static Entry createStepsRevoked(long timeNanos, int epoch, long firstStep, int nextEpoch) {
    return new Entry(
        Kind.STEPS_REVOKED, timeNanos, 0, 0, 0, 0, 0, nextEpoch, 0, 0, 0, epoch, firstStep);
  }

  /** Returns the state of a RESUMED entry. */
  public ResumeState getResumeState() {
    return ResumeState.values()[(int) detail];
  }

  /** Creates an entry that describes no request or event. */
  public static Entry createMarker(Kind kind, long timeNanos, long detail, long step) {
    return new Entry(kind, timeNanos, 0, 0, 0, 0, 0, detail, 0, 0, 0, 0, step);
  }

  /** The flags are 1 if the previous client is known to have ended between two polls. */
  public static Entry createOpen(
      long timeNanos, long sequence, long generation, long polledCount, boolean isBetweenPolls) {
    int flags = isBetweenPolls ? 1 : 0;
    return new Entry(
        Kind.OPEN, timeNanos, sequence, 0, 0, flags, 0, polledCount, 0, 0, 0, 0, generation);
  }

  public static Entry createBusyRange(long timeNanos, long firstSequence, long count) {
    return new Entry(Kind.BUSY_RANGE, timeNanos, firstSequence, 0, 0, 0, 0, count, 0, 0, 0, 0, 0);
  }

  public static Entry createOffer(long timeNanos, long sequence, Request request) {
    return new Entry(
        Kind.OFFER,
        timeNanos,
        sequence,
        request.firm(),
        request.type(),
        request.flags(),
        request.orderId(),
        request.targetOrderId(),
        request.price(),
        request.quantity(),
        0,
        0,
        0);
  }

  static Entry createReplayed(long timeNanos, FeedStep step) {
    return new Entry(
        Kind.REPLAYED,
        timeNanos,
        step.getResultDetail(),
        step.getFirm(),
        step.getType() | step.getResultCode() << Byte.SIZE,
        step.getFlags(),
        step.getClientOrderId(),
        step.getTargetOrderId(),
        step.getPrice(),
        step.getQuantity(),
        step.getRestingQuantity(),
        step.getEpoch(),
        step.getStep());
  }

  /** Returns the offer of a REPLAYED entry. */
  public Entry toReplayedOffer() {
    return createOffer(
        timeNanos, 0, new Request(firm, type & 0xFF, flags, orderId, detail, price, quantity));
  }

  /** Returns the response of a REPLAYED entry, without a status. */
  public Entry toReplayedResponse() {
    return new Entry(
        Kind.RESPONSE,
        timeNanos,
        0,
        firm,
        0,
        type >> Byte.SIZE,
        orderId,
        sequence,
        price,
        quantity,
        restingQuantity,
        epoch,
        step);
  }

  public Request toRequest() {
    return new Request(firm, type, flags, orderId, detail, price, quantity);
  }

  /** Returns the same content as another callback at another time. */
  public Entry copyAs(Kind newKind, long newTimeNanos) {
    return copyWith(newKind, newTimeNanos, sequence);
  }

  public Entry copyWithSequence(long newSequence) {
    return copyWith(kind, timeNanos, newSequence);
  }

  private Entry copyWith(Kind newKind, long newTimeNanos, long newSequence) {
    return new Entry(
        newKind,
        newTimeNanos,
        newSequence,
        firm,
        type,
        flags,
        orderId,
        detail,
        price,
        quantity,
        restingQuantity,
        epoch,
        step);
  }

  /** Compares all fields but the kind and the time. */
  public boolean hasSameContent(Entry other) {
    return other.copyAs(kind, timeNanos).equals(this);
  }
}
