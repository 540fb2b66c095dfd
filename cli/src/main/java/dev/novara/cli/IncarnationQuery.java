package dev.novara.cli;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.FeedQueries;
import dev.novara.client.feed.FeedQueries.StatusResult;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.feed.ReplicaStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;

/** Asks the replicas about the incarnation that a sequencer serves. */
final class IncarnationQuery implements FeedListener {
  private static final long POLL_NANOS = 50_000_000;

  private final long deadlineNanos;
  private final Duration timeout;
  private EpochHistory finalHistory = EpochHistory.EMPTY;
  private OptionalLong firstTimeMicros = OptionalLong.empty();

  private IncarnationQuery(Duration timeout) {
    this.timeout = timeout;
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Waits up to {@code timeout} for an election. */
  static long findIncarnation(FeedAccess access, Duration timeout) {
    var query = new IncarnationQuery(timeout);
    return query.readIncarnation(access, query.waitForFollower(access));
  }

  /**
   * Returns the first step after the last restore or forced election, which may not exist yet, or
   * nothing if the venue has had neither. Waits up to {@code timeout} for an election.
   */
  static OptionalLong findFirstStep(FeedAccess access, Duration timeout) {
    var query = new IncarnationQuery(timeout);
    if (query.readIncarnation(access, query.waitForFollower(access)) == 0) {
      return OptionalLong.empty();
    }
    int generation = Incarnations.getGeneration(query.finalHistory.getLastEpoch());
    return OptionalLong.of(
        Objects.requireNonNull(query.finalHistory.findFirstEntry(generation)).firstStep());
  }

  /** Returns the indexes of a quorum or more of replicas that follow a sequencer. */
  static List<Integer> findFollowerIndexes(FeedAccess access, Duration timeout) {
    return new IncarnationQuery(timeout)
        .waitForFollowers(access).stream().map(StatusResult::replicaIndex).toList();
  }

  /** Returns the time of a final step, or nothing if none of {@code replicaIndexes} supplies it. */
  static OptionalLong findTimeMicros(FeedAccess access, List<Integer> replicaIndexes, long step) {
    for (int replicaIndex : replicaIndexes) {
      var query = new IncarnationQuery(access.timeout());
      try (FeedClient client = access.openClient(replicaIndex, query)) {
        client.subscribe(step, FeedFilter.ALL, FeedClient.ANY_INCARNATION);
        // After a failure, the client would continue on replicas that can be down.
        while (query.firstTimeMicros.isEmpty()
            && client.getFailureCount() == 0
            && System.nanoTime() - query.deadlineNanos < 0) {
          client.poll(POLL_NANOS);
        }
      }
      if (query.firstTimeMicros.isPresent()) {
        return query.firstTimeMicros;
      }
    }
    return OptionalLong.empty();
  }

  @Override
  public void onStep(FeedStep step) {
    if (firstTimeMicros.isEmpty()) {
      firstTimeMicros = OptionalLong.of(step.getTimeMicros());
    }
  }

  @Override
  public void onFinality(long finalStep, EpochHistory history) {
    finalHistory = history;
  }

  /** Returns the most advanced status of a quorum that follows a sequencer. */
  private ReplicaStatus waitForFollower(FeedAccess access) {
    return waitForFollowers(access).stream()
        .map(result -> Objects.requireNonNull(result.status()))
        .sorted(Comparator.comparingInt(ReplicaStatus::promisedEpoch))
        .toList()
        .getLast();
  }

  private List<StatusResult> waitForFollowers(FeedAccess access) {
    try (FeedQueries queries = access.openQueries()) {
      while (true) {
        List<StatusResult> followers =
            queries.getStatuses().stream()
                .filter(result -> result.status() != null && result.status().hasSequencer())
                .toList();
        if (followers.size() >= Limits.QUORUM_SIZE) {
          return followers;
        }
        checkDeadline();
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
  }

  private long readIncarnation(FeedAccess access, ReplicaStatus follower) {
    try (FeedClient client = access.openClient(this)) {
      client.subscribe(follower.finalStep() + 1, FeedFilter.FINALITY_ONLY);
      int generation = Incarnations.getGeneration(follower.promisedEpoch());
      while (finalHistory.findFirstEntry(generation) == null) {
        checkDeadline();
        client.poll(POLL_NANOS);
      }
      return finalHistory.getIncarnation(finalHistory.getLastEpoch());
    }
  }

  private void checkDeadline() {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new NovaraException(
          "no sequencer has served a quorum within %d s; start the cluster first"
              .formatted(timeout.toSeconds()));
    }
  }
}
