package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.EpochHistory;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreScenarioTest {
  private final BackupStore backups = new BackupStore();

  @Test
  void restoreOmitsATailThatWasRevoked() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      List<Host> majority = scenario.getReplicaHosts(0, 1, 2, 3);
      scenario.cluster.setPartitioned(majority, true);
      scenario.runMillis(10);
      backups.tryCreateBackup(scenario.getReplica(4));
      scenario.getReplica(4).disable();
      scenario.cluster.sequencers.forEach(Service::kill);
      scenario.reconnect(majority);
      scenario.waitForFinalResults();
      scenario.getReplica(4).enable();
      scenario.checkPromises();
      assertThat(scenario.countRevokedResults()).isPositive();
      backups.retireCluster(scenario.cluster);
    }
    try (Scenario restored = Scenario.restoreBackup(2, backups)) {
      restored.checkPromises();
      assertThat(restored.cluster.finalLog.getInheritedStep()).isPositive();
    }
  }

  /** The two look like the survivors of a cluster in which a third replica was rolled back. */
  @Test
  void twoDisksOfAnEarlierRestoreAreRefusedAfterAnInterruptedFirstElection() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      backups.tryCreateBackup(scenario.getReplica(0));
      scenario.checkPromises();
      backups.retireCluster(scenario.cluster);
    }
    List<SimulatedDisk.Image> oldDisks;
    Environment environment;
    try (Scenario first = Scenario.restoreBackup(2, backups)) {
      first.checkPromises();
      oldDisks =
          first.getReplicas(0, 1).stream().map(replica -> replica.getDisk().copyImage()).toList();
      environment = first.cluster.environment;
    }
    try (var second =
        new Cluster(
            new Environment(
                new Scheduler(),
                environment.random(),
                environment.profile(),
                new Coverage(),
                null))) {
      backups.restoreCluster(second);
      second.clients.forEach(client -> client.setOffering(false));
      ReplicaService witness = second.replicas.getLast();
      second
          .environment
          .scheduler()
          .runUntil(() -> witness.isReady() && !witness.isUnused(), 100 * Profile.MILLISECOND);
      second.sequencers.forEach(Service::kill);
      for (int index = 0; index < oldDisks.size(); index++) {
        second.replicas.get(index).returnOldDisk(oldDisks.get(index), true);
        second.replicas.get(index).losePower();
      }
      second.runFor(100 * Profile.MILLISECOND);

      assertThat(second.finalLog.getLastStep())
          .as("last final step")
          .isEqualTo(second.finalLog.getInheritedStep());
    }
  }

  /** The other four look like old directories beside the survivor of a forced election. */
  @Test
  void diskOfAnEarlierRestoreWithAForcedElectionStopsElectionsUntilItIsEmptied() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      backups.tryCreateBackup(scenario.getReplica(0));
      scenario.checkPromises();
      backups.retireCluster(scenario.cluster);
    }
    SimulatedDisk.Image oldDisk;
    try (Scenario first = Scenario.restoreBackup(2, backups)) {
      first.cluster.hosts.forEach(first.cluster::cutPower);
      first.getReplicas(3, 4).forEach(ReplicaService::wipeDisk);
      first.cluster.hosts.forEach(first.cluster::restorePower);
      first.checkPromises();
      assertThat(first.getCount(Coverage.Event.OPERATOR_OVERRIDES)).isPositive();
      oldDisk = first.getReplica(0).getDisk().copyImage();
    }
    try (Scenario second = Scenario.restoreBackup(3, backups)) {
      second.getReplica(0).returnOldDisk(oldDisk, true);
      second.cluster.replicas.forEach(Service::kill);
      second.cluster.sequencers.forEach(Service::kill);
      second.runMillis(100);
      assertThat(second.cluster.findActiveSequencer()).isEmpty();

      second.checkPromises();
      assertThat(second.getCount(Coverage.Event.OPERATOR_OVERRIDES)).isZero();
    }
  }

  @Test
  void theLoggedRemedyKeepsTheOnlyCopyOfTheFirstStepsAfterARestore() {
    Environment environment;
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      backups.tryCreateBackup(scenario.getReplica(0));
      scenario.checkPromises();
      backups.retireCluster(scenario.cluster);
      environment = scenario.cluster.environment;
    }
    var coverage = new Coverage();
    try (var restored =
        new Cluster(
            new Environment(
                new Scheduler(), environment.random(), environment.profile(), coverage, null))) {
      backups.restoreCluster(restored);
      List<ReplicaService> replicas = restored.replicas;
      SimulatedDisk.Image unusedDisk = replicas.get(0).getDisk().copyImage();
      restored
          .environment
          .scheduler()
          .runUntil(
              () -> restored.sequencers.stream().anyMatch(SequencerService::hasWonEpoch),
              100 * Profile.MILLISECOND);
      List<Host> minority = List.of(replicas.get(3).getHost(), replicas.get(4).getHost());
      restored.setPartitioned(minority, true);
      new FinalCheck(restored).waitForNewFinalResults();
      restored.sequencers.forEach(Service::disable);
      minority.forEach(restored.network::resetConnections);
      restored.setPartitioned(minority, false);
      replicas.get(0).restoreImage(unusedDisk);
      replicas.get(0).losePower();
      replicas.get(1).wipeDisk();
      restored.sequencers.forEach(Service::enable);
      restored.runFor(100 * Profile.MILLISECOND);
      assertThat(restored.findActiveSequencer()).isEmpty();

      new FinalCheck(restored).run();

      assertThat(coverage.getCount(Coverage.Event.OPERATOR_OVERRIDES)).isPositive();
    }
  }

  /** The epoch start has no step, and was final only in the earlier restore. */
  @Test
  void epochStartOfAnEarlierRestoreNeverBecomesFinal() {
    Environment environment;
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      backups.tryCreateBackup(scenario.getReplica(0));
      scenario.checkPromises();
      backups.retireCluster(scenario.cluster);
      environment = scenario.cluster.environment;
    }
    SimulatedDisk.Image oldDisk;
    EpochHistory.Entry oldEntry;
    try (Cluster first = restoreIdleCluster(environment)) {
      int restoredCount = first.finalLog.getBlocks().size();
      first.runFor(100 * Profile.MILLISECOND);
      oldEntry = first.finalLog.getBlocks().get(restoredCount).getEpochEntry();
      oldDisk = first.replicas.getFirst().getDisk().copyImage();
    }
    try (Cluster second = restoreIdleCluster(environment)) {
      int restoredCount = second.finalLog.getBlocks().size();
      ReplicaService replica = second.replicas.getFirst();
      second
          .environment
          .scheduler()
          .runUntil(
              () -> second.replicas.stream().allMatch(each -> each.isReady() && !each.isUnused()),
              100 * Profile.MILLISECOND);
      second.sequencers.forEach(Service::kill);
      replica.returnOldDisk(oldDisk, true);
      second.runFor(100 * Profile.MILLISECOND);

      assertThat(second.finalLog.getBlocks().get(restoredCount).getEpochEntry())
          .isNotEqualTo(oldEntry);
      assertThat(replica.isRefused()).isTrue();
    }
  }

  private Cluster restoreIdleCluster(Environment previous) {
    var cluster =
        new Cluster(
            new Environment(
                new Scheduler(), previous.random(), previous.profile(), new Coverage(), null));
    backups.restoreCluster(cluster);
    cluster.clients.forEach(Service::disable);
    return cluster;
  }

  @Test
  void diskOfAnEarlierRestoreOfTheSameBackupIsRefused() {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      backups.tryCreateBackup(scenario.getReplica(0));
      scenario.checkPromises();
      backups.retireCluster(scenario.cluster);
    }
    SimulatedDisk.Image oldDisk;
    try (Scenario first = Scenario.restoreBackup(2, backups)) {
      for (int count = 0; count < 3; count++) {
        first.cluster.sequencers.forEach(Service::kill);
        first.waitForFinalResults();
      }
      first.checkPromises();
      oldDisk = first.getReplica(0).getDisk().copyImage();
    }
    try (Scenario second = Scenario.restoreBackup(3, backups)) {
      second.runMillis(30);
      second.getReplica(0).returnOldDisk(oldDisk, true);
      second.cluster.replicas.forEach(Service::kill);
      second.cluster.sequencers.forEach(Service::kill);
      second.checkPromises();
      assertThat(second.getCount(Coverage.Event.REFUSED_DISKS)).isPositive();
    }
  }
}
