package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.ReplicaState;
import dev.novara.simulator.FinalLog.Input;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A serving cluster under steady load, for a scripted sequence of faults. */
final class Scenario implements AutoCloseable {
  static final List<Integer> ONE_HOST = List.of(0, 0);
  static final List<Integer> TWO_HOSTS = List.of(0, 1);
  static final int NO_SNAPSHOTS = Integer.MAX_VALUE;

  /** The response bound, one idle period of the client, and one preemption of each party. */
  static final long MAX_OBSERVED_RESPONSE_NANOS =
      Profile.BOUND_NANOS + SimulatedProcess.POLLING_NANOS + 40_000;

  final Cluster cluster;

  Scenario(long seed, List<Integer> sequencerHosts) {
    this(seed, sequencerHosts, NO_SNAPSHOTS);
  }

  Scenario(long seed, List<Integer> sequencerHosts, int snapshotIntervalSteps) {
    this(seed, Profile.createSteady(sequencerHosts, snapshotIntervalSteps, false));
  }

  Scenario(long seed, Profile profile) {
    this(seed, profile, _ -> {});
  }

  private Scenario(long seed, Profile profile, Consumer<Cluster> diskInitializer) {
    Consumer<String> traceSink = Boolean.getBoolean("novara.trace") ? System.out::println : null;
    cluster =
        new Cluster(
            new Environment(
                new Scheduler(),
                new SplittableRandom(seed + Long.getLong("novara.seed", 0)),
                profile,
                new Coverage(),
                traceSink));
    diskInitializer.accept(cluster);
    waitForFinalResults();
    waitUntilAllSynced();
  }

  /** Returns a cluster on one host that starts from the backup in {@code backups}. */
  static Scenario restoreBackup(long seed, BackupStore backups) {
    return new Scenario(
        seed, Profile.createSteady(ONE_HOST, NO_SNAPSHOTS, false), backups::restoreCluster);
  }

  ReplicaService getReplica(int index) {
    return cluster.replicas.get(index);
  }

  List<ReplicaService> getReplicas(int... indexes) {
    return Arrays.stream(indexes).mapToObj(cluster.replicas::get).toList();
  }

  List<Host> getReplicaHosts(int... indexes) {
    return getReplicas(indexes).stream().map(Service::getHost).toList();
  }

  SequencerService getActive() {
    return cluster.findActiveSequencer().orElseThrow();
  }

  SequencerService getStandby() {
    SequencerService active = getActive();
    return cluster.sequencers.stream().filter(other -> other != active).findFirst().orElseThrow();
  }

  ClientHistory getHistory(int lane) {
    return cluster.clients.get(lane).getHistory();
  }

  Stream<ClientHistory> streamHistories() {
    return cluster.clients.stream().map(ClientService::getHistory);
  }

  int countRevokedResults() {
    return streamHistories()
        .mapToInt(clientHistory -> clientHistory.findRevokedSequences().size())
        .sum();
  }

  long getCount(Coverage.Event event) {
    return cluster.environment.coverage().getCount(event);
  }

  void setOffering(boolean shouldOffer) {
    cluster.clients.forEach(client -> client.setOffering(shouldOffer));
  }

  void runMillis(long duration) {
    cluster.runFor(duration * Profile.MILLISECOND);
  }

  /** Ends a partition, and drops the frames that it held back. */
  void reconnect(List<Host> side) {
    side.forEach(cluster.network::resetConnections);
    cluster.setPartitioned(side, false);
  }

  void waitForFinalResults() {
    new FinalCheck(cluster).waitForNewFinalResults();
  }

  /** Waits until all replicas are synced, and each has flushed every final block. */
  void waitUntilAllSynced() {
    cluster.waitUntil(
        "all replicas have caught up",
        () ->
            cluster.replicas.stream()
                .allMatch(
                    replica ->
                        replica.hasState(ReplicaState.SYNCED)
                            && replica.getLog().getFlushedBlockIndex()
                                >= cluster.finalLog.getLastBlockIndex()));
  }

  /** Sends {@code request} on its firm's lane until it is not BUSY, and returns the result code. */
  int applyRequest(Input request) {
    int lane =
        cluster.environment.profile().venue().getLane(StepBatch.unpackFirm(request.header()));
    ClientHistory clientHistory = getHistory(lane);
    int code = 0;
    while (code == 0) {
      int sequence = clientHistory.getRequestCount();
      cluster.clients.get(lane).addScriptedRequest(request);
      cluster.waitUntil(
          "the request is answered", () -> clientHistory.getResponseCount() > sequence);
      code = clientHistory.getResponse(sequence).code();
    }
    return code;
  }

  /** Asserts that the lane has had no late response and no delay notice. */
  static void assertIsOnTime(ClientHistory clientHistory) {
    assertThat(clientHistory.getMaxResponseNanos())
        .isLessThanOrEqualTo(MAX_OBSERVED_RESPONSE_NANOS);
    assertThat(clientHistory.getDelayedCount()).isZero();
  }

  /** Demands progress, drains the cluster and checks every promise. */
  void checkPromises() {
    new FinalCheck(cluster).run();
  }

  @Override
  public void close() {
    cluster.close();
  }
}
