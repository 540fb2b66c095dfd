package dev.novara.audit.record;

import dev.novara.audit.record.Entry.Kind;
import dev.novara.client.ConnectionState;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.OfferResult;
import dev.novara.client.OrderRequest;
import dev.novara.client.RemoteClient;
import dev.novara.client.RemoteConfig;
import dev.novara.client.ResumePoint;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.StepBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Records one firm of a network lane, which trades through any gateway. Each process resumes from
 * the stored point. Odd firms store theirs seldom, so that their replays are long.
 */
final class RemoteRecorder implements Recorder {
  /** The firms of the last lanes have small weights. */
  private static final int TRAFFIC_FACTOR = 4;

  private static final int MAX_BATCH_SIZE = 64;
  private static final int MAX_BACKLOG = 4_096;
  private static final long MARKER_PERIOD_NANOS = 10_000_000;
  private static final long OPEN_RETRY_NANOS = 200_000_000;

  private final RemoteConfig config;
  private final Duration disconnectTimeout;
  private final Path checkpointFile;
  private final RecordFile record;
  private final RequestGenerator generator;
  private final RecordingListener listener;
  private final LoadCycle load;
  private final double trafficShare;
  private final long resumePointPeriodNanos;
  private final OrderRequest orderRequest = new OrderRequest();

  /** Is null while no gateway accepts a logon. */
  private @Nullable RemoteClient client;

  /** When the client was opened, until it is seen CONNECTED. */
  private OptionalLong connectStartNanos = OptionalLong.empty();

  private String loggedState = "";
  private long nextOpenNanos = System.nanoTime();
  private long scheduleNanos;
  private long markerNanos;
  private long resumePointNanos;
  private double backlog;
  private long drainSequence = Long.MAX_VALUE;

  RemoteRecorder(ClusterConfig cluster, Path directory, int clientIndex, long seed, LoadCycle load)
      throws IOException {
    this.load = load;
    Venue venue = Venue.fromConfig(cluster);
    int firm = venue.getFirms(clientIndex)[0];
    config = RemoteConfigs.createConfig(cluster.gateways(), firm);
    disconnectTimeout = Duration.ofNanos(venue.finalityBoundNanos()).plusMillis(200);
    checkpointFile = RecordCommand.getCheckpointFile(directory, clientIndex);
    record = new RecordFile(RecordFile.getPath(directory, clientIndex));
    long openCount = record.stream().filter(entry -> entry.kind() == Kind.OPEN).count();
    generator =
        new RequestGenerator(
            venue, clientIndex, seed << 24 ^ openCount << 8 ^ clientIndex, (openCount << 36) + 1);
    listener = new RecordingListener(record, generator, (clientIndex & 2) != 0);
    trafficShare = TRAFFIC_FACTOR * generator.getTrafficShare();
    resumePointPeriodNanos = Duration.ofMillis(firm % 2 == 0 ? 20 : 8_000).toNanos();
  }

  @Override
  public int offerLoad() {
    int workCount = poll();
    long nowNanos = System.nanoTime();
    double dueCount = (nowNanos - scheduleNanos) * 1e-9 * trafficShare * load.getRate(nowNanos);
    backlog = Math.min(MAX_BACKLOG, backlog + dueCount);
    scheduleNanos = nowNanos;
    int count = Math.min(MAX_BATCH_SIZE, (int) backlog);
    backlog -= count;
    if (count > 0 && client != null) {
      for (int index = Math.min(count, client.getFreeSlotCount()); index > 0; index--) {
        stageRequest(client, generator.drawRequest());
      }
      client.publish();
    }
    return workCount + count;
  }

  @Override
  public int poll() {
    long nowNanos = System.nanoTime();
    RemoteClient current = client;
    if (current == null) {
      tryOpenClient(nowNanos);
      return 0;
    }
    int callbackCount;
    record.markPollStart();
    try {
      callbackCount = current.poll();
    } catch (HistoryDivergedException exception) {
      closeClient();
      long step = exception.getLastCommonStep();
      record.add(Entry.createMarker(Kind.DIVERGED, System.nanoTime(), 0, step));
      ResumePointFile.writePoint(checkpointFile, ResumePoint.ofStep(step + 1));
      return 1;
    }
    record.markPollComplete();
    if (connectStartNanos.isPresent() && !isRecovering()) {
      record.add(
          Entry.createMarker(Kind.CONNECTED, System.nanoTime(), connectStartNanos.getAsLong(), 0));
      connectStartNanos = OptionalLong.empty();
    }
    if (callbackCount == 0 && nowNanos - markerNanos >= MARKER_PERIOD_NANOS) {
      markerNanos = nowNanos;
      record.add(Entry.createMarker(Kind.IDLE_POLL, nowNanos, 0, 0));
      logStateChange(current, nowNanos);
    }
    if (nowNanos - resumePointNanos >= resumePointPeriodNanos) {
      resumePointNanos = nowNanos;
      ResumePointFile.writePoint(checkpointFile, current.getResumePoint());
    }
    return callbackCount;
  }

  @Override
  public boolean isRecovering() {
    return client == null || client.getConnectionState() != ConnectionState.CONNECTED;
  }

  @Override
  public void requestCrash() {
    listener.requestCrash();
  }

  @Override
  public boolean drain() {
    if (poll() > 0 || client == null || isRecovering() || client.hasOpenResults()) {
      return false;
    }
    if (listener.getLastFinalSequence() < drainSequence) {
      drainSequence = client.getNextSequence();
      stageRequest(client, generator.createPlainOrder());
      client.publish();
      return false;
    }
    record.add(
        Entry.createMarker(Kind.DRAINED, System.nanoTime(), 0, client.getDeliveredEventStep()));
    closeClient();
    return true;
  }

  @Override
  public void closeClient() {
    if (client != null) {
      client.close();
      client = null;
    }
  }

  private void logStateChange(RemoteClient current, long nowNanos) {
    String state =
        "%s at gateway %d; %s"
            .formatted(
                current.getConnectionState(), current.getGatewayIndex(), current.getLastFailure());
    if (!state.equals(loggedState)) {
      loggedState = state;
      System.err.printf("%d ms: firm %d is %s%n", nowNanos / 1_000_000, config.firm(), state);
    }
  }

  /** Skips a request of another firm, which the client refuses with an exception. */
  private void stageRequest(RemoteClient target, Request request) {
    if (request.firm() != config.firm()) {
      return;
    }
    long nowNanos = System.nanoTime();
    record.add(Entry.createOffer(nowNanos, target.getNextSequence(), request));
    orderRequest.setWords(
        StepBatch.packHeader(request.firm(), request.type(), request.flags()),
        request.orderId(),
        request.targetOrderId(),
        StepBatch.packPriceQuantity(request.price(), request.quantity()));
    OfferResult result = target.stage(orderRequest, nowNanos);
    if (result != OfferResult.ENQUEUED) {
      throw new IllegalStateException("stage returned " + result + " although a slot was free");
    }
  }

  private void tryOpenClient(long nowNanos) {
    if (nowNanos - nextOpenNanos < 0) {
      return;
    }
    ResumePoint point = ResumePointFile.readPoint(checkpointFile);
    var options = new LaneClientOptions().setResumePoint(point);
    if (Venue.hasCancelOnDisconnect(config.firm())) {
      options.setCancelOnDisconnect(disconnectTimeout, config.firm());
    }
    try {
      client = RemoteClient.open(config, listener, options);
    } catch (NovaraException exception) {
      System.err.println(exception.getMessage());
      nextOpenNanos = System.nanoTime() + OPEN_RETRY_NANOS;
      return;
    }
    record.add(Entry.createResumed(System.nanoTime(), point.getStep(), Entry.ResumeState.LOST));
    record.add(Entry.createOpen(nowNanos, 0, 0, record.getPolledCount(), record.isBetweenPolls()));
    listener.resetLastFinalSequence();
    drainSequence = Long.MAX_VALUE;
    connectStartNanos = OptionalLong.of(nowNanos);
    scheduleNanos = System.nanoTime();
    resumePointNanos = scheduleNanos;
  }
}
