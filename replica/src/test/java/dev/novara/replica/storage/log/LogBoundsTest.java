package dev.novara.replica.storage.log;

import static dev.novara.replica.storage.disk.Disk.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.novara.replica.storage.BlockChain;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.StoredBytes;
import dev.novara.simulator.disk.SimulatedDisk;
import java.util.Arrays;
import java.util.SortedMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogBoundsTest {
  private final SimulatedDisk disk = BlockChain.createFormattedDisk(7);
  private final BlockChain chain = new BlockChain(7);
  private final ReplicaDirectory directory = BlockChain.openDirectory(disk);

  @BeforeEach
  void writeLog() throws Exception {
    chain.appendGroups(directory, 14);
    directory.recordLogEnd();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void detectsLastSegmentThatIsCutOrZeroedFromAnyPage(boolean isCut) {
    String name = directory.getLog().getSegments().getLast().getFileName();
    byte[] content = StoredBytes.readFiles(disk).get(name);
    assertThat(content.length).isGreaterThan(PAGE_BYTES);
    for (int length = 0; length < content.length; length += PAGE_BYTES) {
      SortedMap<String, byte[]> files = StoredBytes.readFiles(disk);
      files.put(
          name, Arrays.copyOf(Arrays.copyOf(content, length), isCut ? length : content.length));

      assertDamaged(StoredBytes.createDisk(files), name);
    }
  }

  @Test
  void detectsMissingLastSegmentWithoutASpare() {
    String name = directory.getLog().getSegments().getLast().getFileName();
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk);
    files.keySet().removeIf(other -> other.endsWith(".segment") && other.compareTo(name) >= 0);

    assertDamaged(StoredBytes.createDisk(files), name);
  }

  @Test
  void tellsAMissingStartFromAPrunedOne() {
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(chain.getBlockCount()));
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk);
    files.remove(directory.getLog().getSegments().getFirst().getFileName());
    SimulatedDisk damaged = StoredBytes.createDisk(files);

    assertThat(directory.archiveSegments(Long.MAX_VALUE)).isPositive();
    BlockChain.openDirectory(damaged);

    assertThat(LogBounds.findDefect(disk)).isNull();
    assertThat(LogBounds.findDefect(damaged)).startsWith("blocks 1 to ");
  }

  @Test
  void aStartLoadsTheRecordedFinalBlock() {
    int finalIndex = chain.getBlockCount() - 1;
    directory.getLog().advanceFinalBlockIndex(finalIndex);
    directory.getLog().sealTail();
    directory.getLog().sealTail();

    for (int startCount = 0; startCount < 2; startCount++) {
      disk.losePower();
      BlockLog log = BlockChain.openDirectory(disk).getLog();

      assertThat(log.getFinalBlockIndex()).isEqualTo(finalIndex);
      assertThatIllegalArgumentException().isThrownBy(() -> log.truncate(finalIndex - 1));
    }
  }

  @Test
  void blocksThatReplaceDamagedOnesAreNotRecordedAsFinal() throws Exception {
    directory.getLog().advanceFinalBlockIndex(chain.getBlockCount());
    directory.getLog().sealTail();
    disk.crashProcess();
    disk.flipBit(directory.getLog().getSegments().get(1).getFileName(), 10 * 8);
    ReplicaDirectory recovered = BlockChain.openDirectory(disk);
    long intactIndex = recovered.getLog().getFlushedBlockIndex();
    chain.truncate(intactIndex);
    chain.appendGroups(recovered, 20);

    disk.losePower();

    assertThat(BlockChain.openDirectory(disk).getLog().getFinalBlockIndex())
        .isLessThanOrEqualTo(intactIndex);
  }

  private static void assertDamaged(SimulatedDisk damaged, String name) {
    assertThat(LogBounds.findDefect(damaged)).contains(name);
    ReplicaDirectory recovered = BlockChain.openDirectory(damaged);
    assertThat(recovered.getRecoveryReport().outcome()).isEqualTo(Outcome.DAMAGED);
    assertThat(recovered.getMetadata().isEmpty()).isTrue();
  }
}
