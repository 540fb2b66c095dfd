package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.VenueSettings;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  /** The simulator tolerates an unreadable block only on a disk with this flag. */
  @Test
  void flippedBitMovesWithTheImage() {
    var disk = new SimulatedDisk(1);
    ReplicaDirectory.format(disk, new ReplicaIdentity(1, 0, new VenueSettings(1, 1, 16)));
    SimulatedDisk.Image intact = disk.copyImage();
    disk.flipRandomBit();

    var other = new SimulatedDisk(2);
    other.restoreImage(disk.copyImage());
    disk.restoreImage(intact);

    assertThat(disk.hasFlippedBit()).isFalse();
    assertThat(other.hasFlippedBit()).isTrue();
    other.wipe();
    assertThat(other.hasFlippedBit()).isFalse();
  }
}
