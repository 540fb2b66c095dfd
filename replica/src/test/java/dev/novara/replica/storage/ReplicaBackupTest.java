package dev.novara.replica.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.Incarnations;
import dev.novara.protocol.NovaraException;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.Arrays;
import java.util.SortedMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaBackupTest {
  private final BlockChain chain = new BlockChain(1);
  private final SimulatedDisk source = BlockChain.createFormattedDisk(1);
  private final SimulatedDisk backup = new SimulatedDisk(2);
  private final SimulatedDisk target = new SimulatedDisk(3);
  private long finalBlockIndex;
  private ReplicaBackup.Contents contents;

  @BeforeEach
  void createBackupWithUnfinalizedBlocks() throws Exception {
    try (ReplicaDirectory directory = BlockChain.openDirectory(source)) {
      chain.appendGroups(directory, 10);
      finalBlockIndex = chain.getBlockCount();
      directory.getLog().advanceFinalBlockIndex(finalBlockIndex);
      chain.appendGroups(directory, 10);
      directory.getLog().sealTail();
      directory.getMaintenanceAgent().doWork();
    }
    contents = ReplicaBackup.createBackup(source, backup);
  }

  @Test
  void restoreKeepsOnlyFinalBlocksAndStartsTheNextGeneration() {
    assertThat(restoreBackup(backup))
        .isEqualTo(contents)
        .isEqualTo(
            new ReplicaBackup.Contents(
                finalBlockIndex,
                chain.getBlock(finalBlockIndex).getLastStep(),
                chain.getBlock(chain.getBlockCount()).getLastStep(),
                true));

    assertThat(new StoredLog(target).findFinalStep()).isEqualTo(contents.finalStep());
    try (ReplicaDirectory directory = BlockChain.openDirectory(target)) {
      assertThat(BlockChain.readPositions(directory.getLog().newReader()))
          .isEqualTo(chain.getPositions().subList(0, (int) finalBlockIndex));
      assertThat(directory.getMetadata().isEmpty()).isFalse();
      assertThat(directory.getMetadata().getPromisedEpoch())
          .isEqualTo(Incarnations.getInitialPromise(1));
    }
  }

  /** A forced election could adopt such a log, although an omitted step may have been revoked. */
  @Test
  void lossOfTheLastRestoredSegmentBringsNoOmittedBlockBack() throws Exception {
    for (int finalGroupCount = 0; finalGroupCount < 30; finalGroupCount++) {
      var blocks = new BlockChain(finalGroupCount);
      SimulatedDisk replica = BlockChain.createFormattedDisk(1);
      long lastFinalIndex;
      try (ReplicaDirectory directory = BlockChain.openDirectory(replica)) {
        blocks.appendGroups(directory, finalGroupCount);
        lastFinalIndex = blocks.getBlockCount();
        directory.getLog().advanceFinalBlockIndex(lastFinalIndex);
        blocks.appendGroups(directory, 3);
        directory.getLog().sealTail();
      }
      var restored = new SimulatedDisk(4);
      ReplicaBackup.restoreBackup(
          replica, restored, BlockChain.IDENTITY, BlockChain.SETTINGS, () -> 0);
      SortedMap<String, byte[]> files = StoredBytes.readFiles(restored);
      files.remove(findLastSegment(files));

      try (ReplicaDirectory directory = BlockChain.openDirectory(StoredBytes.createDisk(files))) {
        assertThat(directory.getLog().getFlushedBlockIndex()).isLessThanOrEqualTo(lastFinalIndex);
      }
    }
  }

  @Test
  void refusesABackupWhoseLastSegmentIsShortAtAnyLength() {
    SortedMap<String, byte[]> files = StoredBytes.readFiles(backup);
    String name = findLastSegment(files);
    byte[] content = files.get(name);
    for (int length = 0; length < content.length; length += Disk.PAGE_BYTES) {
      files.put(name, Arrays.copyOf(content, length));
      assertIsRefused(files, name + " has " + length + " bytes");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesABackupOrAReplicaDirectoryWithoutItsLastSegment(boolean isBackup) {
    SortedMap<String, byte[]> files = StoredBytes.readFiles(isBackup ? backup : source);
    String name = findLastSegment(files);
    files.remove(name);

    assertIsRefused(files, name + " is missing");
  }

  private void assertIsRefused(SortedMap<String, byte[]> files, String cause) {
    assertThatThrownBy(() -> restoreBackup(StoredBytes.createDisk(files)))
        .isInstanceOf(NovaraException.class)
        .hasMessageContaining(cause);
    assertThat(ReplicaDirectory.hasReplicaState(target)).isFalse();
  }

  private ReplicaBackup.Contents restoreBackup(Disk disk) {
    return ReplicaBackup.restoreBackup(
        disk, target, BlockChain.IDENTITY, BlockChain.SETTINGS, () -> 0);
  }

  private static String findLastSegment(SortedMap<String, byte[]> files) {
    return files.keySet().stream()
        .filter(name -> name.endsWith(FileNames.SEGMENT_SUFFIX) && files.get(name).length > 0)
        .toList()
        .getLast();
  }
}
