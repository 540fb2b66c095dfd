package dev.novara.protocol.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * A client's message: the {@link FeedMessages} header, then {@code step} and {@code argument} as
 * i64. A field that a type does not use is 0.
 */
public record FeedRequest(int type, int option, int requestId, long step, long argument) {
  public static final int BYTES = 24;

  /** The option is a {@link FeedFilter}. Starts at record {@code argument} of {@code step}. */
  public static final int SUBSCRIBE = 1;

  /** Returns a {@link ReplicaStatus}, or with {@link StatusReply#OPTION} a {@link StatusReply}. */
  public static final int STATUS = 2;

  /**
   * Returns the {@link Depth} with {@code option} levels a side, at {@code step} or later. They are
   * behind the bid price in bits 0-31 of {@code argument} and the ask price in bits 32-63, unless
   * 0.
   */
  public static final int DEPTH = 3;

  /** Returns firm {@code option}'s {@link OpenOrders} above id {@code argument}, likewise. */
  public static final int ORDERS = 4;

  /** Returns a certificate of {@code step} that holds this replica's vote alone. */
  public static final int VOTE = 5;

  /**
   * Archives the segments up to block {@code argument}, and returns their count as i32. If {@code
   * step} is not 0, it instead adds those through that step to the archive, and keeps them in the
   * log.
   */
  public static final int PRUNE = 6;

  /** Starts a snapshot at or after {@code step}, and returns its least block index as i64. */
  public static final int SNAPSHOT = 7;

  /**
   * As VOTE, for the fill of firm {@code option}'s resting order {@code argument} in {@code step}.
   */
  public static final int FILL_VOTE = 8;

  /** Returns the {@link ControlState} at {@code step} or later. */
  public static final int CONTROLS = 9;

  /** Returns, as i64, a step before which firm {@code option} has had no order. */
  public static final int FIRST_ORDER_STEP = 10;

  /**
   * Returns, as i64, the key step of the current key of firm {@code option} if {@code argument} is
   * 0, and of lane {@code option} if it is 1. The replica must have applied {@code step}.
   */
  public static final int KEY_STEP = 11;

  /**
   * Returns the encoded {@code LaneOwner} of each lane as i64, at {@code step} or later. Only the
   * operator gets the names' hashes, and a firm's key may not ask.
   */
  public static final int LANE_OWNERS = 12;

  /**
   * Makes the connection's later subscriptions cover only firms of the lanes whose bits are set in
   * {@code argument}. It has no response.
   */
  public static final int SELECT_LANES = 13;

  /**
   * Returns, as i64, a step that precedes all gateway records of the lanes in the mask {@code
   * argument}, or 0 if there is none.
   */
  public static final int FIRST_RECORD_STEP = 14;

  /** Returns, as i64, the protocol version at {@code step} or later. */
  public static final int PROTOCOL_VERSION = 20;

  /** Returns firm {@code option}'s {@link TickSizeHistory} at {@code step} or later. */
  public static final int TICK_SIZES = 25;

  public static FeedRequest decode(DirectBuffer buffer, int offset, int length) {
    int type = FeedMessages.decodeType(buffer, offset, length);
    FeedMessages.checkLength(length == BYTES, length);
    return new FeedRequest(
        type,
        FeedMessages.getOption(buffer, offset),
        FeedMessages.getRequestId(buffer, offset),
        buffer.getLong(offset + 8, LITTLE_ENDIAN),
        buffer.getLong(offset + 16, LITTLE_ENDIAN));
  }

  /** Writes {@link #BYTES} bytes at offset 0. */
  public void encode(MutableDirectBuffer buffer) {
    FeedMessages.putHeader(buffer, type, option, requestId);
    buffer.putLong(8, step, LITTLE_ENDIAN);
    buffer.putLong(16, argument, LITTLE_ENDIAN);
  }
}
