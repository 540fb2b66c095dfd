package dev.novara.client;

import dev.novara.client.events.CallbackDispatcher;
import dev.novara.client.events.EventReceiver;
import dev.novara.client.events.FinalityView;
import dev.novara.client.events.FinalityView.Outcome;
import dev.novara.client.events.RevokedStepsReporter;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.client.lane.DisconnectRegistration;
import dev.novara.client.lane.LaneAttachment;
import dev.novara.client.lane.LaneFiles;
import dev.novara.client.lane.LaneSession;
import dev.novara.client.recovery.ClientState;
import dev.novara.client.recovery.RequestRecovery;
import dev.novara.client.recovery.StateFlusher;
import dev.novara.client.recovery.StateSnapshot;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.RequestChannel;
import dev.novara.protocol.lane.SessionRecord;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests of one lane, and reports what becomes of them to a {@link LaneListener}. One
 * thread uses it. While connected, it allocates nothing and makes no system call, except to flush a
 * named state file in each new epoch.
 *
 * <pre>{@code
 * try (LaneClient client = LaneClient.open(laneDirectory, lane, listener)) {
 *   client.offer(new OrderRequest().setOrder(firm, 1, RequestType.LIMIT, Side.BUY, 100, 5));
 *   while (client.hasOpenResults()) {
 *     client.poll();
 *   }
 * }
 * }</pre>
 *
 * <p>A client that is opened on the same state file continues where the last one stopped. If that
 * one crashed inside {@link #poll}, the callbacks of that poll are repeated.
 */
public final class LaneClient implements OrderClient {
  /** The {@code limit} of {@link #poll()}. */
  public static final int DEFAULT_POLL_LIMIT = 256;

  /** After this long without a request, the sending code and data may have left the caches. */
  public static final int COLD_NANOS = 200_000;

  private static final long REGISTRATION_TIMEOUT_NANOS = 2_000_000_000;

  private final NanoClock clock;
  private final LaneSettings settings;
  private final long bootId;
  private final LaneListener listener;
  private final ClientState state;
  private final FinalityView finality;
  private final LaneAttachment attachment;
  private final RequestChannel channel;
  private final RequestSender sender;
  private final EventReceiver receiver;
  private final CallbackDispatcher dispatcher;
  private final RevokedStepsReporter revokedSteps;
  private final LaneSession session;
  private final SessionRecord sessionRecord;
  private final StateFlusher flusher;
  private final @Nullable LaneFiles files;
  private final @Nullable ReplicaFeed feed;
  private @Nullable RequestRecovery recovery;
  private @Nullable HistoryDivergedException divergence;
  private long committedCallbackCount;

  /** Whether only new input, or the time {@link #idleEndNanos}, can cause another callback. */
  private boolean isIdle;

  private long idleEndNanos;
  private boolean isPolling;
  private boolean isClosed;

  /** Attaches to memory that the caller owns, for simulation. */
  public LaneClient(
      LaneMemory memory, NanoClock clock, LaneListener listener, LaneClientOptions options) {
    this(memory, clock, listener, options, null, new StateFlusher(() -> StateFlusher.NO_FLUSH));
  }

  LaneClient(
      LaneMemory memory,
      NanoClock clock,
      LaneListener listener,
      LaneClientOptions options,
      @Nullable LaneFiles files,
      StateFlusher flusher) {
    this.flusher = flusher;
    this.clock = clock;
    this.listener = listener;
    this.files = files;
    feed = options.feed;
    settings = memory.control().getSettings();
    int lane = memory.lane();
    long nowNanos = clock.nanoTime();
    state =
        new ClientState(
            memory.stateAddress(),
            memory.stateBytes(),
            lane,
            settings.ringCapacity(),
            options.openCapacity);
    finality = new FinalityView(memory.eventFiles(), state);
    revokedSteps = new RevokedStepsReporter(state, finality, memory.eventFiles(), lane);
    receiver =
        new EventReceiver(
            state,
            finality,
            revokedSteps,
            memory.eventFiles(),
            lane,
            feed,
            listener instanceof TrackingListener tracking
                ? tracking.tracker()::onForeignRequest
                : null);
    sessionRecord = memory.eventFiles().getSessionRecord(lane);
    session =
        new LaneSession(
            sessionRecord,
            finality,
            settings,
            lane,
            files == null ? () -> false : files::isDirectoryReplaced,
            clock,
            nowNanos);
    bootId = memory.control().getBootId();
    StateSnapshot snapshot = state.createSnapshot();
    try {
      prepareState(memory.control(), options, nowNanos);
      attachment = new LaneAttachment(state, memory);
      channel = attachment.getChannel();
      dispatcher = new CallbackDispatcher(state, finality, memory.control(), channel, listener);
      sender =
          new RequestSender(
              state, channel, session.getRegistration(), sessionRecord, settings.ringCapacity());
      if (attachment.needsRecovery() || state.replayStep != 0) {
        startRecovery(lane, nowNanos);
      }
      session.getRegistration().initialize(options);
      exchangeHeartbeats(nowNanos);
      flusher.waitForFlush(
          state.eventEpoch, this::publishHeartbeat, session.getHeartbeatIntervalNanos() / 4);
      if (files != null) {
        waitForRegistration();
      }
    } catch (RuntimeException exception) {
      snapshot.restoreState();
      throw exception;
    }
  }

  private void prepareState(ControlBlock control, LaneClientOptions options, long nowNanos) {
    state.bindCluster(finality.readClusterId());
    boolean isOfOtherBoot = state.isOfOtherBoot(control);
    if (isOfOtherBoot) {
      state.reserveSequences(control);
    }
    if (options.resumePoint != null) {
      if (feed == null) {
        throw new NovaraException("a resume step needs a feed: call setFeed");
      }
      boolean isOfLastClient = state.hasCommitCount(sessionRecord.getCommitCount());
      state.resumeAt(options.resumePoint, control.getGeneration());
      if (!isOfLastClient) {
        state.markLaneUntracked();
      }
    }
    state.checkOpenEntries();
    state.limitOpenTimes(nowNanos);
    if (isOfOtherBoot) {
      state.replayAfterBoot(control, feed != null);
    }
    try {
      finality.readRecords();
    } catch (HistoryDivergedException exception) {
      throw limitToDeliveredSteps(exception);
    }
  }

  /** Returns the venue's limits and bounds, which name a firm's lane, without opening a lane. */
  public static LaneSettings readSettings(Path laneDirectory) {
    try (LaneDirectory directory = LaneDirectory.openAsClient(laneDirectory)) {
      return directory.getControl().getSettings();
    }
  }

  /** Opens {@code lane} of {@code laneDirectory} with the default options. */
  public static LaneClient open(Path laneDirectory, int lane, LaneListener listener) {
    return open(laneDirectory, lane, listener, new LaneClientOptions());
  }

  /**
   * Opens {@code lane} of {@code laneDirectory}. Firm {@code f} belongs to lane {@code f % lanes}.
   * If it throws, the state file is as it was before.
   *
   * @throws HistoryDivergedException if the venue has lost steps that the state knows to be final
   * @throws NovaraException if the lane does not exist or has a client, or a file is not usable
   */
  public static LaneClient open(
      Path laneDirectory, int lane, LaneListener listener, LaneClientOptions options) {
    OfferWarmUp.runOnce();
    LaneFiles files = null;
    try {
      files = new LaneFiles(laneDirectory, lane, options);
      var flusher = new StateFlusher(files::startFlush);
      return new LaneClient(
          files.getMemory(), SystemNanoClock.INSTANCE, listener, options, files, flusher);
    } catch (RuntimeException exception) {
      CloseHelper.closeAll(files == null ? null : files::deleteNewStateFile, files, options.feed);
      throw exception;
    }
  }

  /** Enqueues {@code request}, and any staged requests before it. */
  @Override
  public OfferResult offer(OrderRequest request) {
    OfferResult result = stage(request, clock.nanoTime());
    publishNow();
    return result;
  }

  /**
   * Adds {@code request} to a batch. The response bound runs from {@code nowNanos}, a reading of
   * {@link System#nanoTime}, so call {@link #publish} within a fraction of a microsecond.
   */
  @Override
  public OfferResult stage(OrderRequest request, long nowNanos) {
    return sender.stage(request, nowNanos);
  }

  /** Does nothing. It remains for programs that were written for releases up to 0.5.0. */
  public void prepareBatch(StepBatch batch) {}

  /**
   * Stages the requests of {@code batch} as {@link #stage} does, but checks for a refusal once.
   * Returns how many were staged. If that is not all, {@code stage} tells why the next is refused.
   */
  public int stageBatch(StepBatch batch, long nowNanos) {
    return sender.stageBatch(batch, nowNanos);
  }

  /**
   * Forgets the staged requests. After {@link #COLD_NANOS} without a request, stage a batch,
   * discard it, publish, and then read the clock and repeat that without the discard, in the same
   * loop, unless {@link #publishNow} enqueues it. The first pass takes the cache misses, which can
   * last long enough to get the batch answered BUSY.
   */
  public void discardStaged() {
    sender.discardStaged();
  }

  /** Enqueues the staged requests with one store. */
  @Override
  public void publish() {
    if (!isClosed) {
      sender.publish();
    }
  }

  /**
   * Enqueues the staged requests, and returns a reading of {@link System#nanoTime} from just before
   * that. Their response bound runs from this time, not from the one that they were staged with.
   * They keep that one if a freeze of the host has become imminent or has begun meanwhile.
   */
  public long publishNow() {
    return isClosed ? clock.nanoTime() : sender.publishNow(clock);
  }

  /** Calls the listener for what has happened, and returns the count of callbacks. */
  @Override
  public int poll() {
    return poll(clock.nanoTime(), DEFAULT_POLL_LIMIT);
  }

  /**
   * Like {@link #poll()}, with the caller's recent reading of {@link System#nanoTime}. An exception
   * from a callback is passed on, and the next poll repeats that callback.
   *
   * @param limit the most callbacks of each kind
   * @throws HistoryDivergedException if the venue has lost steps that this client knew to be final;
   *     the client then refuses requests, and can only be closed
   */
  public int poll(long nowNanos, int limit) {
    if (isPolling || isClosed) {
      throw new IllegalStateException(
          isClosed ? "the client is closed" : "a callback must not call poll");
    }
    isPolling = true;
    try {
      if (session.getNextHeartbeatNanos() - nowNanos <= 0 && divergence == null) {
        // The callbacks of the responses must not add to the silence before this poll.
        session.publishHeartbeat(nowNanos);
      }
      long initialCallbackCount = dispatcher.getCallbackCount();
      dispatcher.repeatResponses();
      if (recovery == null) {
        channel.poll(nowNanos, dispatcher, limit);
      }
      int responseCount = (int) (dispatcher.getCallbackCount() - initialCallbackCount);
      if (responseCount == 0 && isIdle && nowNanos - idleEndNanos < 0 && !receiver.hasInput()) {
        return 0;
      }
      return responseCount + processInput(nowNanos, limit);
    } catch (HistoryDivergedException exception) {
      divergence = limitToDeliveredSteps(exception);
      sender.updateSequenceLimit(false);
      throw divergence;
    } finally {
      isPolling = false;
    }
  }

  /**
   * The next client resumes after the last common step, so that must precede every undelivered one.
   */
  private HistoryDivergedException limitToDeliveredSteps(HistoryDivergedException exception) {
    return exception.limitTo(state.getResumePoint().getStep() - 1);
  }

  @Override
  public ConnectionState getConnectionState() {
    ConnectionState sessionState = session.getConnectionState();
    if (isClosed
        || divergence != null
        || (sessionState == ConnectionState.CONNECTED
            && state.eventEpoch == 0
            && !state.hasInheritedEntries())) {
      return ConnectionState.DISCONNECTED;
    }
    return sessionState == ConnectionState.CONNECTED
            && (recovery != null
                || state.isBelowSequenceFloor()
                || session.getRegistration().isInitialRequestPending())
        ? ConnectionState.RECOVERING
        : sessionState;
  }

  /**
   * Registers {@code firms} as {@link LaneClientOptions#setCancelOnDisconnect} does, and ends the
   * registrations that this client has made for other firms. It allocates.
   */
  public void setCancelOnDisconnect(Duration timeout, int... firms) {
    getOpenRegistration().replaceFirms(timeout.toNanos(), firms);
  }

  /** Ends the registrations of {@code firms}, and keeps their orders. It allocates. */
  public void disableCancelOnDisconnect(int... firms) {
    getOpenRegistration().disableFirms(firms);
  }

  /**
   * Disconnects {@code firms} as {@link #close} would: the venue cancels the orders of those that
   * are registered after their timeout. It allocates.
   */
  public void releaseCancelOnDisconnect(int... firms) {
    getOpenRegistration().releaseFirms(firms);
  }

  /**
   * Makes this client's polls keep the registrations of {@code firms} from timing out, without
   * starting, renewing or changing any. It lasts until a firm is registered, disabled or released.
   * It allocates.
   */
  public void retainCancelOnDisconnect(int... firms) {
    getOpenRegistration().retainFirms(firms);
  }

  /** Returns true until a poll finds that every change of cancel on disconnect is final. */
  public boolean isCancelOnDisconnectPending() {
    return session.getRegistration().isPending();
  }

  /**
   * Returns true until a poll finds that the last change of cancel on disconnect for {@code firm}
   * is final. Meanwhile its requests, except cancels, are refused with {@link
   * OfferResult#DISCONNECTED}.
   */
  public boolean isCancelOnDisconnectPending(int firm) {
    return session.getRegistration().isPending(firm);
  }

  /** Counts as a poll for cancel on disconnect, and makes no callback. */
  @Override
  public void publishHeartbeat() {
    if (!isClosed) {
      session.publishHeartbeat(clock.nanoTime());
    }
  }

  /** Returns the venue's limits and bounds. */
  public LaneSettings getSettings() {
    return settings;
  }

  /** Returns the {@link Response#getSequence} of the next request that is enqueued. */
  @Override
  public long getNextSequence() {
    return state.raiseToFloor(sender.getNextSequence());
  }

  /** Returns how many requests can be staged before the next poll, closed intervals aside. */
  @Override
  public int getFreeSlotCount() {
    return sender.getFreeSlotCount();
  }

  /** Returns the count of requests that have had no first response. */
  @Override
  public int getUnansweredCount() {
    return (int) (sender.getNextSequence() - state.answeredEnd);
  }

  /** Returns true if a request is unanswered, or a result or event is neither final nor revoked. */
  @Override
  public boolean hasOpenResults() {
    return getUnansweredCount() != 0
        || state.results.head != state.results.deliveredEnd
        || state.events.head != state.receivedEventEnd;
  }

  /** Returns the highest step that this client knows to be final. */
  @Override
  public long getFinalStep() {
    return finality.getFinalStep();
  }

  /**
   * Returns the epoch of the active sequencer, or 0 if no sequencer of this host has confirmed it
   * within ten finality bounds, or a poll has yet to read it. {@link #getFinalStep} includes all
   * steps of earlier epochs.
   */
  public int getCurrentEpoch() {
    return isClosed
        ? 0
        : finality.getCurrentEpoch(clock.nanoTime(), session.getStaleFinalityNanos());
  }

  /**
   * Returns the id of the incarnation in which a response, event or replayed step of {@code epoch}
   * was made. It is 0 until the venue's first restore or forced election, and each of those starts
   * another. The id and a step number together never name two final steps.
   */
  @Override
  public long getIncarnation(int epoch) {
    return finality.getIncarnation(epoch);
  }

  /** Returns the final step up to which every event of this lane has been delivered. */
  @Override
  public long getDeliveredEventStep() {
    return Math.max(
        0, Math.min(state.getFirstUndeliveredStep() - 1, finality.getFinalStep(state.eventEpoch)));
  }

  /**
   * Returns where a client with {@link LaneClientOptions#setResumePoint} misses nothing: every
   * earlier step has had all its outcomes. Some of that step and of later ones may have had theirs
   * too, and are then repeated. It allocates.
   */
  @Override
  public ResumePoint getResumePoint() {
    if (isClosed) {
      throw new IllegalStateException("the client is closed");
    }
    return state.getResumePoint();
  }

  /** Stores the state, and releases the lane. Open results are reported to the next client. */
  @Override
  public void close() {
    checkClosable();
    if (!isClosed) {
      isClosed = true;
      commitState();
      session.publishExit(getUnansweredCount() != 0);
      dispatcher.detachArguments();
      CloseHelper.closeAll(flusher, feed, files);
    }
  }

  /** Returns false if an order of some firm would be refused now, closed intervals aside. */
  boolean canOfferOrder() {
    return getFreeSlotCount() > 0 && !session.getRegistration().hasBlockedFirm(clock.nanoTime());
  }

  void checkClosable() {
    if (isPolling) {
      throw new IllegalStateException("a callback must not call close");
    }
  }

  private DisconnectRegistration getOpenRegistration() {
    if (isClosed) {
      throw new IllegalStateException("the client is closed");
    }
    return session.getRegistration();
  }

  private void startRecovery(int lane, long nowNanos) {
    if (feed == null && state.replayStep != 0) {
      throw new NovaraException("the state file has an unfinished replay: configure a feed");
    }
    if (feed == null) {
      throw new NovaraException(
          "the state file has %d unanswered requests that this lane cannot answer: configure a feed"
              .formatted(state.getPublishedEnd() - state.getReceivedEnd()));
    }
    long retryIntervalNanos = session.getHeartbeatIntervalNanos();
    recovery =
        new RequestRecovery(
            state, finality, channel, dispatcher, lane, retryIntervalNanos, nowNanos);
    receiver.setRecovery(recovery);
  }

  /** Does all of a poll but the lane's first responses, and returns the count of callbacks. */
  private int processInput(long nowNanos, int limit) {
    isIdle = false;
    if (divergence != null) {
      throw divergence;
    }
    long initialCallbackCount = dispatcher.getCallbackCount();
    if (session.getNextHeartbeatNanos() - nowNanos <= 0) {
      exchangeHeartbeats(nowNanos);
    }
    revokedSteps.reportEndedEpochs(listener);
    receiver.getStartPosition().reportGap(listener);
    if (recovery != null && recovery.poll(nowNanos)) {
      recovery = null;
      receiver.setRecovery(null);
      bindStateToLane();
    } else if (recovery == null && state.isBelowSequenceFloor()) {
      // The responses of an interrupted poll had to be repeated first.
      bindStateToLane();
    }
    dispatcher.deliverEvents();
    boolean isFlushed = flusher.pollFlush(state.eventEpoch);
    if (receiver.receiveEvents(nowNanos, listener, isFlushed ? limit : 0)) {
      // An event is stored before its callback, so that a crash cannot lose its revocation.
      commitState();
      dispatcher.deliverEvents();
    }
    if (state.hasInheritedEntries()) {
      endInheritedEntries(nowNanos, limit);
    } else {
      // A decided result can wait several polls for its events, for example one for each new epoch.
      boolean isWaitingForEvents =
          !dispatcher.deliverOutcomes(limit) || receiver.isRefilling() || !isFlushed;
      dispatcher.deliverDelays(nowNanos, isWaitingForEvents, limit);
    }
    // This poll can have ended an epoch, and the next can be idle.
    revokedSteps.reportEndedEpochs(listener);
    if (dispatcher.getCallbackCount() != committedCallbackCount) {
      commitState();
    }
    int callbackCount = (int) (dispatcher.getCallbackCount() - initialCallbackCount);
    isIdle = callbackCount < limit && recovery == null && receiver.isCaughtUp();
    idleEndNanos = dispatcher.limitToNextDelay(session.getNextHeartbeatNanos());
    return callbackCount;
  }

  private void endInheritedEntries(long nowNanos, int limit) {
    if (recovery != null && finality.isCurrent()) {
      dispatcher.endInheritedEntries(recovery.getProbeOutcome() == Outcome.FINAL, limit);
      if (!state.hasInheritedEntries()) {
        // It gives the replay its position.
        exchangeHeartbeats(nowNanos);
      }
    }
  }

  private void bindStateToLane() {
    attachment.bindStateToLane();
    sender.discardStaged();
    commitState();
  }

  private void exchangeHeartbeats(long nowNanos) {
    state.bindCluster(finality.readClusterId());
    finality.updateIsCurrent(nowNanos, session.getHeartbeatTimeoutNanos());
    receiver.getStartPosition().initialize();
    session.exchangeHeartbeats(nowNanos, state.eventStep);
    if (channel.getFirstUndelivered() != channel.getNextSequence()) {
      session.publishSendAttempt(nowNanos);
    }
    if (recovery == null && finality.isCurrent() && receiver.isCaughtUp()) {
      if (feed == null) {
        state.skipBootCheck(bootId);
      }
      if (revokedSteps.isCaughtUp()) {
        state.clearUntrackedStep();
      }
    }
    if (recovery == null && channel.hasOnlyUnappliedRequests(nowNanos)) {
      receiver.releaseAwaitedStep();
    }
    receiver.setSeatsStale(
        session.getConnectionState() != ConnectionState.CONNECTED
            || !finality.hasCurrentSeat(nowNanos, session.getStaleFinalityNanos())
            || dispatcher.hasOpenEntryOlderThan(nowNanos, session.getStaleFinalityNanos()));
    commitState();
  }

  /** Lets a program with cancel on disconnect send its first order without polling first. */
  private void waitForRegistration() {
    long deadlineNanos = clock.nanoTime() + REGISTRATION_TIMEOUT_NANOS;
    while (session.getRegistration().isInitialRequestPending()
        && session.getConnectionState() == ConnectionState.CONNECTED
        && clock.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(session.getHeartbeatIntervalNanos() / 4);
      exchangeHeartbeats(clock.nanoTime());
    }
  }

  private void commitState() {
    state.commit();
    sessionRecord.publishCommitCount(state.getCommitCount());
    committedCallbackCount = dispatcher.getCallbackCount();
    sender.updateSequenceLimit(getConnectionState() == ConnectionState.CONNECTED);
  }
}
