package dev.novara.cli;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.FeedQueries;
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

  /** Returns the time of a final step, or nothing if no replica supplies it within the timeout. */
  static OptionalLong findTimeMicros(FeedAccess access, long step, Duration timeout) {
    var query = new IncarnationQuery(timeout);
    try (FeedClient client = access.openClient(query)) {
      client.subscribe(step, FeedFilter.ALL, FeedClient.ANY_INCARNATION);
      while (query.firstTimeMicros.isEmpty() && System.nanoTime() - query.deadlineNanos < 0) {
        client.poll(POLL_NANOS);
      }
    } catch (FeedException _) {
      // The step is in no archive.
    }
    return query.firstTimeMicros;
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
    try (FeedQueries queries = access.openQueries()) {
      while (true) {
        List<ReplicaStatus> followers =
            queries.getStatuses().stream()
                .map(FeedQueries.StatusResult::status)
                .filter(Objects::nonNull)
                .filter(ReplicaStatus::hasSequencer)
                .sorted(Comparator.comparingInt(ReplicaStatus::promisedEpoch))
                .toList();
        if (followers.size() >= Limits.QUORUM_SIZE) {
          return followers.getLast();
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
