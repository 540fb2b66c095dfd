package dev.novara.protocol.ingress;

import dev.novara.protocol.MalformedDataException;

/** Why a bind was refused, or a session has ended. */
public enum UnbindCause {
  /** The client must bind again with the challenge as its token. */
  CHALLENGE(1),
  /** The gateway reaches no active sequencer. */
  NO_SEQUENCER(2),
  EPOCH_ENDED(3),
  /** The link between the gateway and the sequencer has closed. */
  LINK_LOST(4),
  /** A later bind of the firm has succeeded. */
  REPLACED(5),
  /** Another client of the firm is connected. */
  FIRM_IN_USE(6),
  /** The disconnect timeout has passed, and the firm's orders are canceled. */
  TIMED_OUT(7),
  /** Events of the firm were overwritten before they were sent, so it must replay them. */
  EVENTS_LOST(8),
  /**
   * The session had over {@link IngressMessages#MAX_OPEN_REQUESTS} unanswered requests, or exceeded
   * its record window.
   */
  TOO_MANY_REQUESTS(9),
  UNKNOWN_FIRM(10),
  /** The firm's lane is not a network lane of this shard. */
  NOT_A_NETWORK_FIRM(11),
  /** The disconnect timeout is neither 0 nor at least the finality bound. */
  INVALID_TIMEOUT(12),

  /** A bind with {@link BindMode#CHANGE_TIMEOUT} has arrived after the end of its session. */
  SESSION_ENDED(13),

  /** A FIX session's gateway has another tick size than the log and a connected gateway. */
  TICK_SIZE_DIFFERS(14);

  private static final UnbindCause[] VALUES = values();

  private final int code;

  UnbindCause(int code) {
    this.code = code;
  }

  public static UnbindCause fromCode(int code) {
    if (code < 1 || code > VALUES.length) {
      throw new MalformedDataException("unknown unbind cause " + code);
    }
    return VALUES[code - 1];
  }

  public int getCode() {
    return code;
  }

  /** Returns whether the same bind would fail again until the operator acts. */
  public boolean isPermanent() {
    return this == UNKNOWN_FIRM
        || this == NOT_A_NETWORK_FIRM
        || this == INVALID_TIMEOUT
        || this == TICK_SIZE_DIFFERS;
  }
}
