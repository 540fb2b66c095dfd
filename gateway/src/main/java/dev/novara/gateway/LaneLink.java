package dev.novara.gateway;

import dev.novara.client.ConnectionState;
import dev.novara.client.EventKind;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderEvent;
import dev.novara.client.ReplicaFeed;
import dev.novara.client.Response;
import dev.novara.client.ResponseStatus;
import dev.novara.client.ResumePoint;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.gateway.FinalStep.Event;
import dev.novara.gateway.FinalStep.Result;
import dev.novara.gateway.ProvisionalNotices.ResultName;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.FeedStep;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's client of one lane, which the lane thread alone uses. It passes on whole final
 * steps, together with the point from which the next client must resume.
 */
final class LaneLink implements LaneListener, AutoCloseable {
  /** How long the gateway may be stopped before the venue cancels on disconnect. */
  static final Duration DISCONNECT_TIMEOUT = Duration.ofSeconds(3);

  private static final System.Logger LOGGER = System.getLogger(LaneLink.class.getName());
  private static final long OPEN_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long IDLE_PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int OPEN_CAPACITY = 1 << 13;
  private static final int BUSY_TIMEOUT_FINALITY_BOUNDS = 10;

  private final ClusterConfig config;
  private final Path laneDirectory;
  private final int lane;
  private final SessionAgent sessions;
  private final RequestScheduler scheduler;
  private final Map<Integer, Boolean> registrationsByFirm = new HashMap<>();

  /** The requests that may have been applied, and whose outcome has not been passed on. */
  private final Map<RequestName, LaneRequest> openRequests = new LinkedHashMap<>();

  private final TreeMap<Long, Map<Integer, FinalStep>> finalSteps = new TreeMap<>();
  private @Nullable LaneClient client;
  private @Nullable ResumePoint resumePoint;
  private long nextOpenNanos = System.nanoTime();
  private long nextProgressNanos = System.nanoTime();
  private String lastOpenFailure = "";

  /** Every result of an earlier client is at or before this step, or revoked; -1 if unknown. */
  private long recoveryEndStep;

  private boolean isClaimed;
  private boolean isRecovered;

  private record RequestName(int firm, long id) {}

  LaneLink(
      ClusterConfig config,
      Path laneDirectory,
      int lane,
      @Nullable ResumePoint resumePoint,
      SessionAgent sessions) {
    this.config = config;
    this.laneDirectory = laneDirectory;
    this.lane = lane;
    this.resumePoint = resumePoint;
    this.sessions = sessions;
    isClaimed = resumePoint != null;
    scheduler =
        new RequestScheduler(
            (long) BUSY_TIMEOUT_FINALITY_BOUNDS * config.finalityBoundNanos(),
            this::addOpenRequest,
            sessions::postFailure);
  }

  /** Makes the gateway hold the lane from now on. Until then, other programs can use it. */
  void claimLane() {
    isClaimed = true;
  }

  /** Adds a request that this or an earlier process may have offered. */
  void addOpenRequest(LaneRequest request) {
    openRequests.put(new RequestName(request.firm(), request.id()), request);
  }

  void submitRequest(LaneRequest request) {
    scheduler.addRequest(request, System.nanoTime());
  }

  void setCancelOnDisconnect(int firm, boolean isEnabled) {
    boolean isChanged = isEnabled != Boolean.TRUE.equals(registrationsByFirm.put(firm, isEnabled));
    if (isChanged && client != null) {
      client.setCancelOnDisconnect(DISCONNECT_TIMEOUT, listFirms(true));
    }
  }

  /** Does one duty cycle, and returns a work count. */
  int poll() {
    int workCount = 0;
    if (client == null) {
      openClient();
    } else if (client.getConnectionState() == ConnectionState.DIRECTORY_REPLACED) {
      close();
    } else {
      workCount = client.poll();
      passOnFinalSteps(client);
    }
    return workCount + scheduler.offerRequests(isRecovered ? client : null);
  }

  @Override
  public void onResponse(Response response) {
    var name = new RequestName(response.getFirm(), response.getClientOrderId());
    LaneRequest request = openRequests.get(name);
    if (isRecovered && request != null) {
      scheduler.handleResponse(request, response.isBusy());
      if (response.isBusy()) {
        openRequests.remove(name);
      } else {
        var resultName = new ResultName(response.getEpoch(), response.getStep());
        boolean isRejected = response.getStatus() == ResponseStatus.REJECTED;
        sessions.postToFirm(
            request.firm(), firm -> firm.announceResponse(resultName, request, isRejected));
      }
    }
  }

  @Override
  public void onEvent(OrderEvent orderEvent) {
    if (isRecovered && orderEvent.getKind() != EventKind.COMPLETE) {
      var name = new ResultName(orderEvent.getEpoch(), orderEvent.getStep());
      Event event = Event.copyOf(orderEvent);
      sessions.postToFirm(orderEvent.getFirm(), firm -> firm.announceEvent(name, event));
    }
  }

  @Override
  public void onRevoked(Response response) {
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

  @Override
  public void onFinal(Response response) {
    getFinalStep(response.getFirm(), response.getEpoch(), response.getStep()).result =
        Result.copyOf(response);
  }

  @Override
  public void onReplayedStep(FeedStep step) {
    getFinalStep(step.getFirm(), step.getEpoch(), step.getStep()).result = Result.copyOf(step);
  }

  @Override
  public void onEventFinal(OrderEvent event) {
    getFinalStep(event.getFirm(), event.getEpoch(), event.getStep())
        .events
        .add(Event.copyOf(event));
  }

  /** With a feed, this happens only to a lane's first client, which reports from then on. */
  @Override
  public void onEventGap(long firstStep, long lastStep) {}

  @Override
  public void close() {
    CloseHelper.close(client);
    client = null;
    isRecovered = false;
    finalSteps.clear();
    scheduler.dropOfferedRequests();
  }

  private void openClient() {
    if (!isClaimed || System.nanoTime() - nextOpenNanos < 0) {
      return;
    }
    nextOpenNanos = System.nanoTime() + OPEN_INTERVAL_NANOS;
    var options =
        new LaneClientOptions()
            .setStateFile(laneDirectory.resolve("lane-" + lane + ".gateway-state"))
            .setOpenCapacity(OPEN_CAPACITY)
            .setCancelOnDisconnect(DISCONNECT_TIMEOUT, listFirms(true))
            .disableCancelOnDisconnect(listFirms(false));
    if (resumePoint != null) {
      options.setResumePoint(resumePoint);
    }
    options.setFeed(ReplicaFeed.open(config.keyDirectory(), lane, config.getFeedAddresses()));
    try {
      client = LaneClient.open(laneDirectory, lane, this, options);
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

  private void passOnFinalSteps(LaneClient client) {
    if (recoveryEndStep < 0 && client.getConnectionState() == ConnectionState.CONNECTED) {
      recoveryEndStep = client.getFinalStep();
    }
    boolean isRecovering = !isRecovered && recoveryEndStep >= 0;
    boolean isProgressDue = isRecovered && System.nanoTime() - nextProgressNanos >= 0;
    if (finalSteps.isEmpty() && !isRecovering && !isProgressDue) {
      return;
    }
    ResumePoint point = client.getResumePoint();
    SortedMap<Long, Map<Integer, FinalStep>> wholeSteps = finalSteps.headMap(point.getStep());
    boolean isRecoveryEnd = isRecovering && point.getStep() > recoveryEndStep;
    if (!wholeSteps.isEmpty() || isRecoveryEnd || (isProgressDue && hasAdvanced(point))) {
      List<FinalStep> steps = new ArrayList<>();
      wholeSteps.values().forEach(stepsByFirm -> steps.addAll(stepsByFirm.values()));
      wholeSteps.clear();
      steps.forEach(this::attachRequest);
      resumePoint = point;
      sessions.postFinalSteps(lane, steps, point);
    }
    nextProgressNanos = System.nanoTime() + IDLE_PROGRESS_INTERVAL_NANOS;
    if (isRecoveryEnd) {
      isRecovered = true;
      sessions.postRecovery(lane, List.copyOf(openRequests.values()));
      openRequests.clear();
    }
  }

  private boolean hasAdvanced(ResumePoint point) {
    return point.getStep() > Objects.requireNonNull(resumePoint).getStep();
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

  private void revokeNotices(int firm, ResultName name) {
    sessions.postToFirm(firm, state -> state.notices.closeNotices(name, false));
  }

  private FinalStep getFinalStep(int firm, int epoch, long step) {
    return finalSteps
        .computeIfAbsent(step, _ -> new LinkedHashMap<>())
        .computeIfAbsent(firm, _ -> new FinalStep(firm, epoch, step));
  }

  private int[] listFirms(boolean isRegistered) {
    return registrationsByFirm.entrySet().stream()
        .filter(entry -> entry.getValue() == isRegistered)
        .mapToInt(Map.Entry::getKey)
        .toArray();
  }
}
