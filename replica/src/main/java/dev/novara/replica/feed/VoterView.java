package dev.novara.replica.feed;

import dev.novara.protocol.feed.ReplicaState;

/** What the feed needs from the voter. Other threads call these methods, which must not block. */
public interface VoterView {
  ReplicaState getState();

  /** Returns whether a heartbeat arrived within the election timeout. */
  boolean hasSequencer();

  /** Returns whether a heartbeat of the last 0.5 s confirms its final position. */
  boolean hasRecentHeartbeat();

  /** Returns when that heartbeat stops being recent, even if the voter's thread does not run. */
  long getHeartbeatExpiryNanos();

  /** Returns whether other replicas have long had final steps that this one has not flushed. */
  boolean isLagging();

  int getPromisedEpoch();

  /** Returns the last step of the log's final block. It is raised after the final block index. */
  long getFinalStep();
}
