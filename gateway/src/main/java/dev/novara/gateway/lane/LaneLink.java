package dev.novara.gateway.lane;

import dev.novara.client.ConnectionState;
import dev.novara.client.EventKind;
import dev.novara.client.HistoryVerifier;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.OfferResult;
import dev.novara.client.OrderEvent;
import dev.novara.client.OrderRequest;
import dev.novara.client.ReplicaFeed;
import dev.novara.client.Response;
import dev.novara.client.ResponseStatus;
import dev.novara.client.ResumePoint;
import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.gateway.Firm;
import dev.novara.gateway.SessionAgent;
import dev.novara.gateway.lane.LeaderLocation.RemotePosition;
import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.DisconnectState.Change;
import dev.novara.gateway.orders.DisconnectState.Mode;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.orders.FinalStep.Event;
import dev.novara.gateway.orders.LaneRequest;
import dev.novara.gateway.orders.ProvisionalNotices.ResultName;
import dev.novara.gateway.orders.Rejection;
import dev.novara.gateway.orders.UnappliedIds;
import dev.novara.gateway.store.LogMarker;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's client of one lane and of its feed, which the lane thread alone uses. It passes on
 * whole final steps, together with the point from which the next client must resume.
 */
public final class LaneLink implements LaneListener, AutoCloseable {
  /**
   * How long the gateway may be stopped before the venue cancels on disconnect. The log names no
   * sender, so the nanosecond distinguishes the gateway's registrations from other programs'.
   */
  static final Duration DISCONNECT_TIMEOUT = Duration.ofSeconds(3).plusNanos(1);

  private static final System.Logger LOGGER = System.getLogger(LaneLink.class.getName());
  private static final long OPEN_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long IDLE_PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A poll is a system call, so a feed from which no step is awaited is read only this often. */
  private static final long IDLE_FEED_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** How long a start waits for a sequencer on this host to tell the venue's final step. */
  private static final long LOCAL_SEQUENCER_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long KEY_LOAD_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final long PROBE_CLIENT_ORDER_ID = 0;
  private static final int OPEN_CAPACITY = 1 << 13;
  private static final int BUSY_TIMEOUT_FINALITY_BOUNDS = 10;

  private final ClusterConfig config;
  private final ClusterConfig.Gateway gateway;
  private final int lane;

  /** They are resolved before the lane thread starts, which a slow name service must not block. */
  private final List<InetSocketAddress> feedAddresses;

  private final SessionAgent sessions;
  private final RequestScheduler scheduler;
  private final LogMarker marker;
  private final LeaderLocation leaders;
  private final RemotePositionPoller remotePositions;

  private final OrderRequest orderRequest = new OrderRequest();
  private final Map<Integer, Firm.Options> optionsByFirm = new HashMap<>();
  private final Map<Integer, Change> unconfirmedChangesByFirm = new HashMap<>();
  private final Map<Integer, DeferredRegistration> deferralsByFirm = new HashMap<>();

  /** The firms for which the client requests {@link #DISCONNECT_TIMEOUT}. */
  private final Set<Integer> enabledFirms = new HashSet<>();

  /** The firms with a deferral for which the client only publishes heartbeats. */
  private final Set<Integer> retainedFirms = new HashSet<>();

  /** The requests that may have been applied, and whose outcome has not been passed on. */
  private final Map<RequestName, LaneRequest> openRequests = new LinkedHashMap<>();

  /** The firms whose session has been asked for a confirmation since the last stall. */
  private final Set<Integer> checkedFirms = new HashSet<>();

  private long stallCount;
  private final NanoClock stallClock;
  private final RegistrationTracker registrations;
  private final FeedFence fence;
  private final UnappliedIds unappliedIds = new UnappliedIds();

  /** Final rejections that await the feed's earlier steps. */
  private final Queue<AnonymousRejection> anonymousRejections = new ArrayDeque<>();

  private final HistoryVerifier history;
  private final FinalStepReader finalSteps;
  private final FeedStallDetector feedStalls = new FeedStallDetector();
  private @Nullable Credentials credentials;
  private long revokedKeyStep = -1;
  private long nextKeyLoadNanos = System.nanoTime();
  private FeedFilter feedFilter = FeedFilter.OWN_LANE;
  private @Nullable LaneClient client;
  private @Nullable FeedClient feed;

  /** The first step that was not passed on, or 0 until the lane has a position. */
  private long nextStep;

  private long nextFinalStepQueryNanos;
  private long nextOpenNanos = System.nanoTime();
  private long nextProgressNanos = System.nanoTime();
  private long nextFeedPollNanos = System.nanoTime();
  private long nextProbeNanos = System.nanoTime();
  private long nextRegistrationQueryNanos = System.nanoTime();
  private long postedEndStep;
  private long lastAwaitedStep;
  private long lastResponseStep;
  private String lastOpenFailure = "";

  /** The venue's final step when this link first knew it; -1 until then. */
  private long catchUpStep = -1;

  /** The last step of the {@link LaneHistory}, or 0. This host may not know it yet. */
  private long minCatchUpStep;

  private @Nullable CompletableFuture<Long> finalStepQuery;
  private @Nullable CompletableFuture<Boolean> registrationQuery;

  /** Every result of an earlier client is at or before this step, or revoked; -1 if unknown. */
  private long recoveryEndStep = -1;

  private boolean mayHaveOpenNotices;

  /** A firm of the lane that exists in the venue, or -1 until one has had a result. */
  private int markerFirm;

  private boolean isClaimed;
  private boolean hasHadLogon;
  private boolean lacksFeed;
  private boolean isCaughtUp;

  /**
   * Whether the client is polled. Its recovery probes until this host leads, so the idle lanes of a
   * restarted gateway would count as senders, and take the lead from a host that trades.
   */
  private boolean needsSequencer;

  /** The {@link #nextStep} at which the client was opened. */
  private long clientResumeStep;

  private boolean hasPolledClient;

  /** Unlike {@link #isCaughtUp}, it needs an active sequencer on this host. */
  private boolean isRecovered;

  private record RequestName(int firm, long id) {}

  /** The log holds it without its firm, so the feed never supplies it. */
  private record AnonymousRejection(LaneRequest request, ResultName name, Rejection rejection) {}

  /** {@code reportedStep} is the last one of which any firm has had a report, or 0. */
  public LaneLink(
      ClusterConfig config,
      ClusterConfig.Gateway gateway,
      int lane,
      @Nullable ResumePoint resumePoint,
      long reportedStep,
      long markerMillis,
      SessionAgent sessions) {
    this(
        config,
        gateway,
        lane,
        resumePoint,
        reportedStep,
        markerMillis,
        sessions,
        SystemNanoClock.INSTANCE);
  }

  /** {@code stallClock} measures the gaps between polls, and the waits that follow them. */
  public LaneLink(
      ClusterConfig config,
      ClusterConfig.Gateway gateway,
      int lane,
      @Nullable ResumePoint resumePoint,
      long reportedStep,
      long markerMillis,
      SessionAgent sessions,
      NanoClock stallClock) {
    this.stallClock = stallClock;
    this.config = config;
    this.gateway = gateway;
    this.lane = lane;
    markerFirm = lane < config.venue().firmCount() ? lane : -1;
    feedAddresses = config.getFeedAddresses();

    this.sessions = sessions;
    isClaimed = resumePoint != null;
    leaders = new LeaderLocation(config, gateway);
    remotePositions =
        new RemotePositionPoller(
            () -> leaders.queryRemotePosition(lane),
            Thread.ofPlatform().daemon()::start,
            System.nanoTime());
    registrations = new RegistrationTracker(leaders::isLocalEpoch, stallClock.nanoTime());
    fence = new FeedFence(leaders::isLocalEpoch, System.nanoTime());
    needsSequencer = leaders.areAllSequencersLocal();
    marker = new LogMarker(gateway.directory().resolve("store"), markerMillis);
    nextStep = resumePoint == null ? 0 : resumePoint.getStep();
    history =
        new HistoryVerifier(
            resumePoint == null ? ResumePoint.ofStep(1) : resumePoint,
            Math.max(reportedStep, nextStep - 1));
    finalSteps = new FinalStepReader(marker, history, () -> sessions.postClose(lane));
    scheduler =
        new RequestScheduler(
            (long) BUSY_TIMEOUT_FINALITY_BOUNDS * config.finalityBoundNanos(),
            this::offerRequest,
            this::failRequest);
  }

  /** Makes the gateway hold the lane from this Logon on. Until then, other programs can use it. */
  public void claimLane(long finalStep) {
    minCatchUpStep = finalStep;
    hasHadLogon = true;
    isClaimed = true;
  }

  /**
   * Makes the link report each close, and recover for the day flags. Call it before the first poll.
   */
  public void watchCloses() {
    feedFilter = FeedFilter.OWN_LANE_AND_VENUE;
    needsSequencer = true;
  }

  /** Adds a request that this or an earlier process may have offered. */
  public void addOpenRequest(LaneRequest request) {
    openRequests.put(new RequestName(request.firm(), request.id()), request);
  }

  public void submitRequest(LaneRequest request, long creationNanos) {
    if (request.command().kind() != Command.Kind.DISCONNECT_CANCEL) {
      needsSequencer = true;
    } else if (mayRegistrationEndEarly(request.firm())) {
      // Once the registration is released, neither the client nor the venue blocks them.
      scheduler.expireOrders(request.firm(), System.nanoTime());
    }
    scheduler.addRequest(request, creationNanos, System.nanoTime());
  }

  /** Records that an earlier process has left a notice open. */
  public void markOpenNotices() {
    mayHaveOpenNotices = true;
  }

  /** Records that an earlier process may have left {@code firm} registered. */
  public void markRegistration(int firm) {
    registrations.addRegistration(firm);
  }

  public void markUpgradedRegistration(int firm) {
    registrations.markUpgradedRegistration(firm);
  }

  /** Records that no earlier process has asked to end the last registration of {@code firm}. */
  public void markNoEndRequest(int firm) {
    registrations.markNoEndRequest(firm);
  }

  public void restoreRegistrationStatus(
      int firm, long reportedStep, RegistrationTracker.Status status) {
    registrations.restoreStatus(firm, reportedStep, status);
  }

  public void scheduleMarker(long timeMillis) {
    marker.scheduleMarker(timeMillis);
  }

  public void setOptions(int firm, Firm.Options options) {
    Firm.Options oldOptions = optionsByFirm.put(firm, options);
    needsSequencer |= options.registration().mode() == Mode.REGISTERED;
    if (oldOptions == null || !oldOptions.registration().equals(options.registration())) {
      if (isRegistered(firm)) {
        registrations.clearUnverifiedRenewal(firm);
      }
      if (client != null) {
        deferRegistration(client, firm, registrations.getLastPollNanos());
      }
    }
  }

  /**
   * Records that {@code firm} has answered a TestRequest that followed stall {@code stallNumber}.
   */
  public void confirmSession(int firm, long stallNumber) {
    if (stallNumber == stallCount) {
      registrations.clearUnverifiedRenewal(firm);
    }
  }

  /** Does one duty cycle, and returns a work count. */
  public int poll() {
    int workCount = 0;
    checkStall();
    try {
      Credentials key = isClaimed ? loadCredentials() : null;
      if (key != null) {
        workCount = pollClient(key);
        if (client != null || nextStep != 0) {
          workCount += pollFeed(key);
        }
      }
    } catch (FeedException exception) {
      if (!exception.isKeyRevoked()) {
        throw exception;
      }
      handleRevokedKey();
    } catch (HistoryDivergedException exception) {
      throw new NovaraException(
          "the venue has lost the steps after %d, which %s includes: move that directory away, and start the gateway again"
              .formatted(exception.getLastCommonStep(), gateway.directory().resolve("store")),
          exception);
    }
    updateFeedState();
    applyDeferredRegistrations();
    if (isCaughtUp) {
      registrations.dropCancels(this::isRegisteredAgain, this::tryDropDisconnectCancel);
    }
    workCount += scheduler.offerRequests(System.nanoTime());
    // An ended session's cancel that was not dropped blocks the firm's next session.
    needsSequencer |= hasHadLogon && isCaughtUp && scheduler.hasRequests();
    return workCount;
  }

  @Override
  public void onResponse(Response response) {
    if (response.getClientOrderId() == PROBE_CLIENT_ORDER_ID) {
      return;
    }
    if (response.getClientOrderId() == LogMarker.CLIENT_ORDER_ID) {
      if (response.isBusy() || ResultCode.isLoggedWithoutFirm(response.getResultCode())) {
        marker.handleFailure();
      }
      return;
    }
    var name = new RequestName(response.getFirm(), response.getClientOrderId());
    LaneRequest request = openRequests.get(name);
    scheduler.handleResponse(response.getFirm(), response.isBusy(), System.nanoTime());
    if (!response.isBusy()) {
      lastResponseStep = response.getStep();
    }
    if (request != null && response.getStatus() == ResponseStatus.REJECTED) {
      unappliedIds.addRequest(request);
    }
    if (isRecovered && request != null) {
      if (response.isBusy()) {
        openRequests.remove(name);
      } else if (needsNotice(request.firm(), response.getStep())) {
        var resultName = new ResultName(response.getEpoch(), response.getStep());
        boolean isRejected = response.getStatus() == ResponseStatus.REJECTED;
        postNotice(request.firm(), firm -> firm.announceResponse(resultName, request, isRejected));
      }
    }
  }

  /** Other results come from the feed, which alone has a step's time. */
  @Override
  public void onFinal(Response response) {
    if (ResultCode.isLoggedWithoutFirm(response.getResultCode())) {
      LaneRequest request =
          openRequests.remove(new RequestName(response.getFirm(), response.getClientOrderId()));
      if (request != null) {
        anonymousRejections.add(
            new AnonymousRejection(
                request,
                new ResultName(response.getEpoch(), response.getStep()),
                Rejection.fromReason(response.getRejectReason())));
      }
    }
  }

  @Override
  public void onEvent(OrderEvent orderEvent) {
    lastAwaitedStep = Math.max(lastAwaitedStep, orderEvent.getStep());
    if (orderEvent.getKind() != EventKind.COMPLETE
        && needsNotice(orderEvent.getFirm(), orderEvent.getStep())) {
      var name = new ResultName(orderEvent.getEpoch(), orderEvent.getStep());
      Event event = Event.copyOf(orderEvent);
      postNotice(orderEvent.getFirm(), firm -> firm.announceEvent(name, event));
    }
  }

  @Override
  public void onRevoked(Response response) {
    if (response.getClientOrderId() == LogMarker.CLIENT_ORDER_ID) {
      marker.handleFailure();
      return;
    }
    revokeNotices(response.getFirm(), new ResultName(response.getEpoch(), response.getStep()));
    LaneRequest request =
        openRequests.remove(new RequestName(response.getFirm(), response.getClientOrderId()));
    if (request != null) {
      scheduler.handleRevocation(request, System.nanoTime());
    }
  }

  @Override
  public void onEventRevoked(OrderEvent event) {
    revokeNotices(event.getFirm(), new ResultName(event.getEpoch(), event.getStep()));
  }

  /** With a feed, this happens only to a lane's first client, which reports from then on. */
  @Override
  public void onEventGap(long firstStep, long lastStep) {}

  @Override
  public void close() {
    CloseHelper.closeAll(client, feed);
  }

  /** Returns null while the lane's key file is unusable or revoked. */
  private @Nullable Credentials loadCredentials() {
    if (credentials == null && System.nanoTime() - nextKeyLoadNanos >= 0) {
      nextKeyLoadNanos = System.nanoTime() + KEY_LOAD_INTERVAL_NANOS;
      try {
        Credentials key =
            KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.ofLane(lane));
        if (key.getKeyStep() == revokedKeyStep) {
          logFailure("its key is revoked: run `novara key replace --lane " + lane + "`");
        } else {
          credentials = key;
          lastOpenFailure = "";
        }
      } catch (NovaraException exception) {
        logFailure(String.valueOf(exception.getMessage()));
      }
    }
    return credentials;
  }

  private void updateFeedState() {
    String failure =
        feed != null && feed.getFailureCount() >= feedAddresses.size()
            ? feed.getLastFailure()
            : null;
    boolean isFailing = failure != null || (isClaimed && credentials == null);
    if (isFailing != lacksFeed) {
      lacksFeed = isFailing;
      sessions.postFeedChange(isFailing);
      if (failure != null) {
        LOGGER.log(Level.WARNING, "no replica serves the feed of lane " + lane + ": " + failure);
      }
    }
  }

  /** The lane starts again from {@link #nextStep} once it has another key. */
  private void handleRevokedKey() {
    revokedKeyStep = Objects.requireNonNull(credentials).getKeyStep();
    credentials = null;
    closeClient();
    CloseHelper.close(feed);
    feed = null;
    finalSteps.removeSteps(Long.MAX_VALUE);
    isCaughtUp = false;
    catchUpStep = -1;
    finalStepQuery = null;
    registrationQuery = null;
    sessions.postKeyRevocation(lane);
  }

  private int pollClient(Credentials key) {
    if (client == null) {
      openClient(key);
      return 0;
    }
    if (client.getConnectionState() == ConnectionState.DIRECTORY_REPLACED) {
      closeClient();
      return 0;
    }
    int epoch = finalSteps.getLastEpoch();
    needsSequencer |= epoch != 0 && leaders.isLocalEpoch(epoch);
    if (!needsSequencer) {
      client.publishHeartbeat();
      return 0;
    }
    if (!hasPolledClient && clientResumeStep != nextStep) {
      // It would replay the steps that were passed on since it was opened, which may be pruned.
      closeClient();
      nextOpenNanos = System.nanoTime();
      openClient(key);
      return client == null ? 0 : pollClient(key);
    }
    hasPolledClient = true;
    int workCount = client.poll();
    checkStall();
    updateFence(client);
    confirmRegistrations(client);
    // While another host leads, a marker would only count towards a move of the lead.
    if (isRecovered
        && marker.isDue(System.nanoTime())
        && markerFirm >= 0
        && leaders.isLocalEpoch(epoch)) {
      marker.offerMarker(client::offer, markerFirm, System.nanoTime());
    }
    return workCount;
  }

  private void updateFence(LaneClient client) {
    fence.recordPosition(client.getCurrentEpoch(), client.getFinalStep(), System.nanoTime());
  }

  /** Withdraws the client's requests after a stall, before its next heartbeat can repeat them. */
  private void checkStall() {
    long heartbeatNanos = registrations.getLastPollNanos();
    if (registrations.recordPoll(stallClock.nanoTime()) && client != null) {
      stallCount++;
      checkedFirms.clear();
      for (int firm : optionsByFirm.keySet()) {
        if (isNamed(client, firm)) {
          // A waiting Logon is confirmed only after the stall, so its registration is no renewal.
          if (!unconfirmedChangesByFirm.containsKey(firm)) {
            registrations.markUnverifiedRenewal(firm);
          }
          deferRegistration(client, firm, heartbeatNanos);
        }
      }
    }
  }

  /** The precondition of each change of a registration, and of a session's cancel. */
  private boolean isFeedCurrent() {
    return isCaughtUp && isPassedOn(fence.getRequiredStep());
  }

  private void closeClient() {
    CloseHelper.close(client);
    client = null;
    deferralsByFirm.clear();
    isRecovered = false;
    recoveryEndStep = -1;
    remotePositions.discardResults();
    scheduler.dropOfferedRequests();
  }

  /**
   * The client renews the registration of a running session, but only while this host leads. After
   * a stall, the renewal is pending only from the client's next poll on.
   */
  private boolean isRegisteredAgain(int firm) {
    return isRegistered(firm)
        && enabledFirms.contains(firm)
        && isFeedCurrent()
        && leaders.isLocalEpoch(finalSteps.getLastEpoch())
        && client != null
        && !client.isCancelOnDisconnectPending(firm)
        && !registrations.hasRecentStall(stallClock.nanoTime());
  }

  /** Returns whether it has ended, or could end before the last orders of an ended session do. */
  private boolean mayRegistrationEndEarly(int firm) {
    return client == null
        || deferralsByFirm.containsKey(firm)
        || client.isCancelOnDisconnectPending(firm)
        || registrations.isCancelObsolete(firm)
        || registrations.hasRecentStall(stallClock.nanoTime());
  }

  /** A second cancel of the session could only remove orders that other programs entered since. */
  private boolean tryDropDisconnectCancel(int firm) {
    boolean hasOpenOrderRequest =
        openRequests.values().stream()
            .anyMatch(request -> request.firm() == firm && !request.isCancel());
    LaneRequest cancel = hasOpenOrderRequest ? null : scheduler.removeDisconnectCancel(firm);
    if (cancel != null) {
      sessions.postResult(
          firm,
          state -> {
            state.pendingRequests.removeRequest(cancel);
            return true;
          });
    }
    return cancel != null;
  }

  private void failRequest(LaneRequest request) {
    unappliedIds.addRequest(request);
    sessions.postFailure(request);
  }

  private void postRejection(AnonymousRejection result) {
    sessions.postResult(
        result.request.firm(), firm -> !firm.notices.closeNextNotice(result.name, true));
    sessions.postResult(
        result.request.firm(),
        firm -> {
          firm.results.failRequest(result.request, result.rejection);
          return true;
        });
  }

  private boolean offerRequest(LaneRequest request) {
    if (!isRecovered || client == null) {
      return false;
    }
    if (!request.isCancel() && deferralsByFirm.containsKey(request.firm())) {
      return false;
    }
    if (request.command().kind() == Command.Kind.DISCONNECT_CANCEL) {
      if (!isFeedCurrent() || registrations.isCancelObsolete(request.firm())) {
        return false;
      }
      // A sequencer admits requests before its epoch is known here, and so before the fence moves.
      int epoch = client.getCurrentEpoch();
      if (!fence.coversLocalEpoch(epoch)) {
        if (epoch != 0) {
          offerProbe(client, request.firm());
        }
        return false;
      }
    }
    long targetId = request.selectTargetId(id -> unappliedIds.containsId(request.firm(), id));
    boolean isEnqueued =
        client.offer(request.copyTo(orderRequest, targetId)) == OfferResult.ENQUEUED;
    if (isEnqueued) {
      addOpenRequest(request);
    }
    return isEnqueued;
  }

  /** Offers a cancel that the venue rejects, so that the lane counts towards the lead's return. */
  private void offerProbe(LaneClient client, int firm) {
    if (System.nanoTime() - nextProbeNanos >= 0 && client.getUnansweredCount() == 0) {
      nextProbeNanos = System.nanoTime() + PROBE_INTERVAL_NANOS;
      var unused = client.offer(orderRequest.setCancel(firm, PROBE_CLIENT_ORDER_ID, 0));
    }
  }

  private void openClient(Credentials key) {
    if (System.nanoTime() - nextOpenNanos < 0) {
      return;
    }
    nextOpenNanos = System.nanoTime() + OPEN_INTERVAL_NANOS;
    Path stateFile = gateway.laneDirectory().resolve("lane-" + lane + ".gateway-state");
    var options = new LaneClientOptions().setStateFile(stateFile).setOpenCapacity(OPEN_CAPACITY);
    if (nextStep != 0) {
      options.setResumePoint(history.getResumePoint(nextStep));
    }
    try {
      // The store alone has the gateway's position. An old state file could be of a lost history.
      Files.deleteIfExists(stateFile);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot delete " + stateFile, exception);
    }
    options.setFeed(
        new DeferredFeed(
            ReplicaFeed.wrapClient(listener -> FeedClient.create(key, feedAddresses, listener)),
            this::isAwaitingFinalStep));
    try {
      // With firms in its options, the call would block until the venue has confirmed them.
      LaneClient newClient = LaneClient.open(gateway.laneDirectory(), lane, this, options);
      client = newClient;
      clientResumeStep = nextStep;
      hasPolledClient = false;
      updateFence(newClient);
      enabledFirms.removeIf(firm -> !isRegistered(firm));
      retainedFirms.removeIf(firm -> !isRegistered(firm));
      optionsByFirm
          .keySet()
          .forEach(firm -> deferRegistration(newClient, firm, stallClock.nanoTime()));
    } catch (HistoryDivergedException exception) {
      throw exception;
    } catch (NovaraException exception) {
      logFailure(String.valueOf(exception.getMessage()));
    }
  }

  private void logFailure(String failure) {
    if (!failure.equals(lastOpenFailure)) {
      LOGGER.log(Level.WARNING, "waiting for lane " + lane + ": " + failure);
    }
    lastOpenFailure = failure;
  }

  private int pollFeed(Credentials key) {
    long nowNanos = System.nanoTime();
    if (feed == null) {
      feed = FeedClient.create(key, feedAddresses, finalSteps);
      feed.subscribe(
          Math.max(1, nextStep),
          nextStep == 0 ? FeedFilter.FINALITY_ONLY : feedFilter,
          FeedClient.ANY_INCARNATION);
      nextFinalStepQueryNanos =
          nowNanos + (needsQuorumPosition() ? 0 : LOCAL_SEQUENCER_TIMEOUT_NANOS);
    }
    findEndSteps(nowNanos);
    if (nextStep == 0 && catchUpStep >= 0 && pollRegistrationQuery(nowNanos)) {
      nextStep = minCatchUpStep + 1;
      feed.subscribe(nextStep, feedFilter, FeedClient.ANY_INCARNATION);
    }
    int workCount = 0;
    boolean isAwaited =
        !isFeedCurrent()
            || !isPassedOn(Math.max(recoveryEndStep, Math.max(lastAwaitedStep, lastResponseStep)));
    if ((isAwaited || nowNanos - nextFeedPollNanos >= 0) && !sessions.isBacklogFull(lane)) {
      workCount = feed.poll(0);
      nextFeedPollNanos = nowNanos + (workCount > 0 ? 0 : IDLE_FEED_INTERVAL_NANOS);
    }
    long endStep = Math.min(history.getVerifiedStep(), feed.getCompleteStep()) + 1;
    if (nextStep != 0 && endStep >= nextStep) {
      passOnFinalSteps(endStep, nowNanos);
    }
    boolean isBehind =
        isAwaited
            && isRecovered
            && client != null
            && !isPassedOn(client.getFinalStep())
            && !sessions.isBacklogFull(lane);
    boolean hasBacklog = !isPassedOn(history.getVerifiedStep());
    long progress = nextStep + finalSteps.getEventCount();
    if (feedStalls.isStalled(isBehind, hasBacklog, progress, feed.getRoundTripNanos(), nowNanos)) {
      feed.leaveReplica();
      LOGGER.log(
          Level.INFO,
          "lane " + lane + " changes its replica, which withholds the final step " + nextStep);
    }
    return workCount;
  }

  /** Sets {@link #catchUpStep} and {@link #recoveryEndStep} once they are known. */
  private void findEndSteps(long nowNanos) {
    if (client != null && needsSequencer) {
      ConnectionState state = client.getConnectionState();
      boolean isConnected = state == ConnectionState.CONNECTED;
      if (catchUpStep < 0
          && !needsQuorumPosition()
          && (isConnected || state == ConnectionState.RECOVERING)) {
        catchUpStep = Math.max(minCatchUpStep, client.getFinalStep());
      }
      if (recoveryEndStep < 0 && isConnected) {
        recoveryEndStep = client.getFinalStep();
      }
    }
    if (catchUpStep < 0) {
      pollFinalStepQuery(nowNanos);
    }
  }

  /**
   * A cut-off sequencer's position counts as current for 100 finality bounds, in which another host
   * can lead. A first Logon has had a quorum's answer: {@link #minCatchUpStep}.
   */
  private boolean needsQuorumPosition() {
    return nextStep != 0 && leaders.canAnotherHostLead();
  }

  /** The feed's replica can be cut off, so only a quorum can replace this host's sequencer. */
  private void pollFinalStepQuery(long nowNanos) {
    if (finalStepQuery == null && nowNanos - nextFinalStepQueryNanos >= 0) {
      nextFinalStepQueryNanos = nowNanos + LOCAL_SEQUENCER_TIMEOUT_NANOS;
      finalStepQuery =
          CompletableFuture.supplyAsync(
              () -> leaders.queryFinalStep(lane), Thread.ofPlatform().daemon()::start);
    } else if (finalStepQuery != null && finalStepQuery.isDone()) {
      long finalStep = finalStepQuery.join();
      finalStepQuery = null;
      if (finalStep < 0) {
        logFailure("fewer than three synced replicas answer");
      } else {
        catchUpStep = Math.max(minCatchUpStep, finalStep);
      }
    }
  }

  /** Returns whether the registrations at {@link #catchUpStep} are known. */
  private boolean pollRegistrationQuery(long nowNanos) {
    long step = catchUpStep;
    if (step == minCatchUpStep || (registrationQuery != null && registrationQuery.getNow(false))) {
      return true;
    }
    if ((registrationQuery == null || registrationQuery.isDone())
        && nowNanos - nextRegistrationQueryNanos >= 0) {
      nextRegistrationQueryNanos = nowNanos + LOCAL_SEQUENCER_TIMEOUT_NANOS;
      registrationQuery =
          CompletableFuture.supplyAsync(
              () -> sessions.tryQueryRegistrations(lane, step),
              Thread.ofPlatform().daemon()::start);
    }
    return false;
  }

  /** Passes on the steps before {@code endStep}, which the feed has completed and verified. */
  private void passOnFinalSteps(long endStep, long nowNanos) {
    while (!anonymousRejections.isEmpty() && anonymousRejections.element().name.step() <= endStep) {
      postSteps(anonymousRejections.element().name.step(), false);
      postRejection(anonymousRejections.remove());
    }
    boolean isCatchUpEnd = !isCaughtUp && catchUpStep >= 0 && endStep > catchUpStep;
    boolean isProgressDue = endStep > postedEndStep && nowNanos - nextProgressNanos >= 0;
    postSteps(endStep, isCatchUpEnd || isProgressDue);
    nextStep = endStep;
    if (isCatchUpEnd) {
      isCaughtUp = true;
      sessions.postCatchUp(lane);
    }
    if (isCaughtUp && !isRecovered && recoveryEndStep >= 0 && endStep > recoveryEndStep) {
      isRecovered = true;
      failEarlierResults();
      sessions.postRecovery(lane);
    } else if (!isRecovered
        && (mayHaveOpenNotices || !openRequests.isEmpty())
        && isPastRemotePosition(nowNanos)) {
      failEarlierResults();
    }
  }

  /** Ends the requests and notices of earlier clients that the final steps have not ended. */
  private void failEarlierResults() {
    openRequests.values().forEach(this::failRequest);
    openRequests.clear();
    mayHaveOpenNotices = false;
    sessions.postEarlierResults(lane);
  }

  /** While another host leads, the lane client cannot recover, so the replicas are asked. */
  private boolean isPastRemotePosition(long nowNanos) {
    RemotePosition position = remotePositions.pollPosition(nowNanos);
    return position != null
        && finalSteps.getLastEpoch() >= position.epoch()
        && isPassedOn(Math.max(position.step(), finalSteps.getLastEpochFirstStep() - 1));
  }

  private void postSteps(long endStep, boolean postsEmptyList) {
    List<FinalStep> steps = finalSteps.removeSteps(endStep);
    if (postsEmptyList || !steps.isEmpty()) {
      for (FinalStep step : steps) {
        attachRequest(step);
        registrations.trackStep(step);
        step.registrationStatus = registrations.getStatus(step.firm);
        if (markerFirm < 0 && step.request != null) {
          markerFirm = step.firm;
        }
      }
      sessions.postFinalSteps(lane, steps, history.getResumePoint(endStep));
      postedEndStep = endStep;
      nextProgressNanos = System.nanoTime() + IDLE_PROGRESS_INTERVAL_NANOS;
    }
  }

  private void attachRequest(FinalStep step) {
    if (step.result != null) {
      var name = new RequestName(step.firm, step.result.id());
      LaneRequest request = openRequests.get(name);
      if (request != null && request.matches(step.result)) {
        step.request = openRequests.remove(name);
        if (ResultCode.isRejection(step.result.code())) {
          unappliedIds.addRequest(request);
        }
      }
    }
  }

  /** Returns whether the awaited steps need nothing but the feed, and so not the lane client. */
  private boolean isAwaitingFinalStep() {
    return isRecovered
        && client != null
        && !isPassedOn(lastAwaitedStep)
        && lastAwaitedStep <= client.getFinalStep();
  }

  private boolean isPassedOn(long step) {
    return step < nextStep;
  }

  private boolean needsNotice(int firm, long step) {
    Firm.Options options = optionsByFirm.get(firm);
    return isRecovered
        && options != null
        && options.hasProvisionalResults()
        && !isPassedOn(step)
        && !sessions.isBacklogFull(lane);
  }

  private void postNotice(int number, Consumer<Firm> announcement) {
    mayHaveOpenNotices = true;
    sessions.postResult(
        number,
        firm -> {
          announcement.accept(firm);
          return true;
        });
  }

  private void revokeNotices(int number, ResultName name) {
    sessions.postResult(number, firm -> !firm.notices.closeNextNotice(name, false));
  }

  /** Stops naming {@code firm} until {@link #tryApplyRegistration} has applied its mode. */
  private void deferRegistration(LaneClient client, int firm, long heartbeatNanos) {
    boolean wasNamed = isNamed(client, firm);
    releaseFirm(client, firm);
    unconfirmedChangesByFirm.remove(firm);
    if (getChange(firm).mode() == Mode.RELEASED) {
      deferralsByFirm.remove(firm);
    } else if (wasNamed || !deferralsByFirm.containsKey(firm)) {
      // A request that has only waited for the lead has no registration that could time out.
      boolean mayBeRegistered =
          registrations.mayBeRegistered(firm) || fence.coversLocalEpoch(fence.getEpoch());
      DeferredRegistration previous = deferralsByFirm.get(firm);
      deferralsByFirm.put(
          firm,
          previous == null
              ? new DeferredRegistration(
                  fence.getEpoch(), heartbeatNanos, wasNamed && mayBeRegistered)
              : new DeferredRegistration(
                  previous.epoch(), heartbeatNanos, previous.needsHeartbeats()));
    }
  }

  private void applyDeferredRegistrations() {
    LaneClient openClient = client;
    if (openClient != null && !deferralsByFirm.isEmpty()) {
      deferralsByFirm
          .entrySet()
          .removeIf(entry -> tryApplyRegistration(openClient, entry.getKey(), entry.getValue()));
    }
  }

  private boolean tryApplyRegistration(LaneClient client, int firm, DeferredRegistration deferral) {
    long nowNanos = stallClock.nanoTime();
    Change change = getChange(firm);
    boolean hasRecentStall = registrations.hasRecentStall(nowNanos);
    boolean mayHaveTakeover =
        deferral.epoch() != fence.getEpoch() && registrations.isCancelObsolete(firm);
    // Only the firm's answer shows that the session has not ended during the stall. Without the
    // current epoch, the fence can precede a takeover.
    boolean needsConfirmation =
        registrations.isRenewalUnverified(firm)
            && (mayHaveTakeover || client.getCurrentEpoch() != fence.getEpoch());
    if (isRegistered(firm) && needsConfirmation && checkedFirms.add(firm)) {
      sessions.postSessionCheck(firm, stallCount);
    }
    if (!isFeedCurrent()
        || (isRegistered(firm) && (needsConfirmation || (hasRecentStall && mayHaveTakeover)))) {
      if (deferral.isHeartbeatDue(nowNanos) && retainedFirms.add(firm)) {
        client.retainCancelOnDisconnect(firm);
      }
      return false;
    }
    if (isRegistered(firm)) {
      if (!hasRecentStall) {
        registrations.clearUnverifiedRenewal(firm);
      }
      enableFirm(client, firm);
    } else if (hasNoOwnRegistration(firm)) {
      releaseFirm(client, firm);
      sessions.postRegistration(firm, change);
      return true;
    } else {
      needsSequencer = true;
      registrations.recordEndRequest(firm);
      retainedFirms.remove(firm);
      client.disableCancelOnDisconnect(firm);
    }
    unconfirmedChangesByFirm.put(firm, change);
    return true;
  }

  private void enableFirm(LaneClient client, int firm) {
    retainedFirms.remove(firm);
    if (enabledFirms.add(firm)) {
      client.setCancelOnDisconnect(
          DISCONNECT_TIMEOUT, enabledFirms.stream().mapToInt(Integer::intValue).toArray());
    }
  }

  private void releaseFirm(LaneClient client, int firm) {
    enabledFirms.remove(firm);
    retainedFirms.remove(firm);
    client.releaseCancelOnDisconnect(firm);
  }

  private boolean isNamed(LaneClient client, int firm) {
    return enabledFirms.contains(firm)
        || retainedFirms.contains(firm)
        || client.isCancelOnDisconnectPending(firm);
  }

  private void confirmRegistrations(LaneClient client) {
    if (!isFeedCurrent()) {
      for (int firm : List.copyOf(unconfirmedChangesByFirm.keySet())) {
        if (!isRegistered(firm) && client.isCancelOnDisconnectPending(firm)) {
          deferRegistration(client, firm, registrations.getLastPollNanos());
        }
      }
    }
    for (var entries = unconfirmedChangesByFirm.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      boolean isNeedless =
          entry.getValue().mode() == Mode.DISABLED && hasNoOwnRegistration(entry.getKey());
      if (isNeedless) {
        // It would keep another program's registration alive, and end it when the lead returns.
        client.releaseCancelOnDisconnect(entry.getKey());
      }
      if (isNeedless || !client.isCancelOnDisconnectPending(entry.getKey())) {
        if (entry.getValue().mode() == Mode.REGISTERED) {
          // Taking over an equal registration logs no step.
          registrations.addRegistration(entry.getKey());
        }
        sessions.postRegistration(entry.getKey(), entry.getValue());
        entries.remove();
      }
    }
  }

  /** The feed shows another program's, or none up to the end of this host's last epoch. */
  private boolean hasNoOwnRegistration(int firm) {
    int epoch = finalSteps.getLastEpoch();
    return epoch != 0
        && isFeedCurrent()
        && isPassedOn(finalSteps.getLastEpochFirstStep() - 1)
        && (registrations.hasForeignRegistration(firm)
            || (!leaders.isLocalEpoch(epoch) && !registrations.mayBeRegistered(firm)));
  }

  private Change getChange(int firm) {
    return Objects.requireNonNull(optionsByFirm.get(firm)).registration();
  }

  private boolean isRegistered(int firm) {
    Firm.Options options = optionsByFirm.get(firm);
    return options != null && options.registration().mode() == Mode.REGISTERED;
  }
}
