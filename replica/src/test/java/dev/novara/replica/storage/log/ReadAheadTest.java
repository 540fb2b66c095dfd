package dev.novara.replica.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.replica.storage.BlockChain;
import dev.novara.replica.storage.MisreadingDisk;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.simulator.disk.SimulatedDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads bypass the page cache, so each one costs a round trip to the device. */
class ReadAheadTest {
  private static final int GROUP_COUNT = 400;

  @ParameterizedTest
  @ValueSource(ints = {16, 64})
  void theGapsBetweenGroupsDoNotEndTheReadAhead(int unitKib) throws Exception {
    SimulatedDisk disk = BlockChain.createFormattedDisk(7);
    var chain = new BlockChain(7);
    try (ReplicaDirectory directory =
        BlockChain.openDirectory(disk, StorageSettings.DEFAULT.raiseWriteUnit(unitKib << 10))) {
      chain.appendGroups(directory, GROUP_COUNT);
    }
    var countingDisk = new MisreadingDisk(disk, ".segment");

    try (LogReader reader = ReplicaDirectory.readLog(countingDisk)) {
      assertThat(BlockChain.readPositions(reader)).isEqualTo(chain.getPositions());
    }

    assertThat(countingDisk.getReadCount()).isLessThan(GROUP_COUNT / 4);
  }
}
