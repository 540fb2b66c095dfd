package dev.novara.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.WakeUpSignal;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Limits;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.replica.storage.DamagedDirectory;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.simulator.disk.SimulatedDisk;
import java.net.InetSocketAddress;
import java.util.Collections;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskVoterStorageTest {
  private static final VenueSettings VENUE = new VenueSettings(1, 1, 10);
  private static final int TAIL_BYTES = 1 << 16;

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private long nowNanos;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void snapshotOfAnotherRestoresEpochStartIsOutsideTheHistory(boolean isRestarted) {
    var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(0)]);
    new BlockEncoder(1).encodeEpochStart(1, 7, VENUE, buffer, 0);
    BlockHeader block = new BlockHeader().wrap(buffer, 0);
    EpochHistory history = EpochHistory.EMPTY.withEntry(block.getEpochEntry());
    ReplicaDirectory first = openDirectory();
    try (var writer =
        first.getSnapshots().beginSnapshot(new LogPrefix(block.getPosition(), history))) {
      while (!writer.writeNextChunk()) {
        Thread.onSpinWait();
      }
    }
    if (isRestarted) {
      first.close();
    }

    try (ReplicaDirectory directory = isRestarted ? openDirectory() : first) {
      DiskVoterStorage storage = createStorage(directory, createFlushAgent(directory));

      assertThat(storage.hasSnapshotOutside(history)).isFalse();
      assertThat(
              storage.hasSnapshotOutside(
                  EpochHistory.EMPTY.withEntry(new EpochHistory.Entry(1, 1, 1, 8))))
          .isTrue();
    }
  }

  @Test
  void blockThatIsDamagedInMemoryStopsTheReplica() {
    try (ReplicaDirectory directory = openDirectory()) {
      FlushAgent flushAgent = createFlushAgent(directory);
      DiskVoterStorage storage = createStorage(directory, flushAgent);
      var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(0)]);
      int length = new BlockEncoder(1).encodeEpochStart(1, VENUE, buffer, 0);
      buffer.byteArray()[length - 1] ^= 1;
      storage.append(new BlockHeader().wrap(buffer, 0));
      flushAgent.doWork();

      assertThatThrownBy(storage::submitBlocks)
          .hasMessageContainingAll("block 1 was damaged in memory", "checksum");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repairRequestExpiresWhileTheFlushThreadIsBlocked(boolean isExpired) throws Exception {
    try (ReplicaDirectory directory = DamagedDirectory.openDirectory()) {
      FlushAgent flushAgent = createFlushAgent(directory);
      createStorage(directory, flushAgent).permitRepair(0, nowNanos);

      nowNanos += isExpired ? 10_000 : 9_999;
      flushAgent.doWork();

      assertThat(flushAgent.isDamageReported()).isEqualTo(!isExpired);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void delaysOfARepairRequestInTheNetworkAndTheFlushThreadAddUp(boolean isExpired)
      throws Exception {
    try (ReplicaDirectory directory = DamagedDirectory.openDirectory()) {
      FlushAgent flushAgent = createFlushAgent(directory);
      createStorage(directory, flushAgent).permitRepair(0, nowNanos - 6000);

      nowNanos += isExpired ? 4000 : 3999;
      flushAgent.doWork();

      assertThat(flushAgent.isDamageReported()).isEqualTo(!isExpired);
    }
  }

  private ReplicaDirectory openDirectory() {
    return ReplicaDirectory.open(
        disk, new ReplicaIdentity(1, 0, VENUE), StorageSettings.SMALL, () -> 0);
  }

  private FlushAgent createFlushAgent(ReplicaDirectory directory) {
    var addresses =
        Collections.nCopies(Limits.REPLICA_COUNT, InetSocketAddress.createUnresolved("unused", 1));
    var settings = new ConsensusSettings(VENUE, addresses, 1, 1000, 1000, 1000, 100, 1, TAIL_BYTES);
    return new FlushAgent(
        settings, directory, () -> nowNanos, () -> {}, Counters.createInMemory(), (_, _) -> {});
  }

  private static DiskVoterStorage createStorage(ReplicaDirectory directory, FlushAgent flushAgent) {
    return new DiskVoterStorage(
        directory, TAIL_BYTES, flushAgent, new WakeUpSignal(1), new LogRewriteLock());
  }
}
