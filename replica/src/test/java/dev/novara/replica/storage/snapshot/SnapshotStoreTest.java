package dev.novara.replica.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.block.BlockHash;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.BlockChain;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SnapshotStoreTest {
  private final SimulatedDisk disk = BlockChain.createFormattedDisk(5);
  private final BlockChain chain = new BlockChain(5);
  private final ReplicaDirectory directory = BlockChain.openDirectory(disk);
  private final SnapshotStore store = directory.getSnapshots();

  @Test
  void fallsBackToOlderSnapshotAfterAnyFlippedBit() throws Exception {
    chain.appendGroups(directory, 5);
    BlockChain.writeSnapshot(store, chain.getPrefix(2));
    BlockChain.writeSnapshot(store, chain.getPrefix(4));
    String name = "0000000000000000004.snapshot";
    int contentBytes = BlockChain.createContent(chain.getPrefix(4)).length;
    for (long position :
        List.of(0, 4, 6, 7, 8, 16, 24, 28, 32, 84, contentBytes / 2 + 100, contentBytes + 100)) {
      disk.flipBit(name, position * 8);
      assertThat(
              store.loadNewestAtOrBefore(
                  Long.MAX_VALUE,
                  content ->
                      assertThat(content)
                          .hasBinaryContent(BlockChain.createContent(chain.getPrefix(2)))))
          .isEqualTo(chain.getPrefix(2));
      disk.flipBit(name, position * 8);
    }
    assertThat(store.loadNewestAtOrBefore(Long.MAX_VALUE, content -> {}))
        .isEqualTo(chain.getPrefix(4));
  }

  @Test
  void thinsOldSnapshotsAndKeepsOneThatTheLogContinues() throws Exception {
    chain.appendGroups(directory, 150);
    for (int index = 1; index <= chain.getBlockCount(); index++) {
      BlockChain.writeSnapshot(store, chain.getPrefix(index));
      if (index == 100) {
        directory.archiveSegments(40);
      }
    }
    long baseIndex = directory.getLog().getFirstBlockIndex() - 1;
    assertThat(baseIndex).isPositive();
    assertThat(store.listSnapshots())
        .hasSizeBetween(6, 18)
        .startsWith((long) chain.getBlockCount(), chain.getBlockCount() - 1L);
    assertThat(store.listSnapshots().getLast()).isBetween(baseIndex, 100L);

    long step = chain.getBlock(200).getLastStep();
    long expectedIndex =
        store.listSnapshots().stream()
            .filter(index -> chain.getBlock(index).getLastStep() <= step)
            .findFirst()
            .orElseThrow();
    assertThat(store.loadNewestAtOrBefore(step, content -> {}))
        .isEqualTo(chain.getPrefix(expectedIndex));
    assertThat(store.loadNewestAtOrBefore(0, content -> {})).isNull();
  }

  @Test
  void leavesNoGapThatTakesMinutesToReplay() throws Exception {
    chain.appendGroups(directory, 60);
    store.setStepEstimator(blockIndex -> blockIndex * 30_000_000);
    for (int index = 1; index <= chain.getBlockCount(); index++) {
      BlockChain.writeSnapshot(store, chain.getPrefix(index));
    }

    List<Long> indexes = store.listSnapshots();
    assertThat(indexes).hasSizeLessThan(chain.getBlockCount() / 2);
    for (int rank = 1; rank < indexes.size(); rank++) {
      assertThat(indexes.get(rank - 1) - indexes.get(rank)).isLessThanOrEqualTo(4);
    }
  }

  @Test
  void keepsAPeersSnapshotThatPrecedesTheSnapshotsOfATruncatedLog() throws Exception {
    chain.appendGroups(directory, 100);
    for (int index : List.of(10, 30, 60)) {
      BlockChain.writeSnapshot(store, chain.getPrefix(index));
    }
    directory.getLog().truncate(15);

    BlockChain.writeSnapshot(store, chain.getPrefix(20));
    directory.restartLogAfter(chain.getPrefix(20));

    assertThat(store.listSnapshots()).contains(20L);
  }

  @Test
  void readsContentInPartsOfAnyLength() throws Exception {
    chain.appendGroups(directory, 3);
    BlockChain.writeSnapshot(store, chain.getPrefix(3));
    byte[] expected = BlockChain.createContent(chain.getPrefix(3));
    byte[] actual = new byte[expected.length];
    try (SnapshotFile file = store.openNewestFile()) {
      for (int position = 0; !file.isAtEnd(); position += 1001) {
        file.read(actual, position, 1001);
      }
      assertThat(file.read(actual, 0, 1)).isZero();
    }
    assertThat(actual).isEqualTo(expected);
  }

  @Test
  void writesFullChunksWhileTheContentGrows() throws Exception {
    chain.appendGroups(directory, 1);
    int chunkBytes = store.getChunkBytes();
    byte[] expected = new byte[9 * chunkBytes / 2];
    new SplittableRandom(1).nextBytes(expected);
    int earlyChunkCount = 0;

    try (SnapshotWriter writer = store.beginSnapshot(chain.getPrefix(1))) {
      for (int offset = 0; offset < expected.length; offset += chunkBytes / 2) {
        writer.write(expected, offset, chunkBytes / 2);
        if (writer.hasFullChunk()) {
          writer.writeFullChunk();
          earlyChunkCount++;
        }
      }
      assertThat(store.listSnapshots()).isEmpty();
      writer.writeAllChunks();
    }

    assertThat(earlyChunkCount).isEqualTo(3);
    assertThat(
            store.loadNewestAtOrBefore(
                Long.MAX_VALUE, content -> assertThat(content).hasBinaryContent(expected)))
        .isEqualTo(chain.getPrefix(1));
  }

  @Test
  void closeDiscardsIncompleteSnapshot() throws Exception {
    chain.appendGroups(directory, 1);
    List<String> names = disk.listFiles();
    try (SnapshotWriter writer = store.beginSnapshot(chain.getPrefix(1))) {
      writer.write(new byte[30_000]);
      assertThat(writer.writeNextChunk()).isFalse();
    }
    assertThat(disk.listFiles()).isEqualTo(names);
  }

  @Test
  void aLogAndASnapshotHoldAMillionEpochs() {
    int epochCount = 1_100_000;
    EpochHistory history = EpochHistory.EMPTY;
    for (int epoch = 1; epoch <= epochCount; epoch++) {
      history = history.withEpoch(epoch, 1, epoch);
    }
    var prefix =
        new LogPrefix(new LogPosition(epochCount, 0, epochCount, BlockHash.ZERO, 0), history);
    BlockChain.writeSnapshot(store, prefix);
    directory.restartLogAfter(prefix);
    directory.close();

    try (ReplicaDirectory reopened = BlockChain.openDirectory(disk)) {
      assertThat(reopened.getLog().getEpochHistory().countCommonEntries(history))
          .isEqualTo(epochCount);
      assertThat(reopened.getSnapshots().loadNewestAtOrBefore(0, _ -> {}).position())
          .isEqualTo(prefix.position());
    }
  }
}
