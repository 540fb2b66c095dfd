package dev.novara.protocol.feed;

/** The records that a subscription receives. The wire code is the position in this list. */
public enum FeedFilter {
  /** No records: only the final position and the epoch history. */
  FINALITY_ONLY,
  /** Every step. Those of other firms show only their anonymous effect on the book. */
  ALL,
  /** The steps of the key's firms and the events in which they are taker or maker. */
  OWN_LANE,
  /** Those of {@link #OWN_LANE}, and the control steps that concern all firms, such as a close. */
  OWN_LANE_AND_VENUE,
  /**
   * Those of {@link #OWN_LANE}, and the malformed and rate-limited requests of a lane's or a
   * gateway's key.
   */
  OWN_LANE_AND_REJECTIONS,
  /**
   * Those of {@link #OWN_LANE_AND_VENUE}, and the firms' gateway records. Only for a gateway or the
   * operator.
   */
  GATEWAY
}
