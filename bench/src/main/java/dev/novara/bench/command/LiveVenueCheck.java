package dev.novara.bench.command;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.launch.TestingMarker;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedStep;
import java.nio.file.Path;
import java.time.Duration;

/** Refuses a cluster that may be a live venue, because a benchmark trades under its firms' ids. */
final class LiveVenueCheck implements FeedListener {
  private static final Duration FEED_TIMEOUT = Duration.ofSeconds(30);
  private static final long POLL_NANOS = 10_000_000;

  private boolean hasFirmStep;

  private LiveVenueCheck() {}

  static void checkCluster(Path configFile, ClusterConfig config) {
    if (!TestingMarker.exists(config)) {
      throw createRefusal(configFile, "was not created for testing ('novara format --testing')");
    }
    boolean hasTraded;
    try {
      hasTraded = new LiveVenueCheck().hasTraded(config);
    } catch (NovaraException exception) {
      throw createRefusal(configFile, "may have traded (" + exception.getMessage() + ")");
    }
    if (hasTraded) {
      throw createRefusal(configFile, "has traded");
    }
  }

  @Override
  public void onStep(FeedStep step) {
    hasFirmStep |= step.getType() != OrderType.CONTROL;
  }

  /** Reads the log up to its first step of a firm. A new cluster can start with control steps. */
  private boolean hasTraded(ClusterConfig config) {
    try (FeedQueries queries = ReplicaProbe.createQueries(config);
        FeedClient feed = ReplicaProbe.createFeedClient(config, this)) {
      long finalStep = queries.getFinalStep();
      long deadlineNanos = System.nanoTime() + FEED_TIMEOUT.toNanos();
      feed.subscribe(1, FeedFilter.ALL);
      while (!hasFirmStep && feed.getCompleteStep() < finalStep) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new NovaraException(
              "no replica served its log within " + FEED_TIMEOUT.toSeconds() + " s");
        }
        feed.poll(POLL_NANOS);
      }
      return hasFirmStep;
    }
  }

  private static NovaraException createRefusal(Path configFile, String reason) {
    return new NovaraException(
        "the cluster of %s %s; bench would cancel its firms' orders and trade under their ids: pass --allow-trading only if it is not a live venue"
            .formatted(configFile, reason));
  }
}
