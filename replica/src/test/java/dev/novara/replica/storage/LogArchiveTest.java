package dev.novara.replica.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LogArchiveTest {
  private final SimulatedDisk disk = BlockChain.createFormattedDisk(1);
  private final ReplicaDirectory directory = BlockChain.openDirectory(disk);
  private final BlockChain chain = new BlockChain(1);

  @BeforeEach
  void pruneTwice() throws Exception {
    for (int count = 0; count < 2; count++) {
      chain.appendGroups(directory, 30);
      directory.getLog().advanceFinalBlockIndex(chain.getBlockCount());
      BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(chain.getBlockCount()));
      assertThat(directory.archiveSegments(Long.MAX_VALUE)).isPositive();
    }
  }

  @Test
  void readsEveryPrunedBlockAndNeedsNoOlderFile() {
    List<String> names =
        disk.listArchivedFiles().stream().filter(name -> name.endsWith(".segment")).toList();
    long lastIndex = directory.getLog().getFirstBlockIndex() - 1;
    try (LogArchive.Reader reader = directory.getArchive().newReader()) {
      for (long index = 1; index <= lastIndex; index++) {
        assertThat(reader.readBlock(index).getPosition())
            .isEqualTo(chain.getBlock(index).getPosition());
      }
    }
    names.subList(0, names.size() - 1).forEach(disk.openArchive()::delete);
    try (LogArchive.Reader reader = directory.getArchive().newReader()) {
      assertThat(reader.readBlock(lastIndex).getBlockIndex()).isEqualTo(lastIndex);
      assertThatThrownBy(() -> reader.readBlock(1)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void ignoresASnapshotOfAReplacedHistory() {
    long blockIndex = directory.getLog().getFirstBlockIndex() - 2;
    long step = chain.getBlock(blockIndex).getLastStep();
    LogPrefix expected = directory.getArchive().loadNewestAtOrBefore(step, _ -> {});
    assertThat(expected).isNotNull();

    LogPrefix prefix = chain.getPrefix(blockIndex);
    List<EpochHistory.Entry> entries = prefix.history().entries();
    EpochHistory.Entry last = entries.getLast();
    var otherEpoch =
        new EpochHistory.Entry(
            last.epoch(), last.firstStep(), last.firstBlockIndex(), last.id() + 1);
    var otherPrefix =
        new LogPrefix(
            prefix.position(),
            prefix.history().getFirstEntries(entries.size() - 1).withEntry(otherEpoch));
    BlockChain.writeSnapshot(directory.getSnapshots(), otherPrefix);
    assertThat(directory.getSnapshots().loadNewestAtOrBefore(step, _ -> {})).isEqualTo(otherPrefix);
    disk.archive(SnapshotStore.formatName(blockIndex));
    assertThat(directory.getArchive().loadNewestAtOrBefore(step, _ -> {})).isEqualTo(expected);
  }
}
