package dev.novara.client;

import dev.novara.client.events.FeedClientAdapter;
import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.lane.EventWords;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/** One lane's share of the final steps, from the replicas. No method blocks. */
public interface ReplicaFeed extends AutoCloseable {
  /**
   * Returns a feed that connects only while it is needed.
   *
   * @param keyDirectory holds the cluster's public keys and the key of {@code lane}
   * @param feedAddresses the feed address of each replica, by replica index
   */
  static ReplicaFeed open(Path keyDirectory, int lane, List<InetSocketAddress> feedAddresses) {
    Credentials credentials =
        KeyDirectory.open(keyDirectory).loadCredentials(Principal.ofLane(lane));
    return wrapClient(listener -> FeedClient.create(credentials, feedAddresses, listener));
  }

  /** Returns a feed over the client that {@code clientFactory} creates with a lane's identity. */
  static ReplicaFeed wrapClient(Function<FeedListener, FeedClient> clientFactory) {
    return new FeedClientAdapter(clientFactory);
  }

  /** Starts or restarts the delivery of finality, and of the records from {@code firstStep}. */
  void subscribe(long firstStep, Handler handler);

  /** As {@link #subscribe}, with the steps of the lane's malformed and rate-limited requests. */
  default void subscribeWithRejections(long firstStep, Handler handler) {
    subscribe(firstStep, handler);
  }

  /** Starts or restarts the delivery of finality alone. */
  void subscribeToFinality(Handler handler);

  /** Stops delivery. */
  void unsubscribe();

  /** Delivers a bounded amount of what has arrived, in step order and without repeats. */
  void poll();

  /** Returns true if the last final position that it delivered is the running venue's. */
  default boolean isCurrent() {
    return false;
  }

  /** Releases the connection and its resources. A later subscription acquires them again. */
  @Override
  void close();

  /** Receives each of the lane's steps, and then that step's events that concern the lane. */
  interface Handler extends EventWords.Consumer {
    /** The final position advanced. It may be ahead of the records. */
    void onFinality(long finalStep, EpochHistory finalHistory);

    /** A step that one of the lane's firms requested, with its first response. */
    void onStep(FeedStep step);

    /** Every record up to and including those of {@code step} was delivered. */
    void onProgress(long step);
  }
}
