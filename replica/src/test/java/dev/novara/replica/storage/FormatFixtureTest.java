package dev.novara.replica.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.BlockValidator;
import dev.novara.replica.storage.RecoveryReport.Outcome;
import dev.novara.replica.storage.disk.FileSystemDisk;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.LogReader;
import dev.novara.replica.storage.snapshot.SnapshotWriter;
import dev.novara.simulator.disk.SimulatedDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stored files must stay readable. A format change needs a new version and a new fixture. */
class FormatFixtureTest {
  private static final int[] STEP_COUNTS = {1, 0, 11, 40, 300, 5, 64};

  private final SortedMap<String, byte[]> files = StoredBytes.readFixture();

  /** Writes a fixture of the current format into the directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws Exception {
    var disk = new FileSystemDisk(Path.of(arguments[0]));
    ReplicaDirectory.format(disk, BlockChain.IDENTITY);
    var encoder = new BlockEncoder(300, 2);
    var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(300)]);
    try (ReplicaDirectory directory = BlockChain.openDirectory(disk)) {
      BlockLog log = directory.getLog();
      for (int epoch : new int[] {3, 7}) {
        directory.getMetadata().storePromise(epoch, -5);
        log.append(buffer, 0, encoder.encodeEpochStart(epoch, BlockChain.VENUE, buffer, 0));
        for (int index = 0; index < STEP_COUNTS.length; index++) {
          log.append(
              buffer,
              0,
              encoder.encodeSteps(
                  createSteps(encoder.getCursor().getLastStep() + 1, STEP_COUNTS[index]),
                  0,
                  STEP_COUNTS[index],
                  buffer,
                  0));
          if (index % 2 == 0) {
            log.flush();
            directory.getMaintenanceAgent().doWork();
          }
          if (index == 4) {
            try (SnapshotWriter writer =
                directory
                    .getSnapshots()
                    .beginSnapshot(
                        new LogPrefix(log.getFlushedPosition(), log.getEpochHistory()))) {
              writer.write(("epoch " + epoch).getBytes(UTF_8));
              writer.writeNextChunk();
              writer.writeNextChunk();
            }
          }
        }
      }
      log.sealTail();
    }
  }

  @Test
  void readsVersion1() {
    ReplicaDirectory directory = BlockChain.openDirectory(StoredBytes.createDisk(files));
    assertThat(directory.getRecoveryReport().outcome()).isEqualTo(Outcome.INTACT);
    assertThat(directory.getMetadata().getPromisedEpoch()).isEqualTo(7);
    assertThat(MetadataRecord.decode(new UnsafeBuffer(files.get("metadata")), 0).restoreId())
        .isEqualTo(-5);
    assertThat(directory.getLog().getEpochHistory())
        .isEqualTo(EpochHistory.EMPTY.withEpoch(3, 1, 1).withEpoch(7, 422, 9));
    LogPrefix snapshot =
        directory
            .getSnapshots()
            .loadNewestAtOrBefore(
                Long.MAX_VALUE,
                content -> assertThat(content).hasBinaryContent("epoch 7".getBytes(UTF_8)));
    assertThat(snapshot.position().lastStep()).isEqualTo(773);

    LogReader reader = directory.getLog().newReader();
    for (int count = 0; count < 16; count++) {
      BlockHeader block = reader.readFlushedBlock();
      var steps = new StepBatch(block.getStepCount());
      new BlockDecoder().decodeSteps(block, steps);
      assertThat(new BlockValidator().isHashValid(block)).isTrue();
      assertThat(steps.getWords())
          .isEqualTo(createSteps(block.getFirstStep(), block.getStepCount()).getWords());
    }
    assertThat(directory.getLog().getFlushedPosition().lastStep()).isEqualTo(842);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"metadata", "0000000000000000001.segment", "0000000000000000014.snapshot"})
  void refusesUnknownVersionBeforeAnyWrite(String name) {
    int version = name.endsWith(".snapshot") ? 2 : 4;
    files.get(name)[7] = (byte) (version + 1);
    StoredBytes.updateChecksums(files.get(name));
    SimulatedDisk disk = StoredBytes.createDisk(files);
    disk.crashAfter(0);
    assertThatThrownBy(() -> BlockChain.openDirectory(disk))
        .isInstanceOf(UnsupportedVersionException.class)
        .hasMessageContainingAll("version " + (version + 1), "version " + version);
  }

  /** Returns steps of every type, with values of many widths. */
  private static StepBatch createSteps(long firstStep, int count) {
    var steps = new StepBatch(count);
    for (long step = firstStep; step < firstStep + count; step++) {
      int type = (int) (step % 11);
      long id = step % 97 == 0 ? Long.MAX_VALUE - step : step / 10 + 1;
      boolean hasPrice = List.of(1, 2, 4, 5, 8).contains(type);
      steps.add(
          (int) (step % 10),
          type,
          (int) (step % 4),
          id,
          hasPrice ? (int) (1000 + step * step % 61 - step % 13 * 100) : 0,
          type == 6 || type > 8 ? 0 : 1 << (int) (step % 32),
          type >= 6 && type <= 8 ? step / 3 : 0);
    }
    return steps;
  }
}
