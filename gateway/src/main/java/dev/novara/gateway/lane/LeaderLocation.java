package dev.novara.gateway.lane;

import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.config.Members;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Tells which epochs are led from a gateway's lane directory. */
public final class LeaderLocation {
  /**
   * Those of a query's attempts. A silent replica costs a whole timeout, so the first is short. An
   * attempt takes three round trips, and the feed works with round trips of up to 1 s.
   */
  private static final List<Duration> QUERY_TIMEOUTS =
      List.of(Duration.ofSeconds(1), Duration.ofSeconds(2), Duration.ofSeconds(5));

  private final ClusterConfig config;
  private final List<Boolean> localFlagsBySequencer;
  private final long startNanos = System.nanoTime();

  /**
   * Once the final history has {@code epoch} and {@code step}, it has the outcome of every request
   * that was offered on this host before the query.
   */
  record RemotePosition(int epoch, long step) {}

  public LeaderLocation(ClusterConfig config, ClusterConfig.Gateway gateway) {
    this.config = config;
    localFlagsBySequencer = findLocalSequencers(config.sequencers(), gateway.laneDirectory());
  }

  /**
   * Behind a translated address, no host is recognized as this one. Every sequencer with {@code
   * laneDirectory} then counts as local, which only adds markers and delays {@code busy}.
   */
  static List<Boolean> findLocalSequencers(
      List<ClusterConfig.Sequencer> sequencers, Path laneDirectory) {
    List<Boolean> flags =
        sequencers.stream()
            .map(
                sequencer ->
                    sequencer.laneDirectory().equals(laneDirectory)
                        && Members.isLocalHost(sequencer.host()))
            .toList();
    return flags.contains(true)
        ? flags
        : sequencers.stream()
            .map(sequencer -> sequencer.laneDirectory().equals(laneDirectory))
            .toList();
  }

  boolean areAllSequencersLocal() {
    return !localFlagsBySequencer.contains(false);
  }

  /** Unlike {@link #areAllSequencersLocal}, it is not misled by a translated address. */
  boolean canAnotherHostLead() {
    return !areAllSequencersLocal()
        || config.sequencers().stream().map(ClusterConfig.Sequencer::host).distinct().count() > 1;
  }

  boolean isLocalEpoch(int epoch) {
    return localFlagsBySequencer.get(Math.floorMod(epoch - 1, localFlagsBySequencer.size()));
  }

  /** Asks the replicas, and blocks for that. It is empty unless another host leads. */
  Optional<RemotePosition> queryRemotePosition(int lane) {
    long uptimeNanos = System.nanoTime() - startNanos;
    return isSettled(uptimeNanos)
        ? queryStatuses(lane, statuses -> findRemotePosition(statuses, uptimeNanos))
        : Optional.empty();
  }

  /** Asks the replicas for {@link #findFinalStep}, and blocks for that. */
  public long queryFinalStep(int lane) {
    return queryStatuses(
            lane, statuses -> Optional.of(findFinalStep(statuses)).filter(step -> step >= 0))
        .orElse(-1L);
  }

  /** Returns -1 without a quorum of synced replicas, because fewer may all be cut off. */
  static long findFinalStep(List<ReplicaStatus> statuses) {
    LongSummaryStatistics finalSteps =
        statuses.stream()
            .filter(status -> status.state() == ReplicaState.SYNCED)
            .mapToLong(ReplicaStatus::finalStep)
            .summaryStatistics();
    return finalSteps.getCount() < Limits.QUORUM_SIZE ? -1 : finalSteps.getMax();
  }

  /** Repeats with a longer timeout while one expires and {@code resultFinder} returns empty. */
  private <T> Optional<T> queryStatuses(
      int lane, Function<List<ReplicaStatus>, Optional<T>> resultFinder) {
    for (Duration timeout : QUERY_TIMEOUTS) {
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      Optional<T> result = resultFinder.apply(queryStatusesOnce(lane, timeout));
      if (result.isPresent() || System.nanoTime() - deadlineNanos < 0) {
        return result;
      }
    }
    return Optional.empty();
  }

  private List<ReplicaStatus> queryStatusesOnce(int lane, Duration timeout) {
    try (var queries =
        FeedQueries.create(
            KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.ofLane(lane)),
            config.getFeedAddresses(),
            timeout)) {
      return queries.getStatuses().stream()
          .flatMap(result -> Stream.ofNullable(result.status()))
          .toList();
    } catch (NovaraException _) {
      return List.of();
    }
  }

  /** Until then, the replicas may follow a sequencer whose encoder stalled before this start. */
  private boolean isSettled(long uptimeNanos) {
    return uptimeNanos
        >= ConsensusSettings.from(config).getSettleNanos() + 2 * config.electionTimeoutNanos();
  }

  /** A majority has promised every epoch that was led, so none is above its highest promise. */
  Optional<RemotePosition> findRemotePosition(List<ReplicaStatus> statuses, long uptimeNanos) {
    if (!isSettled(uptimeNanos)) {
      return Optional.empty();
    }
    int epoch =
        statuses.stream()
            .filter(status -> status.state() == ReplicaState.SYNCED)
            .mapToInt(ReplicaStatus::promisedEpoch)
            .max()
            .orElse(0);
    // A gateway that was moved has offered its requests on the other host. A sequencer that is
    // paused or cut off there can still send their steps.
    List<ReplicaStatus> followers =
        statuses.stream()
            .filter(
                status ->
                    status.state() == ReplicaState.SYNCED
                        && status.promisedEpoch() == epoch
                        && status.hasSequencer())
            .toList();
    if (2 * followers.size() <= config.replicas().size() || isLocalEpoch(epoch)) {
      return Optional.empty();
    }
    long step = followers.stream().mapToLong(ReplicaStatus::flushedStep).max().orElseThrow();
    return Optional.of(new RemotePosition(epoch, step));
  }
}
