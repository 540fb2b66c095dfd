package dev.novara.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What an {@link OrderType#CONTROL} step does. The step's price field holds {@link #getCode}, its
 * firm field the subject or 0, and its client order id 0. Unused operands are 0.
 */
public enum ControlKind {
  /** Rejects new orders and replaces of all firms. */
  HALT(1),
  /** Ends a halt. */
  RESUME(2),
  /**
   * Creates the firm, on lane {@code firm % laneCount}. If that lane is granted, the step is
   * rejected unless its target field holds the {@link LaneOwner#nameHash} of the lane's user.
   */
  ADD_FIRM(3),
  /** Cancels the firm's orders, and rejects its new orders and replaces. */
  SUSPEND_FIRM(4),
  /** Ends a suspension. */
  RESUME_FIRM(5),
  /** Cancels the firm's orders. */
  CANCEL_ALL(6),
  /** Cancels the firm's orders, and sets its last applied client order id to 0. */
  RESET_IDS(7),
  /** Sets the firm's {@link VenueLimit} with the code in the quantity field to the target field. */
  SET_FIRM_LIMIT(8),
  /** Sets a {@link VenueLimit} of the venue, or its default for all firms, in the same way. */
  SET_VENUE_LIMIT(9),
  /**
   * Sets the firm's disconnect timeout to the target field, in ns. 0 ends the registration. The
   * quantity field is 0, {@link ControlStep#WRITES_RECORDS} or {@link
   * ControlStep#KEEPS_REGISTRATION}.
   */
  SET_CANCEL_ON_DISCONNECT(10),
  /**
   * Revokes the firm's key. The book only stores the key step of the next key: the highest of the
   * step's number, its value and the previous key step.
   */
  REVOKE_FIRM_KEY(11),
  /** Revokes the key of the lane in the quantity field, in the same way. */
  REVOKE_LANE_KEY(12),
  /** Halts, and cancels every order with {@link OrderFlags#DAY}, by ascending firm and id. */
  CLOSE(13),
  /**
   * Sets {@link VenueLimit#PRICE_BAND_BPS} to the target field, and the interval between moves of
   * the band to the quantity field, in ms. With 0, the sequencer logs no moves. From the first such
   * step on, trades no longer move the band.
   */
  SET_PRICE_BAND(14),
  /** Moves the band's reference price towards the target field, by at most one band. */
  MOVE_PRICE_BAND(15),
  /**
   * Adds the hosts of the {@link LaneOwner} in the target field to the grant of the lane in the
   * quantity field. It is rejected while another user has that lane on any host.
   */
  GRANT_LANE(16),
  /** Removes those hosts from that grant, unless it is another user's. */
  END_LANE_GRANT(17),
  /** Changes nothing. It carries gateway records to which no other step follows in time. */
  NO_OP(18),
  /**
   * Raises the cluster's protocol version to the quantity field. The target field must be {@link
   * ControlStep#VERSION_MARKER}. A build that lacks that version cannot apply the step.
   */
  START_VERSION(19),
  /**
   * Sets the FIX price of one tick, for the orders that follow, to the {@link TickSizeCodes} code
   * in the target field. It needs protocol version 2.
   */
  SET_TICK_SIZE(20);

  private static final ControlKind[] VALUES = values();

  private final int code;

  ControlKind(int code) {
    this.code = code;
  }

  /** Returns the kind with {@code code}, or null. */
  public static @Nullable ControlKind findByCode(int code) {
    return code >= 1 && code <= VALUES.length ? VALUES[code - 1] : null;
  }

  public int getCode() {
    return code;
  }

  /** Returns whether the step's firm field names a firm. */
  public boolean hasFirm() {
    return !isPublic()
        && this != REVOKE_LANE_KEY
        && this != GRANT_LANE
        && this != END_LANE_GRANT
        && this != NO_OP
        && this != START_VERSION;
  }

  /** Returns whether the step concerns all firms, so that each may see it. */
  public boolean isPublic() {
    return this == HALT
        || this == CLOSE
        || this == RESUME
        || this == SET_VENUE_LIMIT
        || this == SET_TICK_SIZE
        || this == SET_PRICE_BAND
        || this == MOVE_PRICE_BAND;
  }

  /** Returns whether the step removes the firm's resting orders, as a mass cancel does. */
  public boolean cancelsOrders() {
    return this == SUSPEND_FIRM || this == CANCEL_ALL || this == RESET_IDS;
  }
}
