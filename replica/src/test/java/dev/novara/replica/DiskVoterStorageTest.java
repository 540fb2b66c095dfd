package dev.novara.replica;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.protocol.Limits;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.runtime.Counters;
import dev.novara.protocol.runtime.WakeUpSignal;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.simulator.disk.SimulatedDisk;
import java.net.InetSocketAddress;
import java.util.Collections;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class DiskVoterStorageTest {
  private static final VenueSettings VENUE = new VenueSettings(1, 1, 10);
  private static final int TAIL_BYTES = 1 << 16;

  @Test
  void blockThatIsDamagedInMemoryStopsTheReplica() {
    var addresses =
        Collections.nCopies(Limits.REPLICA_COUNT, InetSocketAddress.createUnresolved("unused", 1));
    var settings = new ConsensusSettings(VENUE, addresses, 1, 1000, 1000, 1000, 100, 1, TAIL_BYTES);
    try (ReplicaDirectory directory =
        ReplicaDirectory.open(
            new SimulatedDisk(1),
            new ReplicaIdentity(1, 0, VENUE),
            StorageSettings.SMALL,
            () -> 0)) {
      var flushAgent =
          new FlushAgent(
              settings, directory, () -> 0, () -> {}, Counters.createInMemory(), (_, _) -> {});
      var storage =
          new DiskVoterStorage(
              directory, TAIL_BYTES, flushAgent, new WakeUpSignal(1), new LogRewriteLock());
      var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(0)]);
      int length = new BlockEncoder(1).encodeEpochStart(1, VENUE, buffer, 0);
      buffer.byteArray()[length - 1] ^= 1;
      storage.append(new BlockHeader().wrap(buffer, 0));
      flushAgent.doWork();

      assertThatThrownBy(storage::submitBlocks)
          .hasMessageContainingAll("block 1 was damaged in memory", "checksum");
    }
  }
}
