package dev.novara.bench.command;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.FeedQueries;
import dev.novara.client.feed.FeedQueries.StatusResult;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.session.ClusterObserver;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.SystemNanoClock;

/** Reaches the replicas of a cluster as its operator. */
final class ReplicaProbe {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

  private ReplicaProbe() {}

  static FeedQueries createQueries(ClusterConfig config) {
    return createQueries(config, QUERY_TIMEOUT);
  }

  static FeedQueries createQueries(ClusterConfig config, Duration timeout) {
    return FeedQueries.create(loadCredentials(config), config.getFeedAddresses(), timeout);
  }

  static FeedClient createFeedClient(ClusterConfig config, FeedListener listener) {
    return FeedClient.create(loadCredentials(config), config.getFeedAddresses(), listener);
  }

  /** Returns the step up to which each replica's log is final; 0 for one that did not answer. */
  static long[] getFinalSteps(List<StatusResult> results) {
    return results.stream()
        .map(StatusResult::status)
        .mapToLong(
            status -> status == null ? 0 : Math.min(status.finalStep(), status.flushedStep()))
        .toArray();
  }

  static ClusterObserver.View readView(ClusterConfig config) {
    try (Network network = new TcpNetwork(loadCredentials(config), TcpSettings.REPLICATION)) {
      return ClusterObserver.readView(
          ConsensusSettings.from(config),
          network,
          SystemNanoClock.INSTANCE,
          IntStream.range(0, Limits.REPLICA_COUNT).boxed().toList(),
          QUERY_TIMEOUT);
    }
  }

  /**
   * Returns whether a replica may still discard final blocks of {@code laterResults}, to fetch them
   * again. One that is missing from {@code view} may have just begun to.
   */
  static boolean isRepairPending(ClusterObserver.View view, List<StatusResult> laterResults) {
    return view.faults().containsValue(ClusterObserver.ReplicaFault.DAMAGED_LOG)
        || view.faults().containsValue(ClusterObserver.ReplicaFault.BACKFILLING)
        || view.answerCount()
            < laterResults.stream().filter(result -> result.status() != null).count();
  }

  private static Credentials loadCredentials(ClusterConfig config) {
    return KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.OPERATOR);
  }
}
