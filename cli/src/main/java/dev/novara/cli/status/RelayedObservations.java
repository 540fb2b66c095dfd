package dev.novara.cli.status;

import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.CounterNames;
import dev.novara.consensus.codec.SequencerState;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.consensus.session.ClusterObserver.Report;
import dev.novara.consensus.session.ClusterObserver.View;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.Limits;
import dev.novara.protocol.ingress.GatewayFault;
import dev.novara.sequencer.lanefile.LaneFileMappings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** Adds what the replicas know of a process to what this host can see. */
final class RelayedObservations {
  /** Is 1 for a running local sequencer or guard whose files in shared memory were deleted. */
  static final String FILES_DELETED = "files_deleted";

  /** Is 1 for a replica that votes while the repair of its final blocks is deferred. */
  static final String DAMAGED_LOG = "damaged_log";

  /** Is 1 for a replica that votes while it fetches the blocks before its first snapshot. */
  static final String BACKFILLING = "backfilling";

  /** Is 1 for a sequencer that has a link to none of the gateways. */
  static final String WITHOUT_GATEWAY = "without_gateway";

  /** Is 1 for a sequencer to which a firm of a network lane has sent a request recently. */
  static final String NETWORK_SENDER = "network_sender";

  private RelayedObservations() {}

  /** Without its counters file, a local process looks stopped, but it may be running. */
  static List<ProcessObservation> completeAll(
      List<ProcessObservation> processes, View view, Predicate<Member> hasCountersFile) {
    List<ProcessObservation> fileless =
        processes.stream()
            .filter(process -> process.state() == ProcessState.STOPPED)
            .filter(process -> !hasCountersFile.test(process.member()))
            .toList();
    boolean areFilesDeleted = fileless.stream().anyMatch(process -> isReporting(process, view));
    return processes.stream()
        .map(
            process ->
                areFilesDeleted && fileless.contains(process)
                    ? markDeleted(process, view)
                    : process)
        .map(process -> complete(process, view))
        .map(
            process ->
                isWithoutGateway(process, processes, view)
                    ? process.withFlag(WITHOUT_GATEWAY)
                    : process)
        .toList();
  }

  private static boolean isWithoutGateway(
      ProcessObservation process, List<ProcessObservation> processes, View view) {
    Report report =
        process.member().role() == Role.SEQUENCER
            ? view.reports().get(process.member().index())
            : null;
    List<Member> gateways =
        processes.stream()
            .map(ProcessObservation::member)
            .filter(member -> member.role() == Role.GATEWAY)
            .toList();
    return report != null
        && !gateways.isEmpty()
        && gateways.stream()
            .allMatch(gateway -> report.hasGatewayFault(gateway.index(), GatewayFault.NO_LINK));
  }

  private static boolean isReporting(ProcessObservation process, View view) {
    return process.member().role() == Role.SEQUENCER
        && view.reports().containsKey(process.member().index());
  }

  private static ProcessObservation markDeleted(ProcessObservation process, View view) {
    return isReporting(process, view)
        ? new ProcessObservation(
            process.member(), process.host(), ProcessState.REMOTE, Map.of(FILES_DELETED, 1L))
        : process.withState(ProcessState.UNKNOWN);
  }

  static ProcessObservation complete(ProcessObservation process, View view) {
    Map<String, Long> counters = new LinkedHashMap<>(process.counters());
    ProcessState state = process.state();
    int index = process.member().index();
    Report leader = view.findLeaderReport();
    if (process.member().role() == Role.REPLICA && view.faults().containsKey(index)) {
      counters.put(
          switch (Objects.requireNonNull(view.faults().get(index))) {
            case DISK_FULL -> CounterNames.DISK_FULL;
            case CONFLICTING_LOG -> CounterNames.CONFLICTING_LOG;
            case DAMAGED_LOG -> DAMAGED_LOG;
            case BACKFILLING -> BACKFILLING;
          },
          1L);
    } else if (process.member().role() == Role.SEQUENCER
        && state == ProcessState.REMOTE
        && view.answerCount() > 0) {
      Report report = view.reports().get(index);
      if (report == null) {
        state = ProcessState.UNREACHABLE;
      } else {
        state =
            switch (report.state()) {
              case STARTING, WARMING_UP -> ProcessState.STARTING;
              case LAGGING -> ProcessState.LAGGING;
              default -> ProcessState.RUNNING;
            };
        addCounters(report, counters);
      }
    } else if (process.member().role() == Role.GATEWAY && leader != null) {
      for (GatewayFault fault : GatewayFault.values()) {
        // The counters of this host's gateway are more recent.
        if (leader.hasGatewayFault(index, fault)) {
          counters.putIfAbsent(fault.getCounterName(), 1L);
        }
      }
    }
    Report ownReport = process.member().role() == Role.SEQUENCER ? view.reports().get(index) : null;
    if (ownReport != null && ownReport.hasNetworkSender()) {
      counters.put(NETWORK_SENDER, 1L);
    }
    return new ProcessObservation(process.member(), process.host(), state, counters);
  }

  private static void addCounters(Report report, Map<String, Long> counters) {
    boolean isActive = report.state() == SequencerState.ACTIVE;
    counters.put(CounterNames.ACTIVE, isActive ? 1L : 0L);
    counters.put(CounterNames.EPOCH, (long) report.epoch());
    counters.put(CounterNames.LAST_STEP, report.lastStep());
    counters.put(CounterNames.FINAL_STEP, report.finalStep());
    counters.put(CounterNames.SYNCED_REPLICAS, (long) report.syncedCount());
    counters.put(
        CounterNames.STANDBY_LAG,
        isActive ? 0 : Math.max(0, report.finalStep() - report.appliedStep()));
    counters.put(CounterNames.CLIENT_LANES, (long) Long.bitCount(report.clientLaneMask()));
    counters.put(CounterNames.LANE_DIRECTORY_ID, report.laneDirectoryId());
    for (int lane = 0; lane < Limits.MAX_LANES; lane++) {
      counters.put(
          Counters.formatName(CounterNames.LANE_CLIENT_STATE, "lane", lane),
          SequencerReport.getClientState(report.clientLaneMask(), report.senderLaneMask(), lane));
      if ((report.detachedLaneMask() >>> lane & 1) != 0) {
        counters.put(Counters.formatName(LaneFileMappings.DETACHED, "lane", lane), 1L);
      }
    }
    counters.put(CounterNames.STALL, (long) report.stall().value());
  }
}
