package dev.novara.audit.record;

import dev.novara.audit.record.Entry.Kind;
import dev.novara.audit.record.Entry.ResumeState;
import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.OfferResult;
import dev.novara.client.OrderRequest;
import dev.novara.client.ReplicaFeed;
import dev.novara.client.ResumePoint;
import dev.novara.client.TradingConfig;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.StepBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/**
 * Offers one lane's share of the load on schedule, and records it. One thread uses it. Bit 0 of the
 * lane selects {@code stageBatch}, and bit 1 an override of {@code onBusyResponses}. Every third
 * lane uses {@code publishNow}. Two lanes are trading sessions with their state file in the lane
 * directory, and one resumes from a stored point if its state file is lost.
 */
final class LaneRecorder implements Recorder {
  /** Where another library continues the lane. Every earlier step has had all its outcomes. */
  record Handover(Path laneDirectory, int lane, long step, long incarnation, long nextSequence) {}

  private static final int BATCH_SIZE = 16;

  /** A lane that is this far behind its schedule offers larger batches, to poll less often. */
  private static final int OVERLOAD_BACKLOG = 1_024;

  private static final int OVERLOAD_BATCH_SIZE = 64;
  private static final int MAX_BACKLOG = 4_096;
  private static final long MARKER_PERIOD_NANOS = 10_000_000;
  private static final long RESUME_POINT_PERIOD_NANOS = 500_000_000;
  private static final long MOVE_TIMEOUT_NANOS = 1_500_000_000;

  /** Deleting a lane directory takes milliseconds. */
  private static final Duration DELETION_TIMEOUT = Duration.ofMillis(500);

  private final ClusterConfig cluster;
  private final List<Path> laneDirectories;
  private final int lane;
  private final int[] disconnectFirms;
  private final Path stateFile;
  private final Path checkpointFile;
  private final RecordFile record;
  private final RequestGenerator generator;
  private final RecordingListener listener;
  private final LoadCycle load;
  private final double trafficShare;
  private final StepBatch batch = new StepBatch(OVERLOAD_BATCH_SIZE);
  private final OrderRequest singleRequest = new OrderRequest();

  private LaneClient client;
  private @Nullable RecordedSession session;
  private int hostIndex;
  private long generation;
  private long openNanos;

  /** When the client was opened, until it is seen CONNECTED. */
  private OptionalLong connectStartNanos = OptionalLong.empty();

  private long scheduleNanos;
  private long markerNanos;
  private long resumePointNanos;
  private double backlog;
  private long refusalCount;
  private long drainSequence = Long.MAX_VALUE;

  LaneRecorder(
      ClusterConfig cluster,
      Path directory,
      int lane,
      long seed,
      LoadCycle load,
      long preallocatedBytes)
      throws IOException {
    this.cluster = cluster;
    this.lane = lane;
    this.load = load;
    disconnectFirms =
        Arrays.stream(Venue.fromConfig(cluster).getFirms(lane))
            .filter(Venue::hasCancelOnDisconnect)
            .toArray();
    laneDirectories = cluster.getLaneDirectories().stream().filter(Files::isDirectory).toList();
    if (laneDirectories.isEmpty()) {
      throw new NovaraException("none of " + cluster.getLaneDirectories() + " exists on this host");
    }
    stateFile = RecordCommand.getStateFile(directory, lane);
    checkpointFile = RecordCommand.getCheckpointFile(directory, lane);
    record = new RecordFile(RecordFile.getPath(directory, lane));
    // Every id of an earlier process is at most its entry count plus its refusals, far below 2^36.
    long openCount = record.stream().filter(entry -> entry.kind() == Kind.OPEN).count();
    generator =
        new RequestGenerator(
            Venue.fromConfig(cluster),
            lane,
            seed << 24 ^ openCount << 8 ^ lane,
            (openCount << 36) + 1);
    listener = new RecordingListener(record, generator, (lane & 2) != 0);
    trafficShare = generator.getTrafficShare();
    record.preallocate((long) (preallocatedBytes * trafficShare));
    client = openClient();
  }

  @Override
  public int offerLoad() {
    long nowNanos = System.nanoTime();
    int workCount = pollClient(nowNanos);
    int count = takeDueCount(nowNanos);
    if (count > 0 && isReady()) {
      offerBatch(count, false);
    }
    return workCount + count;
  }

  /** Returns the size of the next batch of the schedule. */
  int takeDueCount(long nowNanos) {
    double dueCount = (nowNanos - scheduleNanos) * 1e-9 * trafficShare * load.getRate(nowNanos);
    backlog = Math.min(MAX_BACKLOG, backlog + dueCount);
    scheduleNanos = nowNanos;
    int count =
        backlog >= OVERLOAD_BACKLOG ? OVERLOAD_BATCH_SIZE : Math.min(BATCH_SIZE, (int) backlog);
    backlog -= count;
    return count;
  }

  Request drawRequest() {
    return generator.drawRequest();
  }

  RecordFile getRecord() {
    return record;
  }

  RecordingListener getListener() {
    return listener;
  }

  /** Returns whether the present client has had a result after {@code timeNanos}. */
  boolean hasResultSince(long timeNanos) {
    return !isRecovering() && listener.getLastAppliedNanos() > Math.max(timeNanos, openNanos);
  }

  /**
   * Closes the client and deletes its state file, or returns null while anything is open. The next
   * client then resumes from the stored point.
   */
  @Nullable Handover tryHandOver() {
    int epoch = client.getCurrentEpoch();
    if (epoch == 0
        || isRecovering()
        || client.hasOpenResults()
        || client.getDeliveredEventStep() < client.getFinalStep()) {
      return null;
    }
    ResumePoint point = client.getResumePoint();
    var handover =
        new Handover(
            laneDirectories.get(hostIndex),
            lane,
            point.getStep(),
            client.getIncarnation(epoch),
            client.getNextSequence());
    storeResumePoint(point);
    closeClient();
    IoUtil.deleteIfExists(stateFile.toFile());
    return handover;
  }

  void storeResumePoint(ResumePoint point) {
    ResumePointFile.writePoint(checkpointFile, point);
  }

  /** Takes the lane back after {@link #tryHandOver}. */
  void resumeClient() {
    client = openClient();
  }

  @Override
  public int poll() {
    return pollClient(System.nanoTime());
  }

  @Override
  public boolean isRecovering() {
    return !isReady() || client.getConnectionState() != ConnectionState.CONNECTED;
  }

  @Override
  public void requestCrash() {
    listener.requestCrash();
  }

  @Override
  public boolean drain() {
    if (pollClient(System.nanoTime()) > 0 || client.hasOpenResults() || !isReady()) {
      return false;
    }
    if (listener.getLastFinalSequence() < drainSequence) {
      drainSequence = client.getNextSequence();
      offerBatch(1, true);
      return false;
    }
    long nowNanos = System.nanoTime();
    record.add(Entry.createMarker(Kind.REFUSALS, nowNanos, refusalCount, 0));
    if (session != null) {
      session.recordTrackers(record);
    }
    record.add(Entry.createMarker(Kind.DRAINED, nowNanos, 0, client.getDeliveredEventStep()));
    closeClient();
    return true;
  }

  /** A session loads its orders only while none of its requests is open. */
  private boolean isReady() {
    return session == null || session.isReady();
  }

  @Override
  public void closeClient() {
    if (session != null) {
      session.close();
    } else {
      client.close();
    }
  }

  private int pollClient(long nowNanos) {
    int callbackCount;
    record.markPollStart();
    try {
      callbackCount =
          session != null ? session.poll() : client.poll(nowNanos, LaneClient.DEFAULT_POLL_LIMIT);
    } catch (HistoryDivergedException exception) {
      closeClient();
      prepareResume(exception.getLastCommonStep());
      client = openClient();
      return 1;
    }
    record.markPollComplete();
    if (connectStartNanos.isPresent() && client.getConnectionState() == ConnectionState.CONNECTED) {
      record.add(
          Entry.createMarker(Kind.CONNECTED, System.nanoTime(), connectStartNanos.getAsLong(), 0));
      connectStartNanos = OptionalLong.empty();
    }
    if (nowNanos - markerNanos < MARKER_PERIOD_NANOS) {
      return callbackCount;
    }
    markerNanos = nowNanos;
    // A client notices only after seconds that its lane directory was deleted.
    if (disconnectFirms.length > 0
        && LaneOpener.readGeneration(laneDirectories.get(hostIndex))
            .equals(OptionalLong.of(generation))) {
      record.add(
          Entry.createMarker(
              Kind.POLL,
              nowNanos,
              0,
              cluster.getLaneDirectories().indexOf(laneDirectories.get(hostIndex))));
    }
    if (callbackCount == 0) {
      record.add(Entry.createMarker(Kind.IDLE_POLL, nowNanos, 0, 0));
    }
    if (refusalCount > 0) {
      record.add(Entry.createMarker(Kind.REFUSALS, nowNanos, refusalCount, 0));
      refusalCount = 0;
    }
    if (session == null
        && Venue.hasResumePoint(lane)
        && nowNanos - resumePointNanos > RESUME_POINT_PERIOD_NANOS) {
      resumePointNanos = nowNanos;
      storeResumePoint(client.getResumePoint());
    }
    boolean isMoveDue =
        laneDirectories.size() > 1
            && nowNanos - Math.max(openNanos, listener.getLastAppliedNanos()) > MOVE_TIMEOUT_NANOS;
    if (isMoveDue || client.getConnectionState() == ConnectionState.DIRECTORY_REPLACED) {
      closeClient();
      hostIndex = (hostIndex + 1) % laneDirectories.size();
      client = openClient();
    }
    return callbackCount;
  }

  private void offerBatch(int count, boolean isPlain) {
    int firstIndex = record.size();
    long firstSequence = client.getNextSequence();
    batch.setCount(0);
    for (int index = 0; index < count; index++) {
      Request request = isPlain ? generator.createPlainOrder() : generator.drawRequest();
      record.add(Entry.createOffer(0, firstSequence + index, request));
      batch.add(
          request.firm(),
          request.type(),
          request.flags(),
          request.orderId(),
          request.price(),
          request.quantity(),
          request.targetOrderId());
    }
    long nowNanos = System.nanoTime();
    record.setTimes(firstIndex, nowNanos);
    int stagedCount =
        (lane & 1) != 0 ? client.stageBatch(batch, nowNanos) : stageEachRequest(nowNanos);
    if (lane % 3 == 0) {
      publishNow(firstIndex, nowNanos);
    } else {
      client.publish();
    }
    record.setSize(firstIndex + stagedCount);
    refusalCount += count - stagedCount;
  }

  /** The bounds run from the time that the client returns, so it must be a time of this call. */
  private void publishNow(int firstIndex, long stageNanos) {
    long publishNanos = client.publishNow();
    if (publishNanos < stageNanos || publishNanos > System.nanoTime()) {
      throw new IllegalStateException(
          "publishNow returned "
              + publishNanos
              + " for requests that were staged at "
              + stageNanos);
    }
    record.setTimes(firstIndex, publishNanos);
  }

  /** Returns the count of requests before the first refusal. */
  private int stageEachRequest(long nowNanos) {
    long[] words = batch.getWords();
    for (int index = 0; index < batch.getCount(); index++) {
      int offset = index * StepBatch.WORDS_PER_STEP;
      singleRequest.setWords(
          words[offset],
          words[offset + StepBatch.CLIENT_ORDER_ID_WORD],
          words[offset + StepBatch.TARGET_ORDER_ID_WORD],
          words[offset + StepBatch.PRICE_QUANTITY_WORD]);
      if (client.stage(singleRequest, nowNanos) != OfferResult.ENQUEUED) {
        return index;
      }
    }
    return batch.getCount();
  }

  private LaneClientOptions createOptions() {
    Venue venue = Venue.fromConfig(cluster);
    var options = new LaneClientOptions();
    if (disconnectFirms.length > 0) {
      options.setCancelOnDisconnect(
          Duration.ofNanos(venue.finalityBoundNanos()).plusMillis(200), disconnectFirms);
    }
    return options;
  }

  private LaneClient createClient(Path laneDirectory) {
    if (Venue.hasTradingSession(lane)) {
      var config =
          new TradingConfig(
              laneDirectory, cluster.keyDirectory(), cluster.getFeedAddresses(), checkpointFile);
      int[] firms = Venue.fromConfig(cluster).getFirms(lane);
      boolean hasStateFile = Files.exists(RecordCommand.getStateFile(laneDirectory, lane));
      session = new RecordedSession(config, listener, createOptions(), firms);
      recordResume(session.getResumeStep(), hasStateFile && isOfLastClient(laneDirectory));
      return session.getClient();
    }
    LaneClientOptions options =
        createOptions()
            .setStateFile(stateFile)
            .setFeed(ReplicaFeed.open(cluster.keyDirectory(), lane, cluster.getFeedAddresses()));
    if (isResumeDue()) {
      ResumePoint point = ResumePointFile.readPoint(checkpointFile);
      recordResume(point.getStep(), Files.exists(stateFile));
      options.setResumePoint(point);
    }
    return LaneClient.open(laneDirectory, lane, listener, options);
  }

  /** Only one client gets the resume point. The next ones must continue its replay. */
  private boolean isResumeDue() {
    return record.reversed().stream()
        .map(Entry::kind)
        .filter(kind -> kind == Kind.OPEN || kind == Kind.RESUMED)
        .findFirst()
        .map(
            kind ->
                kind == Kind.RESUMED || (Venue.hasResumePoint(lane) && !Files.exists(stateFile)))
        .orElse(false);
  }

  boolean isOfLastClient(Path laneDirectory) {
    OptionalLong lastGeneration =
        record.reversed().stream()
            .filter(entry -> entry.kind() == Kind.OPEN)
            .mapToLong(Entry::step)
            .findFirst();
    return LaneOpener.readGeneration(laneDirectory).equals(lastGeneration);
  }

  private void recordResume(long step, boolean isStateKept) {
    record.add(
        Entry.createResumed(
            System.nanoTime(), step, isStateKept ? ResumeState.KEPT : ResumeState.LOST));
    listener.resetLastFinalSequence();
    drainSequence = Long.MAX_VALUE;
  }

  /** Follows the documented steps after a restore from backup. */
  private void prepareResume(long lastCommonStep) {
    record.add(Entry.createMarker(Kind.DIVERGED, System.nanoTime(), 0, lastCommonStep));
    if (Venue.hasTradingSession(lane)) {
      IoUtil.deleteIfExists(checkpointFile.toFile());
    } else {
      storeResumePoint(ResumePoint.ofStep(lastCommonStep + 1));
      recordResume(lastCommonStep + 1, Files.exists(stateFile));
    }
  }

  private LaneClient openClient() {
    Path laneDirectory = laneDirectories.get(hostIndex);
    LaneOpener.Opened<LaneClient> opened;
    try {
      opened =
          LaneOpener.openLane(laneDirectory, DELETION_TIMEOUT, () -> createClient(laneDirectory));
    } catch (HistoryDivergedException exception) {
      prepareResume(exception.getLastCommonStep());
      return openClient();
    }
    openNanos = System.nanoTime();
    scheduleNanos = openNanos;
    generation = opened.generation();
    connectStartNanos = OptionalLong.of(opened.startNanos());
    record.add(
        Entry.createOpen(
            opened.startNanos(),
            opened.client().getNextSequence(),
            generation,
            record.getPolledCount(),
            record.isBetweenPolls()));
    return opened.client();
  }
}
