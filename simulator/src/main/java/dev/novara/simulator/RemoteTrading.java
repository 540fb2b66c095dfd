package dev.novara.simulator;

import static dev.novara.simulator.Profile.MILLISECOND;

import dev.novara.protocol.ingress.IngressShards;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.sequencer.ingress.IngressSetup;
import dev.novara.simulator.Violation.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The gateways of a cluster with network lanes, and a {@link RemoteFirm} for each of their firms.
 */
final class RemoteTrading {
  /** Exceeds the time in which a firm leaves a silent gateway, and binds at the other. */
  static final long TIMEOUT_NANOS = 50 * MILLISECOND;

  final List<GatewayService> gateways = new ArrayList<>();
  final List<RemoteFirm> firms = new ArrayList<>();
  final List<RecordHistory> recordHistories = new ArrayList<>();
  private final Cluster cluster;

  /**
   * Call it before the cluster runs. The first firm of each network lane asks for a cancel on
   * disconnect after about {@code timeoutNanos}.
   */
  RemoteTrading(Cluster cluster, int shardCount, long timeoutNanos) {
    this.cluster = cluster;
    Profile profile = cluster.environment.profile();
    int laneCount = profile.venue().laneCount();
    var shards =
        new IngressShards(
            laneCount, (1L << laneCount) - (1L << profile.getLocalLaneCount()), shardCount);
    var timing =
        new IngressTiming(
            profile.boundNanos(), Profile.FINALITY_BOUND_NANOS, Profile.ELECTION_TIMEOUT_NANOS);
    for (int index = 0; index < profile.getGatewayCount(); index++) {
      gateways.add(
          new GatewayService(cluster, index, cluster.hosts.reversed().get(index), shards, timing));
    }
    cluster.services.addAll(gateways);
    gateways.forEach(Service::start);
    var addresses =
        IntStream.range(0, shardCount)
            .mapToObj(shard -> gateways.stream().map(gateway -> gateway.getAddress(shard)).toList())
            .toList();
    for (SequencerService sequencer : cluster.sequencers) {
      sequencer.setIngressFactory(
          networks ->
              new IngressSetup(
                  shards, timing, Stream.generate(networks).limit(shardCount).toList(), addresses));
    }
    for (int firm = 0; firm < profile.venue().firmCount(); firm++) {
      if (shards.findShard(firm) != IngressShards.NO_SHARD) {
        firms.add(new RemoteFirm(firm, cluster, gateways, firm < laneCount ? timeoutNanos : 0));
      }
    }
  }

  /** Makes all firms send gateway records. Call it before the cluster runs. */
  void enableRecords() {
    for (RemoteFirm firm : firms) {
      recordHistories.add(new RecordHistory(firm.getFirm(), cluster.finalLog));
      firm.setRecords(recordHistories.getLast());
    }
  }

  /** Waits until each firm has another final result. */
  void waitForNewFinalResults() {
    firms.forEach(firm -> firm.setOffering(true));
    int[] counts = firms.stream().mapToInt(firm -> firm.getHistory().getFinalCount()).toArray();
    cluster.waitUntil(
        "each remote firm has a new final result",
        () ->
            IntStream.range(0, counts.length)
                .allMatch(index -> firms.get(index).getHistory().getFinalCount() > counts[index]));
  }

  /** Stops the firms' requests, and waits until each is bound and has all its outcomes. */
  void drain() {
    firms.forEach(firm -> firm.setOffering(false));
    cluster.waitUntil(
        "the remote firms have all their results and events",
        () ->
            firms.stream().allMatch(firm -> firm.isBound() && firm.getHistory().isDrained())
                && recordHistories.stream().allMatch(RecordHistory::isDrained));
  }

  /** Checks each firm's history, and returns the count of cancels on disconnect. */
  int checkLog() {
    recordHistories.forEach(RecordHistory::checkLog);
    return firms.stream().mapToInt(firm -> firm.getHistory().checkLog()).sum();
  }

  /** Stops the first firm's program, and demands that its orders are canceled, but not early. */
  void disconnectFirm(Runnable fault) {
    RemoteFirm firm = firms.getFirst();
    waitForNewFinalResults();
    int cancelCount = firm.getHistory().checkLog();
    firm.setPolling(false);
    cluster.runFor(firm.getTimeoutNanos() - MILLISECOND);
    if (firm.getHistory().checkLog() != cancelCount) {
      throw new Violation(
          Kind.DISCONNECT, "the orders of a remote firm were canceled within its timeout");
    }
    fault.run();
    int firmNumber = cluster.environment.profile().getLocalLaneCount();
    cluster.waitUntil(
        "the orders of the disconnected remote firm are canceled",
        () ->
            firm.getHistory().checkLog() > cancelCount
                && cluster.finalLog.countOpenOrders(firmNumber) == 0);
    firm.setPolling(true);
    waitForNewFinalResults();
  }
}
