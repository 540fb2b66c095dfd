package dev.novara.client.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import java.net.InetSocketAddress;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A non-blocking subscription to the final steps. When its replica fails, falls silent, stops
 * delivering or is cut off from the sequencer, it continues on the next one with no gap and no
 * repeat. It holds a connection only while it is subscribed, and allocates nothing per record. One
 * thread uses it.
 */
public final class FeedClient implements AutoCloseable {
  public static final long DEFAULT_TIMEOUT_NANOS = 1_000_000_000;

  /** How many timeouts a replica may hold final steps and send none. Each expiry doubles it. */
  private static final int INITIAL_REPLAY_TIMEOUTS = 10;

  private final Network network;
  private final NanoClock clock;
  private final List<InetSocketAddress> feedAddresses;
  private final long timeoutNanos;
  private final SubscriptionDecoder decoder;
  private final Network.Handler handler = new ConnectionHandler();
  private final UnsafeBuffer requestBuffer = new UnsafeBuffer(new byte[FeedRequest.BYTES]);
  private @Nullable Connection connection;
  private boolean isConnected;
  private boolean isSubscribed;
  private int replicaIndex;
  private int failureCount;
  private int permanentFailureCount;
  private String lastFailure = "";
  private long connectNanos;
  private long deadlineNanos;
  private long replayTimeoutCount = INITIAL_REPLAY_TIMEOUTS;
  private long replayWaitNanos;

  /**
   * Creates a client that owns {@code network}.
   *
   * @param feedAddresses the feed address of each replica, by replica index
   * @param firstReplicaIndex the replica to try first
   * @param timeoutNanos how long a replica may be silent; an idle one sends every 100 ms
   */
  public FeedClient(
      Network network,
      NanoClock clock,
      List<InetSocketAddress> feedAddresses,
      int firstReplicaIndex,
      long timeoutNanos,
      FeedListener listener) {
    this.network = network;
    this.clock = clock;
    this.feedAddresses = List.copyOf(feedAddresses);
    this.timeoutNanos = timeoutNanos;
    replicaIndex = firstReplicaIndex % feedAddresses.size();
    decoder = new SubscriptionDecoder(listener);
    connectNanos = clock.nanoTime();
  }

  /** Creates a TCP client for a lane or the operator. The lanes spread over the replicas. */
  public static FeedClient create(
      Credentials credentials, List<InetSocketAddress> feedAddresses, FeedListener listener) {
    return new FeedClient(
        new TcpNetwork(credentials, TcpSettings.FEED_CLIENT),
        SystemNanoClock.INSTANCE,
        feedAddresses,
        credentials.getSelf().index(),
        DEFAULT_TIMEOUT_NANOS,
        listener);
  }

  /** Replaces the subscription. {@code fromStep} is 1 or more, and need not be final yet. */
  public void subscribe(long fromStep, FeedFilter filter) {
    if (fromStep < 1) {
      throw new IllegalArgumentException("fromStep must be 1 or more, but is " + fromStep);
    }
    decoder.setPosition(fromStep, filter);
    isSubscribed = true;
    permanentFailureCount = 0;
    if (isConnected) {
      sendRequest();
    }
  }

  /** Ends the callbacks at once, and closes the connection. */
  public void unsubscribe() {
    isSubscribed = false;
    disconnect();
  }

  public boolean isSubscribed() {
    return isSubscribed;
  }

  /** Returns the last step whose records were all delivered. */
  public long getCompleteStep() {
    return decoder.getCompleteStep();
  }

  /** Returns the count of connections that failed since a replica last served this client. */
  public int getFailureCount() {
    return failureCount;
  }

  /** Returns the replica and the cause of the latest failure, or an empty string. */
  public String getLastFailure() {
    return lastFailure;
  }

  /**
   * Delivers what has arrived, waiting up to {@code waitNanos}, and returns a work count.
   *
   * @throws FeedException if every replica refused with a permanent error, as for a pruned step
   * @throws HistoryDivergedException if the venue has lost steps that this client knew to be final
   */
  public int poll(long waitNanos) {
    if (isSubscribed && connection == null && clock.nanoTime() - connectNanos >= 0) {
      connection =
          network.connect(feedAddresses.get(replicaIndex), Principal.ofReplica(replicaIndex));
      extendDeadline();
    }
    int workCount = network.poll(handler, Math.min(waitNanos, timeoutNanos / 10));
    if (workCount == 0 && connection != null && clock.nanoTime() - deadlineNanos >= 0) {
      switchReplica("no response within the timeout", false);
    }
    if (isSubscribed && permanentFailureCount >= feedAddresses.size()) {
      unsubscribe();
      throw new FeedException(
          "no replica serves step " + (getCompleteStep() + 1) + ": " + lastFailure);
    }
    return workCount;
  }

  @Override
  public void close() {
    network.close();
  }

  private void sendRequest() {
    decoder.startRequest().encode(requestBuffer);
    replayWaitNanos = 0;
    extendDeadline();
    if (connection != null && !connection.send(requestBuffer, 0, FeedRequest.BYTES)) {
      switchReplica("the request queue is full", false);
    }
  }

  private void extendDeadline() {
    deadlineNanos = clock.nanoTime() + timeoutNanos;
  }

  private void disconnect() {
    decoder.cancelRequest();
    if (connection != null) {
      connection.close();
    }
    connection = null;
    isConnected = false;
  }

  private void switchReplica(String reason, boolean isPermanent) {
    disconnect();
    lastFailure = "replica" + replicaIndex + ": " + reason;
    failureCount++;
    permanentFailureCount = isPermanent ? permanentFailureCount + 1 : 0;
    replicaIndex = (replicaIndex + 1) % feedAddresses.size();
    boolean hasTriedAll = failureCount % feedAddresses.size() == 0;
    connectNanos = clock.nanoTime() + (hasTriedAll ? timeoutNanos / 10 : 0);
  }

  private void receiveMessage(DirectBuffer buffer, int offset, int length) {
    int type;
    try {
      type = FeedMessages.decodeType(buffer, offset, length);
      if (FeedMessages.getRequestId(buffer, offset) != decoder.getRequestId()) {
        return;
      }
      if (type == FeedMessages.ERROR) {
        var error =
            FeedMessages.decodeEnum(FeedError.class, FeedMessages.getOption(buffer, offset));
        switchReplica(error.getDescription(), !error.isTemporary());
        if (error == FeedError.KEY_REVOKED) {
          // The revocation is a final step, so the other replicas need not be asked.
          permanentFailureCount = feedAddresses.size();
        }
        return;
      }
      decoder.acceptMessage(type, buffer, offset, length);
    } catch (HistoryDivergedException exception) {
      unsubscribe();
      throw exception;
    } catch (NovaraException exception) {
      switchReplica(String.valueOf(exception.getMessage()), true);
      return;
    }
    if (type == FeedMessages.RECORDS) {
      failureCount = 0;
      permanentFailureCount = 0;
      replayTimeoutCount = INITIAL_REPLAY_TIMEOUTS;
      replayWaitNanos = 0;
      extendDeadline();
      decoder.deliverRecords(buffer, offset, length);
    } else if (type == FeedMessages.FINALITY) {
      receiveFinality(
          buffer.getLong(offset + FeedMessages.STEP_OFFSET, LITTLE_ENDIAN),
          FeedMessages.getOption(buffer, offset) != 0);
    }
  }

  private void receiveFinality(long finalStep, boolean hasSequencer) {
    // A replica without a sequencer may be partitioned, so once it has nothing left to send, its
    // heartbeats stop extending the deadline.
    boolean isComplete = decoder.isCompleteThrough(finalStep);
    // The time since the last message counts for one timeout at most: this client may have paused.
    long silenceNanos = timeoutNanos + Math.min(0, clock.nanoTime() - deadlineNanos);
    replayWaitNanos = isComplete ? 0 : replayWaitNanos + silenceNanos;
    if (replayWaitNanos > replayTimeoutCount * timeoutNanos) {
      replayTimeoutCount *= 2;
      switchReplica("no records within the replay timeout", false);
      return;
    }
    if (hasSequencer || !isComplete) {
      extendDeadline();
    }
    if (isComplete) {
      failureCount = 0;
    }
    decoder.deliverFinality(finalStep);
  }

  private final class ConnectionHandler implements Network.Handler {
    @Override
    public void onConnected(Connection source) {
      if (source.equals(connection)) {
        isConnected = true;
        sendRequest();
      }
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
      if (source.equals(connection)) {
        receiveMessage(buffer, offset, length);
      }
    }

    @Override
    public void onClosed(Connection source, boolean isRefused) {
      if (source.equals(connection)) {
        switchReplica(source.getCloseReason(), false);
      }
    }
  }
}
