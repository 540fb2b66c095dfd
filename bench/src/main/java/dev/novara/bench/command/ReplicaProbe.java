package dev.novara.bench.command;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.FeedQueries;
import dev.novara.client.feed.FeedQueries.StatusResult;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.time.Duration;
import java.util.List;

/** Reaches the replicas of a cluster as its operator. */
final class ReplicaProbe {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

  private ReplicaProbe() {}

  static FeedQueries createQueries(ClusterConfig config) {
    return FeedQueries.create(loadCredentials(config), config.getFeedAddresses(), QUERY_TIMEOUT);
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

  private static Credentials loadCredentials(ClusterConfig config) {
    return KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.OPERATOR);
  }
}
