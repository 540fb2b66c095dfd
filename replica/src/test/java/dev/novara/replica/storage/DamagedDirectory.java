package dev.novara.replica.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.simulator.disk.SimulatedDisk;

/** A fixture for tests outside this package. */
public final class DamagedDirectory {
  private DamagedDirectory() {}

  /** Returns a directory with known damage in a final block. */
  public static ReplicaDirectory openDirectory() throws Exception {
    SimulatedDisk disk = BlockChain.createFormattedDisk(1);
    var chain = new BlockChain(1);
    try (ReplicaDirectory first = BlockChain.openDirectory(disk)) {
      chain.appendGroups(first, 20);
      BlockChain.writeSnapshot(first.getSnapshots(), chain.getPrefix(chain.getBlockCount()));
    }
    ReplicaDirectory directory = BlockChain.openDirectory(disk);
    disk.flipBit(
        disk.listFiles().stream().filter(name -> name.endsWith(".segment")).toList().get(1), 800);
    assertThatThrownBy(() -> BlockChain.readPositions(directory.getLog().newReader()))
        .isInstanceOf(LogDamageException.class);
    return directory;
  }
}
