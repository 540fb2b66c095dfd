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
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A subscription to the final steps. When its replica fails, falls silent, delivers too slowly or
 * too late, or is cut off from the sequencer, it continues on the next one with no gap and no
 * repeat. It holds a connection only while it is subscribed, and allocates nothing per record. One
 * thread uses it.
 */
public final class FeedClient implements AutoCloseable {
  public static final long DEFAULT_TIMEOUT_NANOS = 1_000_000_000;

  /** For a program that has no earlier steps, or that checks the history itself. */
  public static final long ANY_INCARNATION = -1;

  /** Of the time between two polls, a connection attempt counts at most this part of a timeout. */
  private static final int MIN_POLLS_PER_HANDSHAKE = 4;

  /** Bounds the wait for a connection also where the clock does not advance inside a poll. */
  private static final int MAX_CONNECT_POLLS = 30;

  /**
   * Its response follows all that the replica has sent before it, so it dates the later messages.
   * No subscription has its request id.
   */
  private static final FeedRequest PROBE = new FeedRequest(FeedRequest.STATUS, 0, -1, 0, 0);

  private static final int PROBES_PER_TIMEOUT = 4;
  private static final int LONG_STEP_MESSAGE_COUNT = 8;

  private final Network network;
  private final NanoClock clock;
  private final Executor connectExecutor;
  private final List<InetSocketAddress> feedAddresses;
  private final long timeoutNanos;
  private final SubscriptionDecoder decoder;
  private final ReplicaFailures failures;
  private final FirstReplicaFilter firstReplicaFilter;
  private final DeliveryMonitor monitor;
  private final LinkDelayMonitor delayMonitor;
  private final Network.Handler handler = new ConnectionHandler();
  private final UnsafeBuffer requestBuffer = new UnsafeBuffer(new byte[FeedRequest.BYTES]);

  /** While it is not done, its thread alone may change this client. */
  private @Nullable CompletableFuture<Void> connectTask;

  private volatile boolean isConnectCanceled;
  private @Nullable Connection connection;

  /** The previous attempt, whose handshake exceeded the timeout. It is used if it ends first. */
  private @Nullable Connection overdueConnection;

  private @Nullable FeedRequest laneSelection;
  private boolean isConnected;
  private boolean isSubscribed;
  private boolean isClosed;
  private boolean isPolling;

  /** Whether a FINALITY has arrived since the deadline was last extended. */
  private boolean hasHeartbeat;

  private long probeNanos;

  /** The {@link #replicaFinalStep} when the last probe was sent. */
  private long probeFinalStep;

  private long roundTripNanos;

  /** The count of this connection's last RECORDS messages that have completed no step. */
  private long sameStepMessageCount;

  /** Whether this request has had a FINALITY. */
  private boolean isRequestAnswered;

  /** The replica sent every unread message of this request after this time. */
  private long earliestSendNanos;

  /** The {@link #earliestSendNanos} of the last FINALITY. */
  private long confirmedNanos;

  private int replicaIndex;
  private @Nullable String fatalFailure;
  private boolean isKeyRevoked;
  private long connectNanos;
  private long deadlineNanos;
  private long lastPollNanos;
  private long monitoredNanos;

  /** The final step of this request's last FINALITY, or 0. */
  private long replicaFinalStep;

  /** The final step of this request's last FINALITY, or -1 if that came without a sequencer. */
  private long liveFinalStep = -1;

  /**
   * Creates a client that owns {@code network}, and starts no thread: after a pause, {@link #poll}
   * itself waits for the connection.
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
    this(network, clock, feedAddresses, firstReplicaIndex, timeoutNanos, listener, Runnable::run);
  }

  FeedClient(
      Network network,
      NanoClock clock,
      List<InetSocketAddress> feedAddresses,
      int firstReplicaIndex,
      long timeoutNanos,
      FeedListener listener,
      Executor connectExecutor) {
    this.connectExecutor = connectExecutor;
    this.network = network;
    this.clock = clock;
    this.feedAddresses = List.copyOf(feedAddresses);
    this.timeoutNanos = timeoutNanos;
    replicaIndex = firstReplicaIndex % feedAddresses.size();
    decoder = new SubscriptionDecoder(listener);
    failures = new ReplicaFailures(feedAddresses.size(), timeoutNanos);
    firstReplicaFilter = new FirstReplicaFilter(feedAddresses.size());
    monitor = new DeliveryMonitor(timeoutNanos);
    delayMonitor = new LinkDelayMonitor(this::connectToReplica, feedAddresses.size(), timeoutNanos);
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
        listener,
        task -> Thread.ofPlatform().name("novara-feed-connect").daemon().start(task));
  }

  /**
   * Replaces the subscription. {@code fromStep} is 1 or more, and need not be final yet.
   *
   * <p>A number cannot show whether a restore came before or after it. So {@link #poll} throws
   * {@link HistoryDivergedException} if one replaced earlier steps, unless this client has already
   * received that restore's history.
   */
  public void subscribe(long fromStep, FeedFilter filter) {
    startSubscription(fromStep, filter, OptionalLong.empty());
  }

  /**
   * Like {@link #subscribe(long, FeedFilter)}, for a program that has the steps before {@code
   * fromStep} from an earlier client.
   *
   * @param incarnation that client's {@link #getIncarnation} of the step before {@code fromStep},
   *     or {@link #ANY_INCARNATION}
   */
  public void subscribe(long fromStep, FeedFilter filter, long incarnation) {
    if (incarnation < ANY_INCARNATION) {
      throw new IllegalArgumentException("incarnation must be -1 or more, but is " + incarnation);
    }
    startSubscription(fromStep, filter, OptionalLong.of(incarnation));
  }

  /** Makes later subscriptions cover only the key's firms on the lanes of {@code laneMask}. */
  public FeedClient selectLanes(long laneMask) {
    laneSelection = new FeedRequest(FeedRequest.SELECT_LANES, 0, 0, 0, laneMask);
    return this;
  }

  /**
   * Returns the id of the incarnation of a delivered or complete {@code step}, to store with it. It
   * is 0 until the venue's first restore or forced election.
   */
  public long getIncarnation(long step) {
    return decoder.getIncarnation(step);
  }

  private void startSubscription(long fromStep, FeedFilter filter, OptionalLong incarnation) {
    checkOpen();
    if (fromStep < 1) {
      throw new IllegalArgumentException("fromStep must be 1 or more, but is " + fromStep);
    }
    endConnectTask();
    decoder.setPosition(fromStep, filter, incarnation);
    if (!isSubscribed) {
      lastPollNanos = clock.nanoTime();
    }
    isSubscribed = true;
    failures.clearRefusals();
    fatalFailure = null;
    if (isConnected) {
      sendRequest();
    }
  }

  /** Ends the callbacks at once, and closes the connection. */
  public void unsubscribe() {
    endConnectTask();
    isSubscribed = false;
    disconnect();
    closeOverdueConnection();
  }

  /** Continues on the next replica at once, for a caller that knows this one to be behind. */
  public void leaveReplica() {
    endConnectTask();
    if (connection != null) {
      switchReplica("the replica is behind", false);
    }
  }

  /** As {@link #leaveReplica}, but continues on the replica with {@code nextReplicaIndex}. */
  public void moveToReplica(int nextReplicaIndex) {
    Objects.checkIndex(nextReplicaIndex, feedAddresses.size());
    leaveReplica();
    replicaIndex = nextReplicaIndex;
  }

  /** Returns the index of the connected replica, or -1. */
  public int getReplicaIndex() {
    return connectTask == null && isConnected ? replicaIndex : -1;
  }

  /**
   * Returns whether the replica is passing a long step, such as a close, which need have no record
   * for this client. Another replica may already have overwritten that step's start.
   */
  public boolean isInLongStep() {
    return sameStepMessageCount >= LONG_STEP_MESSAGE_COUNT;
  }

  public boolean isSubscribed() {
    return isSubscribed;
  }

  /** Returns the last step whose records were all delivered. */
  public long getCompleteStep() {
    return decoder.getCompleteStep();
  }

  /**
   * Returns true if the replica follows a sequencer, has answered within the timeout, and has no
   * undelivered step that it has reported as final. After a pause of over a timeout, between polls
   * or in a callback, it is false until the replica's next heartbeat.
   */
  public boolean isCurrent() {
    return liveFinalStep >= 0
        && decoder.isCompleteThrough(liveFinalStep)
        && clock.nanoTime() - confirmedNanos < timeoutNanos;
  }

  /**
   * Returns the latest round trip to any replica, with the wait for a poll, or 0 before the first.
   */
  public long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns the count of connections that failed since a replica last served this client. */
  public int getFailureCount() {
    return failures.getFailureCount();
  }

  /** Returns the replica and the cause of the latest failure, or an empty string. */
  public String getLastFailure() {
    return failures.getLastFailure();
  }

  /**
   * Delivers a bounded amount of what has arrived, waiting up to {@code waitNanos}, and returns a
   * work count. An exception from a callback is passed on, and a later poll repeats that callback.
   *
   * <p>A handshake cannot span long pauses. So if the client has had neither a connection nor a
   * poll for a timeout, another thread makes the connection. It makes no callback.
   *
   * @throws FeedException if the replicas refuse with a permanent error, as for a pruned step
   * @throws HistoryDivergedException if the venue has lost steps that this client knew to be final
   */
  public int poll(long waitNanos) {
    checkOpen();
    if (isPolling) {
      throw new IllegalStateException("a callback must not call poll");
    }
    long pauseNanos = clock.nanoTime() - lastPollNanos;
    isPolling = true;
    try {
      if (connectTask != null && !connectTask.isDone()) {
        LockSupport.parkNanos(Math.min(waitNanos, timeoutNanos / 100));
        return 0;
      }
      endConnectTask();
      if (isSubscribed && !isConnected && fatalFailure == null) {
        if (pauseNanos > timeoutNanos) {
          isConnectCanceled = false;
          connectTask = CompletableFuture.runAsync(this::waitForConnection, connectExecutor);
          return 0;
        }
        deadlineNanos += Math.max(0, pauseNanos - timeoutNanos / MIN_POLLS_PER_HANDSHAKE);
      }
      int workCount = pollNetwork(waitNanos);
      if (isSubscribed && fatalFailure != null) {
        unsubscribe();
        throw new FeedException(
            "no replica serves step " + (getCompleteStep() + 1) + ": " + fatalFailure,
            failures.hasUnavailableArchive() && !isKeyRevoked,
            isKeyRevoked);
      }
      return workCount;
    } finally {
      isPolling = false;
      lastPollNanos = clock.nanoTime();
    }
  }

  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    isClosed = true;
    unsubscribe();
    network.close();
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the feed client is closed");
    }
  }

  /** Starts a new attempt, because the replica may have timed out the one that the pause cut. */
  private void waitForConnection() {
    disconnect();
    closeOverdueConnection();
    pollNetwork(0);
    long endNanos = clock.nanoTime() + timeoutNanos;
    boolean isLast = false;
    for (int count = 0;
        count < MAX_CONNECT_POLLS && !isLast && !isConnected && !isConnectCanceled;
        count++) {
      // The attempt's deadline is checked by the last poll, so a silent replica is left.
      isLast = clock.nanoTime() - endNanos >= 0;
      pollNetwork(isLast ? 0 : timeoutNanos);
    }
  }

  /** Ends the wait of the running or the next poll. Any thread may call it. */
  public void wakeUp() {
    network.wakeUp();
  }

  /** Takes the client back from the thread of {@link #waitForConnection}. */
  private void endConnectTask() {
    CompletableFuture<Void> task = connectTask;
    if (task != null) {
      connectTask = null;
      isConnectCanceled = true;
      network.wakeUp();
      task.join();
    }
  }

  private int pollNetwork(long waitNanos) {
    long startNanos = clock.nanoTime();
    if (isSubscribed && connection == null && startNanos - connectNanos >= 0) {
      connection = connectToReplica(replicaIndex);
      extendDeadline();
    }
    int workCount = network.poll(handler, Math.min(waitNanos, timeoutNanos / 10));
    workCount += checkLinkDelay(startNanos);
    // The time from before the callbacks, because their duration is not the replica's silence.
    if (connection != null && startNanos - deadlineNanos >= 0) {
      if (!isConnected) {
        // A handshake takes two round trips, and the next replica's link may be no faster.
        closeOverdueConnection();
        overdueConnection = connection;
        connection = null;
      }
      switchReplica(
          hasHeartbeat ? "the replica has no sequencer" : "no response within the timeout", false);
    }
    return workCount;
  }

  private Connection connectToReplica(int index) {
    return network.connect(feedAddresses.get(index), Principal.ofReplica(index));
  }

  /** Moves from a delayed link to a faster one, and returns a work count. */
  private int checkLinkDelay(long nowNanos) {
    int workCount = 0;
    if (delayMonitor.isProbeOverdue(nowNanos)) {
      // Only an empty poll shows that the response is not queued behind unread messages.
      workCount = network.poll(handler, 0);
      if (workCount == 0 && decoder.isCompleteThrough(probeFinalStep)) {
        delayMonitor.markProbeLate();
      }
    }
    Connection fasterConnection = delayMonitor.takeFasterConnection();
    if (fasterConnection != null) {
      switchReplica("its link is delayed", false);
      replicaIndex = fasterConnection.getPeer().index();
      connection = fasterConnection;
      handler.onConnected(fasterConnection);
    }
    return workCount;
  }

  private void sendRequest() {
    if (laneSelection != null && connection != null) {
      // If the queue is full, the request below fails too.
      laneSelection.encode(requestBuffer);
      connection.send(requestBuffer, 0, FeedRequest.BYTES);
    }
    decoder.startRequest().encode(requestBuffer);
    monitor.startRequest();
    liveFinalStep = -1;
    replicaFinalStep = 0;
    isRequestAnswered = false;
    monitoredNanos = clock.nanoTime();
    earliestSendNanos = monitoredNanos;
    probeNanos = monitoredNanos;
    extendDeadline();
    if (connection != null && !connection.send(requestBuffer, 0, FeedRequest.BYTES)) {
      switchReplica("the request queue is full", false);
    }
  }

  private void sendProbeIfDue(long nowNanos) {
    if (connection != null
        && !delayMonitor.isProbePending()
        && nowNanos - probeNanos > timeoutNanos / PROBES_PER_TIMEOUT) {
      PROBE.encode(requestBuffer);
      probeNanos = nowNanos;
      probeFinalStep = replicaFinalStep;
      if (connection.send(requestBuffer, 0, FeedRequest.BYTES)) {
        delayMonitor.startProbe(replicaIndex, nowNanos);
      }
    }
  }

  private void extendDeadline() {
    deadlineNanos = clock.nanoTime() + timeoutNanos;
    hasHeartbeat = false;
  }

  private void disconnect() {
    decoder.cancelRequest();
    if (connection != null) {
      connection.close();
    }
    connection = null;
    isConnected = false;
    sameStepMessageCount = 0;
    delayMonitor.resetProbes();
    liveFinalStep = -1;
  }

  private void closeOverdueConnection() {
    if (overdueConnection != null) {
      overdueConnection.close();
    }
    overdueConnection = null;
  }

  private void switchReplica(String reason, boolean isPermanent) {
    disconnect();
    long nowNanos = clock.nanoTime();
    failures.addFailure(replicaIndex, reason, isPermanent, nowNanos);
    if (failures.isUnrecoverable(nowNanos)) {
      fatalFailure = failures.formatFailures();
    }
    replicaIndex = (replicaIndex + 1) % feedAddresses.size();
    boolean hasTriedAll = failures.getFailureCount() % feedAddresses.size() == 0;
    connectNanos = nowNanos + (hasTriedAll ? timeoutNanos / 10 : 0);
  }

  private void receiveMessage(DirectBuffer buffer, int offset, int length) {
    int type;
    try {
      type = FeedMessages.decodeType(buffer, offset, length);
      int requestId = FeedMessages.getRequestId(buffer, offset);
      if (requestId == PROBE.requestId()) {
        delayMonitor.endProbe();
        earliestSendNanos = probeNanos;
        roundTripNanos = clock.nanoTime() - probeNanos;
        return;
      }
      if (requestId != decoder.getRequestId()) {
        // The answer to the current request is queued behind this message.
        extendDeadline();
        return;
      }
      if (type == FeedMessages.ERROR) {
        var error =
            FeedMessages.decodeEnum(FeedError.class, FeedMessages.getOption(buffer, offset));
        boolean isArchiveUnavailable = error == FeedError.ARCHIVE_UNAVAILABLE;
        failures.recordError(replicaIndex, error);
        // An archive usually needs an operator, so the subscriber gets an exception.
        switchReplica(error.getDescription(), isArchiveUnavailable || !error.isTemporary());
        if (error == FeedError.KEY_REVOKED) {
          // The revocation is a final step, so the other replicas need not be asked.
          fatalFailure = failures.getLastFailure();
          isKeyRevoked = true;
        }
        return;
      }
      if (type == FeedMessages.FINALITY
          && FeedMessages.getOption(buffer, offset) == 0
          && decoder.isHistoryUnknown()
          && !checkFirstReplica()) {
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
    try {
      deliverMessage(type, buffer, offset, length);
    } catch (Throwable failure) {
      // The rest of the message is lost with the exception, so it is requested again.
      if (isConnected) {
        sendRequest();
      }
      throw failure;
    }
  }

  /** Returns whether the replica, which has no sequencer, may serve. Otherwise it is left. */
  private boolean checkFirstReplica() {
    FirstReplicaFilter.Decision decision =
        firstReplicaFilter.checkReplica(decoder.getLastReceivedEpoch(), failures.getFailureCount());
    switch (decision) {
      case SKIP -> {
        disconnect();
        replicaIndex = (replicaIndex + 1) % feedAddresses.size();
      }
      case REFUSE -> switchReplica("it has missed a restore or a forced election", false);
      case ACCEPT -> {}
    }
    return decision == FirstReplicaFilter.Decision.ACCEPT;
  }

  private void deliverMessage(int type, DirectBuffer buffer, int offset, int length) {
    if (type == FeedMessages.FINALITY) {
      receiveFinality(
          buffer.getLong(offset + FeedMessages.STEP_OFFSET, LITTLE_ENDIAN),
          FeedMessages.getOption(buffer, offset) != 0);
      return;
    }
    extendDeadline();
    if (type == FeedMessages.RECORDS) {
      failures.recordSuccess();
      monitor.recordDelivery();
      // A slow link's buffers can hold a whole backlog, with no FINALITY between its records.
      if (!decoder.isCompleteThrough(replicaFinalStep)
          && monitor.isSlow(takeElapsedNanos(), getCompleteStep(), replicaFinalStep)) {
        switchReplica("the records arrive too slowly", false);
      } else {
        long previousStep = getCompleteStep();
        decoder.deliverRecords(buffer, offset, length);
        sameStepMessageCount =
            isConnected && getCompleteStep() == previousStep ? sameStepMessageCount + 1 : 0;
      }
    }
  }

  /** The time since the last call counts for one timeout at most: this client may have paused. */
  private long takeElapsedNanos() {
    long previousNanos = monitoredNanos;
    monitoredNanos = clock.nanoTime();
    return Math.min(timeoutNanos, monitoredNanos - previousNanos);
  }

  private void receiveFinality(long finalStep, boolean hasSequencer) {
    boolean isComplete = decoder.isCompleteThrough(finalStep);
    long elapsedNanos = takeElapsedNanos();
    replicaFinalStep = finalStep;
    if (!isRequestAnswered) {
      isRequestAnswered = true;
      roundTripNanos = monitoredNanos - earliestSendNanos;
    }
    if (monitor.isStalled(elapsedNanos, isComplete)) {
      // This replica has not refused, and gets more time in the next round.
      failures.clearRefusals();
      switchReplica("no records within the replay timeout", false);
      return;
    }
    if (monitor.isSlow(elapsedNanos, isComplete ? finalStep : getCompleteStep(), finalStep)) {
      switchReplica("the records arrive too slowly", false);
      return;
    }
    // A replica without a sequencer may be partitioned, so once it has nothing left to send, its
    // heartbeats stop extending the deadline.
    if (hasSequencer || !isComplete) {
      extendDeadline();
    } else {
      hasHeartbeat = true;
    }
    if (hasSequencer && isComplete) {
      failures.recordSuccess();
    }
    liveFinalStep = hasSequencer ? finalStep : -1;
    confirmedNanos = earliestSendNanos;
    sendProbeIfDue(monitoredNanos);
    decoder.deliverFinality(finalStep);
  }

  private final class ConnectionHandler implements Network.Handler {
    @Override
    public void onConnected(Connection source) {
      if (source.equals(overdueConnection)) {
        disconnect();
        overdueConnection = null;
        connection = source;
        replicaIndex = source.getPeer().index();
      }
      if (source.equals(connection)) {
        closeOverdueConnection();
        isConnected = true;
        sendRequest();
      } else {
        delayMonitor.recordConnection(source, clock.nanoTime());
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
      } else {
        delayMonitor.recordClose(source);
      }
    }
  }
}
