package dev.novara.consensus.session;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.HistoryUpdateDecoder;
import dev.novara.consensus.codec.ReplicaStatusDecoder;
import dev.novara.consensus.codec.ReportDecoder;
import dev.novara.consensus.codec.ReportsEndDecoder;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.codec.Stall;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.consensus.messages.SequencerReports;
import dev.novara.protocol.Limits;
import dev.novara.protocol.ingress.GatewayFault;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Asks the replicas, as an operator, for their own state and for the sequencers' reports. */
public final class ClusterObserver implements Network.Handler {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Why a replica that runs does not vote, or is no whole copy. */
  public enum ReplicaFault {
    DISK_FULL,
    CONFLICTING_LOG,
    DAMAGED_LOG,
    BACKFILLING
  }

  /**
   * What the replicas that answered know.
   *
   * @param faults by replica index
   * @param reports by sequencer index; a sequencer that is not present has none
   */
  public record View(
      int answerCount, Map<Integer, ReplicaFault> faults, Map<Integer, Report> reports) {
    /** Returns the report of the active sequencer with the highest epoch, or null. */
    public @Nullable Report findLeaderReport() {
      return reports.values().stream()
          .filter(report -> report.state == SequencerState.ACTIVE)
          .max(Comparator.comparingInt(Report::epoch))
          .orElse(null);
    }

    /** Returns this view without clients on the lanes of {@code laneMask}. */
    public View withoutClients(long laneMask) {
      Map<Integer, Report> newReports = new TreeMap<>(reports);
      newReports.replaceAll(
          (_, report) ->
              new Report(
                  report.state,
                  report.stall,
                  report.epoch,
                  report.appliedStep,
                  report.lastStep,
                  report.finalStep,
                  report.laneDirectoryId,
                  report.clientLaneMask & ~laneMask,
                  report.senderLaneMask,
                  report.syncedCount,
                  report.gatewayMasks,
                  report.detachedLaneMask,
                  report.hasNetworkSender));
      return new View(answerCount, faults, newReports);
    }
  }

  /** A copy of a {@link SequencerReport}. */
  public record Report(
      SequencerState state,
      Stall stall,
      int epoch,
      long appliedStep,
      long lastStep,
      long finalStep,
      long laneDirectoryId,
      long clientLaneMask,
      long senderLaneMask,
      int syncedCount,
      Map<GatewayFault, Long> gatewayMasks,
      long detachedLaneMask,
      boolean hasNetworkSender) {
    /** Returns whether the report shows {@code fault} for that gateway. */
    public boolean hasGatewayFault(int gatewayIndex, GatewayFault fault) {
      return gatewayIndex < Long.SIZE
          && (gatewayMasks.getOrDefault(fault, 0L) >>> gatewayIndex & 1) != 0;
    }

    /** Returns whether the report shows a link to that gateway. One of release 0.6.0 shows none. */
    public boolean hasGatewayLink(int gatewayIndex) {
      return gatewayIndex < Long.SIZE
          && gatewayMasks.getOrDefault(GatewayFault.NO_LINK, 0L) != 0
          && !hasGatewayFault(gatewayIndex, GatewayFault.NO_LINK);
    }
  }

  private final ReplicaSession[] sessions = new ReplicaSession[Limits.REPLICA_COUNT];
  private final long nowNanos;
  private final SequencerReports reports;
  private final MessageReader reader = new MessageReader();
  private final MessageWriter writer = new MessageWriter();
  private final Map<Integer, ReplicaFault> faults = new TreeMap<>();
  private int answerCount;
  private int openCount;

  /** All reports are stored at one {@code nowNanos}, so none expires while others are awaited. */
  private ClusterObserver(ConsensusSettings settings, long nowNanos) {
    this.nowNanos = nowNanos;
    reports = new SequencerReports(settings);
  }

  /**
   * Blocks until each of {@code replicaIndexes} has answered or failed, or {@code timeout} has
   * passed.
   *
   * @param network has the operator's credentials
   */
  public static View readView(
      ConsensusSettings settings,
      Network network,
      NanoClock clock,
      List<Integer> replicaIndexes,
      Duration timeout) {
    return observe(settings, network, clock, replicaIndexes, timeout).createView();
  }

  /**
   * As {@link #readView}, but returns the whole report of each present sequencer process, or null
   * if no replica answers.
   */
  public static @Nullable List<SequencerReport> readReports(
      ConsensusSettings settings,
      Network network,
      NanoClock clock,
      List<Integer> replicaIndexes,
      Duration timeout) {
    ClusterObserver observer = observe(settings, network, clock, replicaIndexes, timeout);
    return observer.answerCount == 0
        ? null
        : IntStream.range(0, observer.reports.getCount())
            .mapToObj(observer.reports::getReport)
            .filter(report -> report.isPresent(observer.nowNanos))
            .toList();
  }

  private static ClusterObserver observe(
      ConsensusSettings settings,
      Network network,
      NanoClock clock,
      List<Integer> replicaIndexes,
      Duration timeout) {
    var observer = new ClusterObserver(settings, clock.nanoTime());
    Arrays.setAll(
        observer.sessions,
        index -> new ReplicaSession(settings, index, network, observer.nowNanos));
    replicaIndexes.forEach(index -> observer.sessions[index].doWork(observer.nowNanos));
    observer.openCount = replicaIndexes.size();
    while (observer.openCount > 0 && clock.nanoTime() - observer.nowNanos < timeout.toNanos()) {
      network.poll(observer, POLL_NANOS);
    }
    Arrays.stream(observer.sessions).forEach(session -> session.disconnect(observer.nowNanos));
    return observer;
  }

  private View createView() {
    Map<Integer, Report> copies = new TreeMap<>();
    for (int index = 0; index < reports.getCount(); index++) {
      SequencerReport report =
          reports.findReport(reports.getReport(index).getSequencerIndex(), nowNanos);
      if (report.isPresent(nowNanos)) {
        copies.put(
            report.getSequencerIndex(),
            new Report(
                report.getState(),
                report.getStall(),
                report.getEpoch(),
                report.getAppliedStep(),
                report.getLastStep(),
                report.getFinalStep(),
                report.getLaneDirectoryId(),
                report.getClientLaneMask(),
                report.getSenderLaneMask(),
                report.getSyncedCount(),
                Arrays.stream(GatewayFault.values())
                    .collect(Collectors.toMap(fault -> fault, report::getGatewayMask)),
                report.getDetachedLaneMask(),
                report.hasNetworkSender()));
      }
    }
    return new View(answerCount, faults, copies);
  }

  @Override
  public void onConnected(Connection connection) {
    // The request follows the first status.
  }

  @Override
  public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
    ReplicaSession session = ReplicaSession.find(sessions, connection);
    if (session == null) {
      return;
    }
    switch (reader.wrap(buffer, offset, length)) {
      case HistoryUpdateDecoder.TEMPLATE_ID -> session.onHistoryUpdate(reader);
      case ReplicaStatusDecoder.TEMPLATE_ID -> {
        boolean isFirst = session.getConnection() == null;
        session.onStatus(reader);
        if (isFirst) {
          writer.writeReportsRequest();
          writer.sendTo(connection);
        }
      }
      case ReportDecoder.TEMPLATE_ID -> reports.onReport(reader, nowNanos);
      case ReportsEndDecoder.TEMPLATE_ID -> {
        if (session.isDiskFull() || session.isConflicting()) {
          faults.put(
              session.getReplicaIndex(),
              session.isDiskFull() ? ReplicaFault.DISK_FULL : ReplicaFault.CONFLICTING_LOG);
        } else if (session.getDamagedBlockIndex() > 0) {
          faults.put(session.getReplicaIndex(), ReplicaFault.DAMAGED_LOG);
        } else if (session.isBackfilling()) {
          faults.put(session.getReplicaIndex(), ReplicaFault.BACKFILLING);
        }
        answerCount++;
        onClosed(connection, false);
      }
      default -> throw reader.createUnexpectedMessageException();
    }
  }

  @Override
  public void onClosed(Connection connection, boolean isRefused) {
    ReplicaSession session = ReplicaSession.find(sessions, connection);
    if (session != null) {
      session.disconnect(nowNanos);
      openCount--;
    }
  }
}
