package dev.novara.cli.access;

import dev.novara.cli.FeedAccess;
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
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;

/** Asks the replicas about the incarnation that a sequencer serves. */
final class IncarnationQuery implements FeedListener {
  private static final long POLL_NANOS = 50_000_000;
  private static final long PROBE_POLL_NANOS = 1_000_000;

  /** Below the ten timeouts after which a {@link FeedClient} counts a replay as a failure. */
  private static final int MAX_FEED_TIMEOUTS_PER_PROBE = 8;

  private final long deadlineNanos;
  private final Duration timeout;
  private EpochHistory finalHistory = EpochHistory.EMPTY;
  private OptionalLong firstTimeMicros = OptionalLong.empty();

  private IncarnationQuery(Duration timeout) {
    this.timeout = timeout;
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /**
   * Returns the final history through the current epoch, for which it waits up to {@code timeout}.
   */
  static EpochHistory findHistory(FeedAccess access, Duration timeout) {
    var query = new IncarnationQuery(timeout);
    ReplicaStatus follower = query.waitForFollower(access);
    return query.readHistory(access, follower, follower.promisedEpoch());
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

  /**
   * Returns the time of a final step from the fastest of {@code replicaIndexes}, or nothing if each
   * refuses or fails.
   *
   * @throws NovaraException if one still replays its log after {@code timeout}
   */
  static OptionalLong findTimeMicros(
      FeedAccess access, List<Integer> replicaIndexes, long step, Duration timeout) {
    var query = new IncarnationQuery(timeout);
    FeedAccess probeAccess =
        access.withTimeout(
            Collections.max(
                List.of(access.timeout(), timeout.dividedBy(MAX_FEED_TIMEOUTS_PER_PROBE))));
    Map<Integer, FeedClient> clients = new TreeMap<>();
    try {
      for (int replicaIndex : replicaIndexes) {
        FeedClient client = probeAccess.openClient(replicaIndex, query);
        clients.put(replicaIndex, client);
        client.subscribe(step, FeedFilter.ALL, FeedClient.ANY_INCARNATION);
      }
      while (query.firstTimeMicros.isEmpty() && !clients.isEmpty()) {
        if (System.nanoTime() - query.deadlineNanos > 0) {
          throw new NovaraException(
              "the replicas %s still replay their logs to step %d after %d s; raise --timeout, or check their archives"
                  .formatted(clients.keySet(), step, timeout.toSeconds()));
        }
        for (FeedClient client : clients.values()) {
          client.poll(PROBE_POLL_NANOS);
          // After a failure, the client would continue on replicas that can be down.
          if (client.getFailureCount() > 0) {
            client.close();
          }
        }
        clients.values().removeIf(FeedClient::isClosed);
      }
      return query.firstTimeMicros;
    } finally {
      clients.values().forEach(FeedClient::close);
    }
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
    int generation = Incarnations.getGeneration(follower.promisedEpoch());
    EpochHistory history =
        readHistory(access, follower, Incarnations.getInitialPromise(generation) + 1);
    return history.getIncarnation(history.getLastEpoch());
  }

  private EpochHistory readHistory(FeedAccess access, ReplicaStatus follower, int minEpoch) {
    try (FeedClient client = access.openClient(this)) {
      client.subscribe(follower.finalStep() + 1, FeedFilter.FINALITY_ONLY);
      while (finalHistory.getLastEpoch() < minEpoch) {
        checkDeadline();
        client.poll(POLL_NANOS);
      }
      return finalHistory;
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
