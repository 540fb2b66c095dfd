package dev.novara.sequencer.round;

/** The firms' penalties for long orders. Any thread may read them. */
public interface PenaltyView {
  /** Returns whether all orders of {@code firm} are shed. Its cancels pass. */
  boolean hasPenalty(int firm, long nowNanos);
}
