package dev.novara.cli.status;

import dev.novara.cluster.launch.CounterNames;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The clients on other lane directories than that of the active sequencer. */
final class UnservedClients {
  private final ProcessObservation leader;

  /** One sequencer of each such directory that has a client. */
  private final Map<Long, ProcessObservation> standbysByDirectoryId = new LinkedHashMap<>();

  UnservedClients(ProcessObservation leader, List<ProcessObservation> sequencers) {
    this.leader = leader;
    for (ProcessObservation sequencer : sequencers) {
      long directoryId = sequencer.getCounter(CounterNames.LANE_DIRECTORY_ID);
      if (directoryId != leader.getCounter(CounterNames.LANE_DIRECTORY_ID)
          && !listWaitingLanes(sequencer).isEmpty()) {
        standbysByDirectoryId.putIfAbsent(directoryId, sequencer);
      }
    }
  }

  /** Returns whether these are all clients, or all that send requests. */
  boolean isOutage() {
    if (leader.getCounter(RelayedObservations.NETWORK_SENDER) != 0) {
      return false;
    }
    return leader.getCounter(CounterNames.CLIENT_LANES) == 0
        ? !standbysByDirectoryId.isEmpty()
        : !hasSender(leader)
            && standbysByDirectoryId.values().stream().anyMatch(UnservedClients::hasSender);
  }

  List<String> describeDirectories() {
    return standbysByDirectoryId.values().stream().map(this::describeDirectory).toList();
  }

  private String describeDirectory(ProcessObservation standby) {
    String lanes = String.join(", ", listWaitingLanes(standby));
    return "no sequencer serves the clients on these lanes of %s on %s, because %s is active: %s"
        .formatted(standby.member().getName(), standby.host(), leader.member().getName(), lanes);
  }

  private List<String> listWaitingLanes(ProcessObservation sequencer) {
    return sequencer.getCountersByLabel(CounterNames.LANE_CLIENT_STATE).entrySet().stream()
        .filter(lane -> lane.getValue() != 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean hasSender(ProcessObservation sequencer) {
    return sequencer
        .getCountersByLabel(CounterNames.LANE_CLIENT_STATE)
        .containsValue(CounterNames.SENDING);
  }
}
