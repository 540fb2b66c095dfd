package dev.novara.client.feed;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.Limits;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.certificate.Certificate;
import dev.novara.protocol.certificate.StepStatement;
import dev.novara.protocol.feed.ControlState;
import dev.novara.protocol.feed.Depth;
import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.feed.PruneResult;
import dev.novara.protocol.feed.ReplicaQuorum;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.feed.StatusReply;
import dev.novara.protocol.feed.TickSizeHistory;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Blocking queries of the replicas' final state. A method throws {@link FeedException} if no
 * replica can answer it, or if no quorum confirms which step is the last final one. The methods
 * allocate, so keep them off a trading thread. One thread uses it.
 */
public final class FeedQueries implements AutoCloseable {
  private static final long RETRY_NANOS = 5_000_000;
  private static final long MIN_STATUS_INTERVAL_NANOS = 1_000_000;

  /** A replica that has not answered within this part of the timeout gets a competitor. */
  private static final int HEDGES_PER_TIMEOUT = 50;

  private static final FeedRequest STATUS_REQUEST =
      new FeedRequest(FeedRequest.STATUS, StatusReply.OPTION, 0, 0, 0);
  private static final String REPLACED_FAILURE =
      "the operator has replaced the server at this address";

  private final Network network;
  private final NanoClock clock;
  private final long timeoutNanos;
  private final List<QueryChannel> channels = new ArrayList<>();
  private final Network.Handler handler = new ConnectionHandler();

  /** The status of one replica, or null and the {@code failure}. */
  public record StatusResult(int replicaIndex, @Nullable ReplicaStatus status, String failure) {}

  /**
   * Creates a client that owns {@code network}.
   *
   * @param feedAddresses the feed address of each replica, by replica index
   * @param timeout how long to wait for each replica that is tried
   */
  public FeedQueries(
      Network network, NanoClock clock, List<InetSocketAddress> feedAddresses, Duration timeout) {
    this.network = network;
    this.clock = clock;
    timeoutNanos = timeout.toNanos();
    for (InetSocketAddress address : feedAddresses) {
      channels.add(new QueryChannel(network, address, channels.size()));
    }
  }

  /** Creates a TCP client for a lane or the operator. */
  public static FeedQueries create(
      Credentials credentials, List<InetSocketAddress> feedAddresses, Duration timeout) {
    var network = new TcpNetwork(credentials, TcpSettings.FEED_CLIENT);
    return new FeedQueries(network, SystemNanoClock.INSTANCE, feedAddresses, timeout);
  }

  /**
   * Asks all replicas at once, and returns one result for each, by replica index. A server that the
   * operator has replaced has no status.
   */
  public List<StatusResult> getStatuses() {
    ReplicaQuorum quorum = getQuorum();
    return channels.stream().map(channel -> createResult(channel, quorum)).toList();
  }

  /** As {@link #getStatuses}, for a caller that counts the replicas. */
  public ReplicaQuorum getQuorum() {
    long version = network.getMemberState().version();
    ReplicaQuorum quorum = queryAllStatuses();
    if (channels.stream().anyMatch(channel -> quorum.isReplaced(channel.getReplicaIndex()))) {
      // The new member list names the successor's address.
      waitForMemberExchange();
      if (network.getMemberState().version() != version) {
        return queryAllStatuses();
      }
    }
    return quorum;
  }

  private ReplicaQuorum queryAllStatuses() {
    ReplicaQuorum quorum = startStatusQueries();
    pollUntil(() -> channels.stream().noneMatch(QueryChannel::isPending), timeoutNanos);
    abortQueries();
    updateReplies(quorum);
    return quorum;
  }

  /** Returns the venue's final step, which a quorum of synced replicas must confirm. */
  public long getFinalStep() {
    return getFinalStep(Long.MAX_VALUE);
  }

  /**
   * As {@link #getFinalStep()}, but one synced replica suffices if it has {@code sufficientStep}.
   * The result can then be behind the venue.
   */
  public long getFinalStep(long sufficientStep) {
    return findMaxFinalStep(querySyncedReplicas(sufficientStep));
  }

  /**
   * Returns the id of the venue's incarnation. Call it before a query whose result a subscription
   * continues, and pass it to {@link FeedClient#subscribe(long, FeedFilter, long)}.
   */
  public long getIncarnation() {
    int filter = FeedMessages.encodeEnum(FeedFilter.FINALITY_ONLY);
    return queryAny(
        new FeedRequest(FeedRequest.SUBSCRIBE, filter, 0, 1, 0),
        bytes -> ByteBuffer.wrap(bytes).getLong());
  }

  /** Returns up to {@code levelCount} levels a side, after {@code minStep} or a later step. */
  public Depth getDepth(int levelCount, long minStep) {
    return getDepth(levelCount, minStep, 0, 0);
  }

  /** Returns the next page: the levels behind these two prices, or from the best for a 0. */
  public Depth getDepth(int levelCount, long minStep, int afterBidPrice, int afterAskPrice) {
    Ranges.checkRange("level count", levelCount, 1, Depth.MAX_LEVEL_COUNT);
    Ranges.checkMinimum("the page's price", Math.min(afterBidPrice, afterAskPrice), 0);
    long afterPrices = (long) afterAskPrice << 32 | afterBidPrice;
    return queryAny(
        new FeedRequest(FeedRequest.DEPTH, levelCount, 0, minStep, afterPrices), Depth::decode);
  }

  /**
   * Returns a firm's last applied id and its resting orders with ids above {@code afterOrderId},
   * after {@code minStep} or a later step. A key permits only its own firms.
   */
  public OpenOrders getOpenOrders(int firm, long afterOrderId, long minStep) {
    Ranges.checkRange("firm", firm, 0, Limits.MAX_FIRMS - 1);
    return queryAny(
        new FeedRequest(FeedRequest.ORDERS, firm, 0, minStep, afterOrderId), OpenOrders::decode);
  }

  /**
   * Returns a step before which {@code firm} has had no order, so that a replay from there has all
   * its fills. For a firm that has never sent a request, it is after {@code minStep}.
   */
  public long getFirstOrderStep(int firm, long minStep) {
    Ranges.checkRange("firm", firm, 0, Limits.MAX_FIRMS - 1);
    return queryAny(
        new FeedRequest(FeedRequest.FIRST_ORDER_STEP, firm, 0, minStep, 0),
        bytes -> FeedMessages.decodeFully("first order step", bytes, ByteBuffer::getLong));
  }

  /**
   * Returns a step that precedes all gateway records of the firms in {@code laneMask}, or 0 if they
   * have none through {@code minStep}. It needs the key of a gateway or of the operator.
   */
  public long getFirstRecordStep(long laneMask, long minStep) {
    return queryFirstRecordStep(0, laneMask, minStep);
  }

  /** As {@link #getFirstRecordStep} for one firm. It can be that of the firm's {@code lane}. */
  public long getFirstRecordStepOfFirm(int firm, int lane, long minStep) {
    return queryFirstRecordStep(firm + 1, 1L << lane, minStep);
  }

  private long queryFirstRecordStep(int option, long laneMask, long minStep) {
    return queryAny(
        new FeedRequest(FeedRequest.FIRST_RECORD_STEP, option, 0, minStep, laneMask),
        bytes -> FeedMessages.decodeFully("first record step", bytes, ByteBuffer::getLong));
  }

  /** Returns this client's firms that exist after {@code minStep} or a later step. */
  public List<Integer> getFirms(long minStep) {
    return getControlState(minStep).firms().stream().map(ControlState.Firm::firm).toList();
  }

  /**
   * Returns the halt, the limits and this client's firms, after {@code minStep} or a later step.
   */
  public ControlState getControlState(long minStep) {
    return queryAny(new FeedRequest(FeedRequest.CONTROLS, 0, 0, minStep, 0), ControlState::decode);
  }

  /** Returns the tick sizes of the firm's orders. It needs protocol version 2. */
  public TickSizeHistory getTickSizeHistory(int firm, long minStep) {
    Ranges.checkRange("firm", firm, 0, Limits.MAX_FIRMS - 1);
    return queryAny(
        new FeedRequest(FeedRequest.TICK_SIZES, firm, 0, minStep, 0), TickSizeHistory::decode);
  }

  /** Returns the protocol version that the log has started. */
  public long getProtocolVersion() {
    return queryAny(
        new FeedRequest(FeedRequest.PROTOCOL_VERSION, 0, 0, 0, 0),
        bytes -> FeedMessages.decodeFully("protocol version", bytes, ByteBuffer::getLong));
  }

  /** Returns the owners by lane index. It needs the key of the operator or of a lane. */
  public List<LaneOwner> getLaneOwners() {
    Function<ByteBuffer, List<LaneOwner>> decoder =
        buffer ->
            Stream.generate(buffer::getLong)
                .limit(Limits.MAX_LANES)
                .map(LaneOwner::decode)
                .toList();
    return queryAny(
        new FeedRequest(FeedRequest.LANE_OWNERS, 0, 0, 0, 0),
        bytes -> FeedMessages.decodeFully("lane owners", bytes, decoder));
  }

  /**
   * Collects a quorum of votes for {@code step}, and verifies them with {@code keys}. It waits up
   * to the timeout for the step to become final. A key permits only its own firms' steps.
   */
  public Certificate getCertificate(long step, KeyDirectory keys) {
    return collectCertificate(new FeedRequest(FeedRequest.VOTE, 0, 0, step, 0), keys);
  }

  /**
   * As {@link #getCertificate}, for the trade in which {@code step} filled the resting order {@code
   * makerOrderId} of {@code makerFirm}. The certificate does not name the taker. For an old step
   * the replicas first replay their logs from a snapshot, so allow a long timeout.
   */
  public Certificate getFillCertificate(
      long step, int makerFirm, long makerOrderId, KeyDirectory keys) {
    Ranges.checkRange("makerFirm", makerFirm, 0, Limits.MAX_FIRMS - 1);
    return collectCertificate(
        new FeedRequest(FeedRequest.FILL_VOTE, makerFirm, 0, step, makerOrderId), keys);
  }

  private Certificate collectCertificate(FeedRequest request, KeyDirectory keys) {
    return retryWithNewMembers(() -> collectCertificateOnce(request, keys));
  }

  /** The first connection can show that replicas have other addresses or keys. */
  private <T> T retryWithNewMembers(Supplier<T> query) {
    long version = network.getMemberState().version();
    try {
      return query.get();
    } catch (FeedException exception) {
      waitForMemberExchange();
      if (network.getMemberState().version() == version) {
        throw exception;
      }
      return query.get();
    }
  }

  private void waitForMemberExchange() {
    pollUntil(() -> !network.isExchangingMembers(), timeoutNanos);
  }

  private Certificate collectCertificateOnce(FeedRequest request, KeyDirectory keys) {
    var collector = new VoteCollector(request, keys, channels);
    collectVotes(request, collector, () -> collector.findCertificate() != null);
    Certificate certificate = collector.findCertificate();
    if (certificate == null) {
      throw new FeedException(
          "no quorum of votes for step "
              + request.step()
              + ": "
              + joinFailures(collector.getRemaining()));
    }
    return certificate;
  }

  /**
   * Returns the verified statement about {@code step} of each replica that signs one within the
   * timeout, by replica index. Equal block hashes prove that the logs are equal up to that block.
   */
  public Map<Integer, StepStatement> getStatements(long step, KeyDirectory keys) {
    var request = new FeedRequest(FeedRequest.VOTE, 0, 0, step, 0);
    var collector = new VoteCollector(request, keys, channels);
    collectVotes(request, collector, () -> false);
    return collector.getStatements();
  }

  /**
   * Makes one replica archive its segments up to {@code blockIndex}, and returns their count. Only
   * the operator may call it, and only with a block that a quorum's snapshots cover.
   *
   * @throws FeedException also if a file could not be archived, or was archived damaged
   */
  public int pruneSegments(int replicaIndex, long blockIndex) {
    return repeatPrune(replicaIndex, new FeedRequest(FeedRequest.PRUNE, 0, 0, 0, blockIndex));
  }

  /** As {@link #pruneSegments}, for the segments through {@code step}, which stay in the log. */
  public int copySegmentsToArchive(int replicaIndex, long step) {
    return repeatPrune(replicaIndex, new FeedRequest(FeedRequest.PRUNE, 0, 0, step, 0));
  }

  private int repeatPrune(int replicaIndex, FeedRequest request) {
    var failures = new ArrayList<String>();
    int segmentCount = 0;
    PruneResult result;
    do {
      result = queryInOrder(List.of(channels.get(replicaIndex)), request, PruneResult::decode);
      segmentCount += result.segmentCount();
      if (!result.failure().isEmpty()) {
        failures.add(result.failure());
      }
    } while (result.segmentCount() > 0);
    if (!failures.isEmpty()) {
      throw new FeedException(
          "replica%d archived %d segments, but %s"
              .formatted(replicaIndex, segmentCount, String.join("; ", failures)));
    }
    return segmentCount;
  }

  /**
   * Makes one replica start a snapshot at or after {@code minStep}, and returns the block index
   * that {@link ReplicaStatus#snapshotBlockIndex} will reach. It needs the operator's key, or a
   * replica's, with which that replica also verifies its snapshots and its log.
   */
  public long requestSnapshot(int replicaIndex, long minStep) {
    return queryInOrder(
        List.of(channels.get(replicaIndex)),
        new FeedRequest(FeedRequest.SNAPSHOT, 0, 0, minStep, 0),
        bytes -> FeedMessages.decodeFully("block index", bytes, ByteBuffer::getLong));
  }

  /** Returns the key step of the current key of a firm or lane. Only the operator may call it. */
  public long getKeyStep(Principal holder) {
    return queryAny(createKeyStepRequest(holder, 0), FeedQueries::decodeKeyStep);
  }

  /** As {@link #getKeyStep}, from each replica that applies {@code minStep} within the timeout. */
  public List<Long> getKeySteps(Principal holder, long minStep) {
    FeedRequest request = createKeyStepRequest(holder, minStep);
    startQueries(request);
    retryQueries(request, channels, () -> false);
    if (channels.stream().noneMatch(QueryChannel::hasResult)) {
      throw createException("the query failed", channels);
    }
    return channels.stream()
        .filter(QueryChannel::hasResult)
        .map(channel -> decodeKeyStep(channel.getResult()))
        .toList();
  }

  private static FeedRequest createKeyStepRequest(Principal holder, long minStep) {
    int argument = holder.role() == Principal.Role.LANE ? 1 : 0;
    return new FeedRequest(FeedRequest.KEY_STEP, holder.index(), 0, minStep, argument);
  }

  private static long decodeKeyStep(byte[] bytes) {
    return FeedMessages.decodeFully("key step", bytes, ByteBuffer::getLong);
  }

  /**
   * It first completes an exchange of member lists, so that a short program stores the list too.
   */
  @Override
  public void close() {
    waitForMemberExchange();
    network.close();
  }

  private void collectVotes(
      FeedRequest request, VoteCollector collector, BooleanSupplier isSufficient) {
    startQueries(request);
    retryQueries(
        request,
        collector.getRemaining(),
        () -> {
          collector.acceptResults();
          return isSufficient.getAsBoolean();
        });
  }

  /** Only a replica that has the confirmed final step can answer. The furthest applier is first. */
  private <T> T queryAny(FeedRequest request, Function<byte[], T> decoder) {
    Map<Integer, ReplicaStatus> statuses = querySyncedReplicas(Long.MAX_VALUE);
    long minStep = Math.max(request.step(), findMaxFinalStep(statuses));
    return queryInOrder(
        statuses.entrySet().stream()
            .sorted(Comparator.comparingLong(entry -> -entry.getValue().appliedStep()))
            .map(entry -> channels.get(entry.getKey()))
            .toList(),
        new FeedRequest(request.type(), request.option(), 0, minStep, request.argument()),
        decoder);
  }

  /**
   * Returns the first result. The next candidate is asked when one fails or is slow. A temporary
   * error is retried until the timeout, because replicas learn finality after lanes.
   */
  private <T> T queryInOrder(
      List<QueryChannel> candidates, FeedRequest request, Function<byte[], T> decoder) {
    List<QueryChannel> started = new ArrayList<>();
    BooleanSupplier hasResult = () -> started.stream().anyMatch(QueryChannel::hasResult);
    for (QueryChannel channel : candidates) {
      if (!hasResult.getAsBoolean()) {
        channel.startQuery(request);
        started.add(channel);
        pollUntil(
            () -> !channel.isPending() || hasResult.getAsBoolean(),
            timeoutNanos / HEDGES_PER_TIMEOUT);
      }
    }
    retryQueries(request, started, hasResult);
    return decoder.apply(
        started.stream()
            .filter(QueryChannel::hasResult)
            .findFirst()
            .orElseThrow(() -> createException("the query failed", candidates))
            .getResult());
  }

  /**
   * Repeats {@code request} after a temporary error, until {@code isSufficient}, the timeout or the
   * end of all queries of {@code remaining}.
   */
  private void retryQueries(
      FeedRequest request, List<QueryChannel> remaining, BooleanSupplier isSufficient) {
    long deadlineNanos = clock.nanoTime() + timeoutNanos;
    while (!isSufficient.getAsBoolean()
        && remaining.stream()
            .anyMatch(channel -> channel.isPending() || channel.hasTemporaryError())
        && clock.nanoTime() - deadlineNanos < 0) {
      // Retries stop before the deadline, so that an exception names the replicas' own errors.
      if (network.poll(handler, RETRY_NANOS) == 0
          && deadlineNanos - clock.nanoTime() > timeoutNanos / 10) {
        remaining.stream()
            .filter(QueryChannel::hasTemporaryError)
            .forEach(channel -> channel.startQuery(request));
      }
    }
    abortQueries();
  }

  /**
   * Returns the statuses of the synced replicas, once one has {@code sufficientStep} or each step
   * that can have been final at the call. A paused replica thus costs no timeout.
   */
  private Map<Integer, ReplicaStatus> querySyncedReplicas(long sufficientStep) {
    return retryWithNewMembers(() -> querySyncedReplicasOnce(sufficientStep));
  }

  private Map<Integer, ReplicaStatus> querySyncedReplicasOnce(long sufficientStep) {
    Map<Integer, ReplicaStatus> statuses = Map.of();
    long requiredStep = sufficientStep;
    long queryNanos = clock.nanoTime();
    long deadlineNanos = queryNanos + timeoutNanos;
    long intervalNanos = MIN_STATUS_INTERVAL_NANOS;
    ReplicaQuorum quorum = startStatusQueries();
    while (clock.nanoTime() - deadlineNanos < 0) {
      boolean hasQuorum = statuses.size() >= Limits.QUORUM_SIZE;
      // Flushed steps are about to be final, or an election or a restart may be about to end.
      if (clock.nanoTime() - queryNanos >= (hasQuorum ? intervalNanos : timeoutNanos / 10)
          && deadlineNanos - clock.nanoTime() > timeoutNanos / 2) {
        queryNanos = clock.nanoTime();
        intervalNanos = Math.min(2 * intervalNanos, timeoutNanos / 10);
        // Slow replicas keep their first request.
        channels.stream()
            .filter(channel -> !channel.isPending())
            .forEach(channel -> channel.startQuery(STATUS_REQUEST));
      }
      network.poll(handler, Math.min(intervalNanos, RETRY_NANOS));
      updateReplies(quorum);
      statuses = quorum.getSyncedStatuses();
      requiredStep = Math.min(requiredStep, quorum.findLastPossiblyFinalStep());
      if (statuses.isEmpty()
          ? channels.stream().noneMatch(QueryChannel::isPending)
          : findMaxFinalStep(statuses) >= requiredStep) {
        break;
      }
    }
    abortQueries();
    long finalStep = findMaxFinalStep(statuses);
    if (!statuses.isEmpty() && finalStep >= requiredStep) {
      return statuses;
    }
    List<QueryChannel> failed = new ArrayList<>();
    for (QueryChannel channel : channels) {
      ReplicaStatus status = statuses.get(channel.getReplicaIndex());
      if (status == null || status.flushedStep() > finalStep) {
        failed.add(channel);
        if (channel.hasResult()) {
          channel.rejectResult(
              status == null
                  ? describeUncounted(quorum.findStatus(channel.getReplicaIndex()))
                  : "the replica holds later steps that may be final");
        }
      }
    }
    throw createException(
        statuses.isEmpty()
            ? "no replica is available"
            : "no quorum confirms that step " + finalStep + " is the last final one",
        failed);
  }

  private static String describeUncounted(@Nullable ReplicaStatus status) {
    if (status == null) {
      return REPLACED_FAILURE;
    }
    return status.state() == ReplicaState.SYNCED
        ? "a restore or a forced election separates the replica from the others"
        : FeedError.NOT_SYNCED.getDescription();
  }

  /** A replica whose query is pending keeps its earlier status. */
  private void updateReplies(ReplicaQuorum quorum) {
    for (QueryChannel channel : channels) {
      if (channel.hasResult()) {
        quorum.putReply(channel.getReplicaIndex(), StatusReply.decode(channel.getResult()));
      } else if (!channel.isPending()) {
        quorum.removeReply(channel.getReplicaIndex());
      }
    }
  }

  private static long findMaxFinalStep(Map<Integer, ReplicaStatus> statuses) {
    return statuses.values().stream().mapToLong(ReplicaStatus::finalStep).max().orElse(0);
  }

  private static StatusResult createResult(QueryChannel channel, ReplicaQuorum quorum) {
    int index = channel.getReplicaIndex();
    if (quorum.isReplaced(index)) {
      channel.rejectResult(REPLACED_FAILURE);
    }
    ReplicaStatus status = quorum.findStatus(index);
    return new StatusResult(index, status, status == null ? joinFailures(List.of(channel)) : "");
  }

  private ReplicaQuorum startStatusQueries() {
    startQueries(STATUS_REQUEST);
    return new ReplicaQuorum(network.getMemberState().replicaIds());
  }

  private void startQueries(FeedRequest request) {
    // Discards the connections that closed since the last query.
    network.poll(handler, 0);
    channels.forEach(channel -> channel.startQuery(request));
  }

  private void pollUntil(BooleanSupplier condition, long waitNanos) {
    long deadlineNanos = clock.nanoTime() + waitNanos;
    while (!condition.getAsBoolean() && clock.nanoTime() - deadlineNanos < 0) {
      network.poll(handler, RETRY_NANOS);
    }
  }

  private void abortQueries() {
    channels.stream()
        .filter(QueryChannel::isPending)
        .forEach(channel -> channel.abort("no response within the timeout"));
  }

  private static FeedException createException(String summary, List<QueryChannel> failed) {
    return new FeedException(
        summary + ": " + joinFailures(failed),
        failed.stream().noneMatch(QueryChannel::hasPermanentError));
  }

  private static String joinFailures(List<QueryChannel> failed) {
    Map<String, String> namesByFailure =
        failed.stream()
            .collect(
                groupingBy(
                    QueryChannel::getFailure,
                    LinkedHashMap::new,
                    mapping(QueryChannel::getName, joining(", "))));
    return namesByFailure.entrySet().stream()
        .map(entry -> entry.getValue() + ": " + entry.getKey())
        .collect(joining("; "));
  }

  private final class ConnectionHandler implements Network.Handler {
    @Override
    public void onConnected(Connection source) {
      dispatchEvent(source, channel -> channel.sendRequest(source));
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
      dispatchEvent(source, channel -> channel.receiveMessage(buffer, offset, length));
    }

    @Override
    public void onClosed(Connection source, boolean isRefused) {
      dispatchEvent(source, channel -> channel.abort(source.getCloseReason()));
    }

    private void dispatchEvent(Connection source, Consumer<QueryChannel> action) {
      channels.stream().filter(channel -> channel.ownsConnection(source)).forEach(action);
    }
  }
}
