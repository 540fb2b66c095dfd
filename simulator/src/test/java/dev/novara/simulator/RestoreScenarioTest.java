package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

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
