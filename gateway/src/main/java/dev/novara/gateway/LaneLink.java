package dev.novara.gateway;

import dev.novara.client.ConnectionState;
import dev.novara.client.EventKind;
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
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.gateway.FinalStep.Event;
import dev.novara.gateway.ProvisionalNotices.ResultName;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.HighResolutionClock;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's client of one lane and of its feed, which the lane thread alone uses. It passes on
 * whole final steps, together with the point from which the next client must resume.
 */
final class LaneLink implements LaneListener, AutoCloseable {
  /** How long the gateway may be stopped before the venue cancels on disconnect. */
  static final Duration DISCONNECT_TIMEOUT = Duration.ofSeconds(3);

  private static final System.Logger LOGGER = System.getLogger(LaneLink.class.getName());
  private static final long OPEN_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long IDLE_PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A poll is a system call, so a feed from which no step is awaited is read only this often. */
  private static final long IDLE_FEED_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  private static final int OPEN_CAPACITY = 1 << 13;
  private static final int BUSY_TIMEOUT_FINALITY_BOUNDS = 10;

  private final ClusterConfig config;
  private final ClusterConfig.Gateway gateway;
  private final int lane;
  private final SessionAgent sessions;
  private final RequestScheduler scheduler;
  private final LogMarker marker;
  private final OrderRequest orderRequest = new OrderRequest();
  private final Map<Integer, Firm.Options> optionsByFirm = new HashMap<>();

  /** The requests that may have been applied, and whose outcome has not been passed on. */
  private final Map<RequestName, LaneRequest> openRequests = new LinkedHashMap<>();

  /** For each firm, the last step that only the feed can supply, or that follows such a step. */
  private final Long2LongHashMap awaitedStepsByFirm = new Long2LongHashMap(-1);

  /** For each firm, a step such that no earlier one is awaited. */
  private final Long2LongHashMap firstAwaitedStepsByFirm = new Long2LongHashMap(-1);

  private final List<FinalStep> earlySteps = new ArrayList<>();

  private FinalStepReader finalSteps;
  private FeedFilter feedFilter = FeedFilter.OWN_LANE;
  private @Nullable LaneClient client;
  private @Nullable FeedClient feed;
  private @Nullable ResumePoint resumePoint;
  private long nextOpenNanos = System.nanoTime();
  private long nextProgressNanos = System.nanoTime();
  private long nextFeedPollNanos = System.nanoTime();
  private long lastAwaitedStep;
  private long lastResponseStep;
  private String lastOpenFailure = "";

  /** The venue's final step when the client first knew it; -1 until then. */
  private long catchUpStep;

  /** Every result of an earlier client is at or before this step, or revoked; -1 if unknown. */
  private long recoveryEndStep;

  private boolean isClaimed;
  private boolean isCaughtUp;

  /** Unlike {@link #isCaughtUp}, it needs an active sequencer on this host. */
  private boolean isRecovered;

  private record RequestName(int firm, long id) {}

  LaneLink(
      ClusterConfig config,
      ClusterConfig.Gateway gateway,
      int lane,
      @Nullable ResumePoint resumePoint,
      long markerMillis,
      SessionAgent sessions) {
    this.config = config;
    this.gateway = gateway;
    this.lane = lane;
    this.resumePoint = resumePoint;
    this.sessions = sessions;
    isClaimed = resumePoint != null;
    marker = new LogMarker(gateway.directory().resolve("store"), markerMillis);
    finalSteps = createReader();
    scheduler =
        new RequestScheduler(
            (long) BUSY_TIMEOUT_FINALITY_BOUNDS * config.finalityBoundNanos(),
            this::offerRequest,
            sessions::postFailure);
  }

  /** Makes the gateway hold the lane from now on. Until then, other programs can use it. */
  void claimLane() {
    isClaimed = true;
  }

  /** Makes the link report each close. Call it before the first poll. */
  void watchCloses() {
    feedFilter = FeedFilter.OWN_LANE_AND_VENUE;
  }

  /** Adds a request that this or an earlier process may have offered. */
  void addOpenRequest(LaneRequest request) {
    openRequests.put(new RequestName(request.firm(), request.id()), request);
  }

  void submitRequest(LaneRequest request, long creationNanos) {
    scheduler.addRequest(request, creationNanos, System.nanoTime());
  }

  void scheduleMarker(int firm, long timeMillis) {
    marker.scheduleMarker(firm, timeMillis);
  }

  void setOptions(int firm, Firm.Options options) {
    Firm.Options oldOptions = optionsByFirm.put(firm, options);
    boolean wasRegistered = oldOptions != null && oldOptions.cancelsOnDisconnect();
    if (options.cancelsOnDisconnect() != wasRegistered && client != null) {
      client.setCancelOnDisconnect(DISCONNECT_TIMEOUT, listFirms(true));
    }
  }

  /** Does one duty cycle, and returns a work count. */
  int poll() {
    int workCount = 0;
    try {
      if (client == null) {
        openClient();
      } else if (client.getConnectionState() == ConnectionState.DIRECTORY_REPLACED) {
        close();
      } else {
        workCount = client.poll();
        workCount += pollFeed(client);
        if (isRecovered) {
          marker.offerIfDue(client);
        }
      }
    } catch (HistoryDivergedException exception) {
      throw new NovaraException(
          "the venue has lost the steps after %d, which %s includes: move that directory away, and start the gateway again"
              .formatted(exception.getLastCommonStep(), gateway.directory().resolve("store")),
          exception);
    }
    return workCount + scheduler.offerRequests(System.nanoTime());
  }

  @Override
  public void onResponse(Response response) {
    if (response.getClientOrderId() == LogMarker.CLIENT_ORDER_ID) {
      if (response.isBusy()) {
        marker.handleFailure();
      }
      return;
    }
    var name = new RequestName(response.getFirm(), response.getClientOrderId());
    LaneRequest request = openRequests.get(name);
    scheduler.handleResponse(response.getFirm(), response.isBusy(), System.nanoTime());
    if (!response.isBusy()) {
      // While the lane client is behind with its events, only the feed has the outcome.
      lastResponseStep = response.getStep();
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

  /**
   * Only events need the feed, so a result goes ahead of it, unless an earlier step of its firm
   * waits. The firm then skips the result in the feed's copy.
   */
  @Override
  public void onFinal(Response response) {
    int firm = response.getFirm();
    if (response.getClientOrderId() == LogMarker.CLIENT_ORDER_ID) {
      return;
    }
    if (ResultCode.isLoggedWithoutFirm(response.getResultCode())) {
      reportAnonymousRejection(response);
      return;
    }
    long firstAwaitedStep =
        isPassedOn(awaitedStepsByFirm.get(firm))
            ? Long.MAX_VALUE
            : firstAwaitedStepsByFirm.get(firm);
    // Only a fill proves that the step has an event, after which its remainder is canceled. The
    // awaited event could be a revoked one with the same step number.
    boolean hasFills =
        response.getTradedQuantity() > 0 && response.getResultCode() != ResultCode.PENDING;
    if (!isRecovered || firstAwaitedStep < response.getStep() + (hasFills ? 0 : 1)) {
      awaitFeed(firm, response.getStep());
    } else if (!isPassedOn(response.getStep())) {
      // The round that gave the step its time ran within the response bound of the enqueue.
      long ageMicros = (System.nanoTime() - response.getEnqueueNanos()) / 1000;
      var step =
          new FinalStep(
              firm,
              response.getEpoch(),
              response.getStep(),
              HighResolutionClock.epochMicros() - ageMicros);
      step.result = FinalStep.Result.copyOf(response);
      step.isOrderResting = hasFills || response.getResultCode() == ResultCode.RESTING;
      earlySteps.add(step);
    }
  }

  @Override
  public void onEvent(OrderEvent orderEvent) {
    awaitFeed(orderEvent.getFirm(), orderEvent.getStep());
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
      sessions.postFailure(request);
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
    client = null;
    feed = null;
    isCaughtUp = false;
    isRecovered = false;
    finalSteps = createReader();
    earlySteps.clear();
    scheduler.dropOfferedRequests();
  }

  /** The feed never supplies a rejection that the log holds without its firm. */
  private void reportAnonymousRejection(Response response) {
    LaneRequest request =
        openRequests.remove(new RequestName(response.getFirm(), response.getClientOrderId()));
    if (request == null) {
      return;
    }
    var name = new ResultName(response.getEpoch(), response.getStep());
    Rejection rejection = Rejection.fromReason(response.getRejectReason());
    sessions.postResult(request.firm(), firm -> !firm.notices.closeNextNotice(name, true));
    sessions.postResult(
        request.firm(),
        firm -> {
          firm.results.failRequest(request, rejection);
          return true;
        });
  }

  private FinalStepReader createReader() {
    return new FinalStepReader(marker, () -> sessions.postClose(lane));
  }

  private boolean offerRequest(LaneRequest request) {
    boolean isEnqueued =
        isRecovered
            && client != null
            && client.offer(request.copyTo(orderRequest)) == OfferResult.ENQUEUED;
    if (isEnqueued) {
      addOpenRequest(request);
    }
    return isEnqueued;
  }

  private void openClient() {
    if (!isClaimed || System.nanoTime() - nextOpenNanos < 0) {
      return;
    }
    nextOpenNanos = System.nanoTime() + OPEN_INTERVAL_NANOS;
    Path stateFile = gateway.laneDirectory().resolve("lane-" + lane + ".gateway-state");
    var options =
        new LaneClientOptions()
            .setStateFile(stateFile)
            .setOpenCapacity(OPEN_CAPACITY)
            .setCancelOnDisconnect(DISCONNECT_TIMEOUT, listFirms(true))
            .disableCancelOnDisconnect(listFirms(false));
    if (resumePoint != null) {
      options.setResumePoint(resumePoint);
    }
    try {
      // The store alone has the gateway's position. An old state file could be of a lost history.
      Files.deleteIfExists(stateFile);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot delete " + stateFile, exception);
    }
    options.setFeed(
        new DeferredFeed(
            ReplicaFeed.open(config.keyDirectory(), lane, config.getFeedAddresses()),
            this::isAwaitingFinalStep));
    try {
      client = LaneClient.open(gateway.laneDirectory(), lane, this, options);
      catchUpStep = -1;
      recoveryEndStep = -1;
    } catch (HistoryDivergedException exception) {
      throw exception;
    } catch (NovaraException exception) {
      String failure = String.valueOf(exception.getMessage());
      if (!failure.equals(lastOpenFailure)) {
        LOGGER.log(Level.WARNING, "waiting for lane " + lane + ": " + failure);
      }
      lastOpenFailure = failure;
    }
  }

  private int pollFeed(LaneClient client) {
    ConnectionState state = client.getConnectionState();
    boolean isConnected = state == ConnectionState.CONNECTED;
    if (catchUpStep < 0 && (isConnected || state == ConnectionState.RECOVERING)) {
      catchUpStep = client.getFinalStep();
      resumePoint = resumePoint == null ? client.getResumePoint() : resumePoint;
    }
    if (recoveryEndStep < 0 && isConnected) {
      recoveryEndStep = client.getFinalStep();
    }
    if (resumePoint == null) {
      return 0;
    }
    if (feed == null) {
      var credentials =
          KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.ofLane(lane));
      feed = FeedClient.create(credentials, config.getFeedAddresses(), finalSteps);
      feed.subscribe(resumePoint.getStep(), feedFilter);
    }
    int workCount = 0;
    long nowNanos = System.nanoTime();
    boolean isAwaited = !isRecovered || !isPassedOn(Math.max(lastAwaitedStep, lastResponseStep));
    if ((isAwaited || nowNanos - nextFeedPollNanos >= 0) && !sessions.isBacklogFull(lane)) {
      workCount = feed.poll(0);
      nextFeedPollNanos = nowNanos + (workCount > 0 ? 0 : IDLE_FEED_INTERVAL_NANOS);
    }
    passOnFinalSteps(client, feed);
    return workCount;
  }

  /** A step waits until the lane client, which checks the history, knows it to be final. */
  private void passOnFinalSteps(LaneClient client, FeedClient feed) {
    boolean isCatchingUp = !isCaughtUp && catchUpStep >= 0;
    boolean isRecovering = !isRecovered && recoveryEndStep >= 0;
    boolean isProgressDue = isCaughtUp && System.nanoTime() - nextProgressNanos >= 0;
    if (finalSteps.isEmpty()
        && earlySteps.isEmpty()
        && !(isCatchingUp || isRecovering || isProgressDue)) {
      return;
    }
    ResumePoint clientPoint = client.getResumePoint();
    long checkedStep = isRecovered ? client.getFinalStep() : clientPoint.getStep() - 1;
    long endStep = Math.min(checkedStep, feed.getCompleteStep()) + 1;
    List<FinalStep> steps = finalSteps.removeSteps(endStep);
    steps.addAll(earlySteps);
    earlySteps.clear();
    steps.sort(Comparator.comparingLong(step -> step.step));
    boolean isRecoveryEnd = isRecovering && endStep > recoveryEndStep;
    boolean isCatchUpEnd = isCatchingUp && endStep > catchUpStep;
    if (!steps.isEmpty()
        || isCatchUpEnd
        || isRecoveryEnd
        || (isProgressDue && !isPassedOn(endStep - 1))) {
      steps.forEach(this::attachRequest);
      resumePoint = clientPoint.withStep(endStep);
      sessions.postFinalSteps(lane, steps, resumePoint);
    }
    nextProgressNanos = System.nanoTime() + IDLE_PROGRESS_INTERVAL_NANOS;
    if (isCatchUpEnd) {
      isCaughtUp = true;
      sessions.postCatchUp(lane);
    }
    if (isRecoveryEnd) {
      isRecovered = true;
      openRequests.values().forEach(sessions::postFailure);
      openRequests.clear();
      sessions.postRecovery(lane);
    }
  }

  private void attachRequest(FinalStep step) {
    if (step.result != null) {
      var name = new RequestName(step.firm, step.result.id());
      LaneRequest request = openRequests.get(name);
      if (request != null && request.matches(step.result)) {
        step.request = openRequests.remove(name);
      }
    }
  }

  private void awaitFeed(int firm, long step) {
    if (isPassedOn(awaitedStepsByFirm.get(firm)) || step < firstAwaitedStepsByFirm.get(firm)) {
      firstAwaitedStepsByFirm.put(firm, step);
    }
    lastAwaitedStep = Math.max(lastAwaitedStep, step);
    awaitedStepsByFirm.put(firm, Math.max(step, awaitedStepsByFirm.get(firm)));
  }

  /** Returns whether the awaited steps need nothing but the feed, and so not the lane client. */
  private boolean isAwaitingFinalStep() {
    return isRecovered
        && client != null
        && !isPassedOn(lastAwaitedStep)
        && lastAwaitedStep <= client.getFinalStep();
  }

  private boolean isPassedOn(long step) {
    return resumePoint != null && step < resumePoint.getStep();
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

  private int[] listFirms(boolean isRegistered) {
    return optionsByFirm.entrySet().stream()
        .filter(entry -> entry.getValue().cancelsOnDisconnect() == isRegistered)
        .mapToInt(Map.Entry::getKey)
        .toArray();
  }
}
