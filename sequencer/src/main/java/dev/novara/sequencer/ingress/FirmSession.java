package dev.novara.sequencer.ingress;

import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.UnbindCause;
import org.jspecify.annotations.Nullable;

/** What an ingress thread knows of one firm. It exists from its first bind or reservation on. */
final class FirmSession {
  enum State {
    UNBOUND,
    /** A bind was accepted. It waits for the previous session's requests and fence. */
    DRAINING,
    /** The bind waits until its fence is final. */
    FENCING,
    BOUND
  }

  /** A gateway's statement that its client has bound the firm, and has not released it. */
  record Reservation(GatewayLink link, long sessionId, long clientId, int epoch, long fenceStep) {
    boolean isOlderThan(Reservation other) {
      return epoch == other.epoch ? fenceStep < other.fenceStep : epoch < other.epoch;
    }
  }

  /** The client that had the firm at a gateway whose last message came at {@code messageNanos}. */
  record LostClient(long clientId, long messageNanos) {}

  final int firm;
  final RequestQueue queue;

  /** The gateway records that wait for their turn, in the format of a block. */
  final ByteQueue records = new ByteQueue(IngressMessages.RECORD_WINDOW_BYTES);

  // The current bind, which the SessionBinder owns.
  State state = State.UNBOUND;
  @Nullable GatewayLink link;
  long sessionId;
  long clientId;
  long token;
  long timeoutNanos;
  BindMode mode = BindMode.SET_TIMEOUT;

  /** It outlasts the session's epoch, and standbys have it too. */
  @Nullable Reservation reservation;

  /** It is set when the reservation's link closes, until the next one or another client binds. */
  @Nullable LostClient lostClient;

  /** The client of the last bind or reservation, which has no need to await reservations. */
  @Nullable Long lastClientId;

  /** Whether the bind gives way to a reservation that arrives before its fence. */
  boolean awaitsReservations;

  long bindNanos;

  /** Such a session also has at most one request in the lane. */
  boolean writesRecords;

  /** The last requested fence until it is final, even if its bind has ended. */
  @Nullable Fence fence;

  final BindChallenges challenges = new BindChallenges();
  boolean isBinding;

  // The RecordScheduler owns these.
  boolean hasRecordTurn;
  int creditBytes;

  // The RequestScheduler owns these.
  boolean isScheduled;

  /**
   * The count of requests in the lane. They are the first of the queue while the state is BOUND.
   */
  int laneCount;

  /** The count of first requests of the queue whose last attempt was BUSY. */
  int busyCount;

  FirmSession(int firm) {
    this.firm = firm;
    queue = new RequestQueue(firm, records);
  }

  /** Answers the oldest request. */
  void sendResponse(long result, long detail) {
    queue.removeFirst(1);
    if (link != null) {
      link.getWriter()
          .beginRecords(IngressMessages.RESPONSES, firm, sessionId, IngressMessages.RESPONSE_BYTES)
          .putWord(result)
          .putWord(detail);
    }
  }

  /** Tells the gateway, and then acts as {@link #release}. */
  void unbind(UnbindCause cause) {
    if (link != null) {
      link.sendUnbound(firm, sessionId, cause, 0);
    }
    release();
  }

  /** Invalidates the token, and discards the records and requests that were not passed on. */
  void release() {
    state = State.UNBOUND;
    link = null;
    queue.removeFirst(queue.getCount());
    busyCount = 0;
    records.removeFirst(records.getSize());
    creditBytes = 0;
  }
}
