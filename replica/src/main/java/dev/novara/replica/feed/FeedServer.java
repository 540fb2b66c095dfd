package dev.novara.replica.feed;

import static dev.novara.replica.feed.RequestRefusedException.refuseUnless;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.replica.storage.log.BlockLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.status.AtomicCounter;

/**
 * The network thread of the feed port. It only copies records and results to connections: it never
 * touches a book or a stored block, and gives each connection a bounded part of a duty cycle.
 */
final class FeedServer implements Agent, Network.Handler, AutoCloseable {
  private static final long ACTIVE_WAIT_NANOS = 1_000_000;
  private static final long IDLE_WAIT_NANOS = 20_000_000;

  /**
   * The messages of a pass take about 10 µs for each subscriber. With many subscribers, each
   * therefore gets fewer and larger ones, and the applier keeps its share of the CPUs.
   */
  private static final long PASS_NANOS_PER_SUBSCRIPTION = 100_000;

  private static final int MAX_UNPACED_SUBSCRIPTIONS = 10;
  private static final long MAX_PASS_INTERVAL_NANOS = 10_000_000;

  private final FeedSettings settings;
  private final VenueSettings venue;
  private final Network network;
  private final NanoClock clock;
  private final BlockLog log;
  private final VoterView voter;
  private final QueryService queries;
  private final KeyChecker keyChecker;
  private final ReplayScheduler scheduler;
  private final AtomicCounter connectionCount;
  private final UnsafeBuffer messageBuffer;
  private final Map<Connection, FeedSession> sessionsByConnection = new HashMap<>();
  private final List<FeedSession> sessions = new ArrayList<>();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final IntSupplier finalEpochCount = this::countFinalEpochs;
  private final Map<FeedRecordRing, RecordDispatcher> dispatchers = new HashMap<>();
  private final Function<FeedRecordRing, RecordDispatcher> dispatcherLookup = this::getDispatcher;
  private volatile boolean hasSubscription;
  private long passNanos;

  FeedServer(
      FeedSettings settings,
      VenueSettings venue,
      Network network,
      NanoClock clock,
      BlockLog log,
      VoterView voter,
      QueryService queries,
      KeyChecker keyChecker,
      ReplayScheduler scheduler,
      AtomicCounter connectionCount) {
    this.settings = settings;
    this.venue = venue;
    this.network = network;
    this.clock = clock;
    this.log = log;
    this.voter = voter;
    this.queries = queries;
    this.keyChecker = keyChecker;
    this.scheduler = scheduler;
    this.connectionCount = connectionCount;
    passNanos = clock.nanoTime();
    long ringBytes = (long) settings.liveRingCapacity() * FeedRecord.BYTES;
    messageBuffer =
        new UnsafeBuffer(new byte[(int) Math.min(FeedMessages.MAX_MESSAGE_BYTES, ringBytes / 4)]);
  }

  /** Ends the wait for input if there is a subscriber. Any thread may call it. */
  void signalNewRecords() {
    if (hasSubscription) {
      network.wakeUp();
    }
  }

  /** Waits inside the network when there is no work, so it needs no idle strategy. */
  @Override
  public int doWork() {
    long nowNanos = clock.nanoTime();
    keyChecker.updateRevocations();
    boolean isServing = queries.isServing();
    boolean hasQuery = false;
    int workCount = 0;
    subscriptions.clear();
    for (int index = 0; index < sessions.size(); index++) {
      FeedSession session = sessions.get(index);
      if (!isServing) {
        session.failRequests(FeedError.NOT_SYNCED);
      }
      FeedError keyError = keyChecker.checkKey(session.client, session.keyStep);
      if (keyError == FeedError.KEY_REVOKED || keyError == FeedError.KEYS_UNCONFIRMED) {
        session.abortRequests(keyError);
      }
      workCount += session.sendQueryOutcome();
      hasQuery |= session.hasQuery();
      collectSubscription(session);
    }
    if (hasQuery) {
      queries.signalAgents();
    }
    scheduler.assignRings(subscriptions, nowNanos);
    dispatchRecords();
    hasSubscription = !subscriptions.isEmpty();
    if (hasSubscription) {
      workCount += serveSubscriptions(nowNanos);
    }
    long waitNanos = hasQuery || !subscriptions.isEmpty() ? ACTIVE_WAIT_NANOS : IDLE_WAIT_NANOS;
    return workCount + network.poll(this, workCount > 0 ? 0 : waitNanos);
  }

  @Override
  public String roleName() {
    return "feed-server";
  }

  @Override
  public void onConnected(Connection connection) {

    var session =
        new FeedSession(
            connection.getPeer(),
            connection.getPeerKeyStep(),
            new MessageSender(connection, messageBuffer),
            new FirmAccess(venue, connection.getPeer()));
    sessionsByConnection.put(connection, session);
    sessions.add(session);
    connectionCount.setRelease(sessions.size());
  }

  @Override
  public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
    FeedSession session = sessionsByConnection.get(connection);
    if (session == null) {
      return;
    }
    try {
      startRequest(session, FeedRequest.decode(buffer, offset, length));
    } catch (RequestRefusedException exception) {
      session.sender.sendError(exception.getError(), FeedMessages.getRequestId(buffer, offset));
    } catch (UnsupportedVersionException exception) {
      session.sender.sendError(FeedError.UNSUPPORTED_VERSION, 0);
      connection.close();
    } catch (MalformedDataException exception) {
      connection.close();
    }
  }

  @Override
  public void onClosed(Connection connection, boolean isRefused) {
    FeedSession session = sessionsByConnection.remove(connection);
    if (session != null) {
      // The error reaches nobody, but cancels a queued query.
      session.failRequests(FeedError.OVERLOADED);
      sessions.remove(session);
      connectionCount.setRelease(sessions.size());
    }
  }

  @Override
  public void close() {
    dispatchers.values().forEach(RecordDispatcher::close);
  }

  private RecordDispatcher getDispatcher(FeedRecordRing ring) {
    return dispatchers.computeIfAbsent(ring, RecordDispatcher::new);
  }

  private void dispatchRecords() {
    for (int index = 0; index < subscriptions.size(); index++) {
      subscriptions.get(index).requestDispatch(dispatcherLookup);
    }
    dispatchers.forEach((_, dispatcher) -> dispatcher.dispatchRecords());
  }

  private void startRequest(FeedSession session, FeedRequest request) {
    refuseUnless(session.access.permitsRequest(request.type()), FeedError.FORBIDDEN);
    if (request.type() == FeedRequest.SELECT_LANES) {
      session.selectedLaneMask = request.argument();
      return;
    }
    FeedError keyError = keyChecker.checkKey(session.client, session.keyStep);
    if (keyError != null) {
      throw new RequestRefusedException(keyError);
    }
    if (request.type() == FeedRequest.SUBSCRIBE) {
      refuseUnless(
          session.subscription == null || session.subscription.getSearch() == null,
          FeedError.OVERLOADED);
      session.subscription = null;
      session.subscription = createSubscription(session, request);
      return;
    }
    refuseUnless(!session.hasQuery(), FeedError.OVERLOADED);
    if (request.type() == FeedRequest.KEY_STEP) {
      refuseUnless(session.access.administersLanes(), FeedError.FORBIDDEN);
      refuseUnless(queries.isServing(), FeedError.NOT_SYNCED);
      session.setQuery(request, keyChecker.answerKeyStepRequest(request));
      return;
    }
    if (request.type() == FeedRequest.FILL_VOTE) {
      refuseUnless(session.subscription == null, FeedError.OVERLOADED);
      FillSearch search = queries.startFillSearch(request, session.access);
      session.subscription = createSubscription(session, search.createSubscriptionRequest());
      session.subscription.redirectTo(search);
      session.setQuery(request, search.getQuery());
      return;
    }
    // Only this result can be large, so one per principal bounds the memory of unread results.
    refuseUnless(
        request.type() != FeedRequest.ORDERS
            || sessions.stream()
                .noneMatch(other -> other.hasOrdersQuery() && other.client.equals(session.client)),
        FeedError.OVERLOADED);
    session.setQuery(request, queries.startQuery(request, session.access));
  }

  private Subscription createSubscription(FeedSession session, FeedRequest request) {
    var subscription =
        new Subscription(
            session.sender,
            session.access.selectLanes(session.selectedLaneMask),
            request,
            settings.heartbeatIntervalNanos(),
            clock.nanoTime());
    if (session.client.role().isParticipant()) {
      subscription.requireCurrentKey(
          () -> keyChecker.checkKey(session.client, session.keyStep) == null,
          keyChecker::getCheckedStep);
    }
    return subscription;
  }

  private void collectSubscription(FeedSession session) {
    Subscription subscription = session.subscription;
    if (subscription == null) {
      return;
    }
    if (voter.isLagging()) {
      // Heartbeats would keep the subscriber here, although a quorum has later steps.
      subscription.fail(FeedError.NOT_SYNCED);
    }
    FeedError error = subscription.getError();
    FillSearch search = subscription.getSearch();
    if (search != null && (search.isEnded() || error != null)) {
      session.subscription = null;
      if (error != null && !search.isEnded()) {
        search.getQuery().fail(error);
      }
    } else if (error == null) {
      subscriptions.add(subscription);
    } else {
      session.sender.sendError(error, subscription.getRequestId());
      session.subscription = null;
    }
  }

  /** The rings keep their records after damage has cut the log, whose epochs are then unknown. */
  private int countFinalEpochs() {
    long finalBlockIndex = log.getFinalBlockIndex();
    int epochCount = log.getEpochHistory().getPrefix(finalBlockIndex).entries().size();
    boolean isCut = voter.getFinalStep() > log.getFlushedPosition().lastStep();
    return isCut || !queries.isServing() ? Integer.MAX_VALUE : epochCount;
  }

  private int serveSubscriptions(long nowNanos) {
    boolean hasSequencer =
        nowNanos - voter.getHeartbeatExpiryNanos() <= 0
            && voter.hasRecentHeartbeat()
            && !voter.isLagging();
    // In this order, the history holds the epoch of every step up to the final step.
    long finalStep = voter.getFinalStep();
    long finalBlockIndex = log.getFinalBlockIndex();
    EpochHistory storedHistory = log.getEpochHistory();
    EpochHistory history = storedHistory.getPrefix(finalBlockIndex);
    // The voter learns only later that damage has cut the log, so its step can be of a later epoch.
    finalStep = Math.min(finalStep, log.getFlushedPosition().lastStep());
    if (history.entries().size() < storedHistory.entries().size()) {
      finalStep =
          Math.min(
              finalStep, storedHistory.entries().get(history.entries().size()).firstStep() - 1);
    }
    boolean isConsistent = queries.isServing() && !history.entries().isEmpty();
    if (isConsistent) {
      finalStep = Math.max(finalStep, history.entries().getLast().firstStep() - 1);
    }
    int pacedCount = subscriptions.size() - MAX_UNPACED_SUBSCRIPTIONS;
    boolean isPassDue =
        nowNanos - passNanos
            >= Math.min(MAX_PASS_INTERVAL_NANOS, PASS_NANOS_PER_SUBSCRIPTION * pacedCount);
    passNanos = isPassDue ? nowNanos : passNanos;
    int workCount = 0;
    for (int index = 0; index < subscriptions.size(); index++) {
      Subscription subscription = subscriptions.get(index);
      if (!isPassDue && !subscription.hasBacklog()) {
        continue;
      }
      if (isConsistent) {
        workCount += subscription.sendFinality(finalStep, history, hasSequencer, nowNanos);
      }
      workCount += subscription.sendRecords(nowNanos, finalEpochCount);
    }
    return workCount;
  }
}
