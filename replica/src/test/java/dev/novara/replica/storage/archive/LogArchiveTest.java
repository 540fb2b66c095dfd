package dev.novara.replica.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.BlockChain;
import dev.novara.replica.storage.DirectoryInspection;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.StoredBytes;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.StoredLog;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.ForwardingDisk;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.GroupHeader;
import dev.novara.replica.storage.log.LogPrefix;
import dev.novara.replica.storage.log.Segment;
import dev.novara.replica.storage.snapshot.SnapshotFile;
import dev.novara.replica.storage.snapshot.SnapshotStore;
import dev.novara.simulator.disk.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LogArchiveTest {
  private final SimulatedDisk disk = BlockChain.createFormattedDisk(1);
  private Consumer<String> archivalListener = _ -> {};
  private final ReplicaDirectory directory =
      BlockChain.openDirectory(
          new ForwardingDisk(disk) {
            @Override
            public void addToArchive(String name, String archivedName) {
              archivalListener.accept(name);
              super.addToArchive(name, archivedName);
            }
          });
  private final BlockChain chain = new BlockChain(1);

  @BeforeEach
  void pruneTwice() throws Exception {
    for (int count = 0; count < 2; count++) {
      appendFinalDay(directory, chain);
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void segmentThatAnIdleLogClosesShowsItsLastStepAsFinal(boolean isFull) throws Exception {
    SimulatedDisk replica = BlockChain.createFormattedDisk(2);
    var settings = new StorageSettings(isFull ? 16 << 10 : 1 << 20, 8 << 10, 16 << 10, 0);
    var blocks = new BlockChain(2);
    try (ReplicaDirectory target = BlockChain.openDirectory(replica, settings)) {
      BlockLog log = target.getLog();
      blocks.appendGroups(target, 3);
      String name = log.getSegments().getLast().getFileName();
      log.advanceFinalBlockIndex(blocks.getBlockCount());
      log.requestRoll();
      log.rollIfRequested();

      assertThat(log.getSegments().getLast().getFileName()).isNotEqualTo(name);
      Disk copy = StoredBytes.createDisk(Map.of(name, StoredBytes.readFiles(replica).get(name)));
      assertThat(StoredLog.openWithArchive(copy).findFinalStep())
          .isEqualTo(log.getFlushedPosition().lastStep());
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
    assertThat(StoredLog.openWithArchive(disk).loadNewestAtOrBefore(step, _ -> {}))
        .isEqualTo(expected);
  }

  @Test
  void blocksBeforeAPeersSnapshotStayReadable() throws Exception {
    long lastIndex = chain.getBlockCount();
    for (int count = 0; count < 20; count++) {
      chain.addBlock();
    }
    LogPrefix installed = chain.getPrefix(chain.getBlockCount());
    BlockChain.writeSnapshot(directory.getSnapshots(), installed);
    directory.restartLogAfter(installed);
    appendFinalDay(directory, chain);
    directory.archiveSegments(Long.MAX_VALUE);

    try (LogArchive.Reader reader = directory.getArchive().newReader()) {
      for (long index = 1; index <= lastIndex; index++) {
        BlockHeader expected = chain.getBlock(index);
        assertThat(reader.readBlock(index).getPosition()).isEqualTo(expected.getPosition());
        if (expected.getStepCount() > 0) {
          assertThat(reader.readBlockOfStep(expected.getFirstStep()).getBlockIndex())
              .isEqualTo(index);
        }
      }
      assertThatThrownBy(() -> reader.readBlock(lastIndex + 1))
          .isInstanceOf(MalformedDataException.class);
    }
    var expected = new ArrayList<>(chain.getPositions());
    expected.subList((int) lastIndex, (int) lastIndex + 20).clear();
    assertThat(readPositions(disk)).isEqualTo(expected);
    assertThat(readPositions(disk.openArchive())).isEqualTo(expected.subList(0, countArchived(20)));
    DirectoryInspection inspection = DirectoryInspection.inspect(disk);
    assertThat(inspection.defects()).isEmpty();
    assertThat(inspection.notes())
        .containsExactly(
            "steps %d to %d are not in the archive"
                .formatted(
                    chain.getBlock(lastIndex).getLastStep() + 1, installed.position().lastStep()));
  }

  @Test
  void archivesOfAReplicaAndItsReplacementShareNoName() throws Exception {
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk.openArchive());
    int gapBlockCount = chain.getBlockCount() - countArchived(0);
    SimulatedDisk replacement = BlockChain.createFormattedDisk(2);
    long lastIndex;
    try (ReplicaDirectory other = BlockChain.openDirectory(replacement)) {
      LogPrefix installed = chain.getPrefix(chain.getBlockCount());
      BlockChain.writeSnapshot(other.getSnapshots(), installed);
      other.restartLogAfter(installed);
      appendFinalDay(other, chain);
      other.archiveSegments(Long.MAX_VALUE);
      lastIndex = other.getLog().getFirstBlockIndex() - 1;
    }
    assertThat(replacement.listArchivedFiles()).doesNotContainAnyElementsOf(files.keySet());

    files.putAll(StoredBytes.readFiles(replacement.openArchive()));
    SimulatedDisk copy = StoredBytes.createDisk(files);
    assertThat(readPositions(copy))
        .hasSize((int) (lastIndex - gapBlockCount))
        .isSubsetOf(chain.getPositions());
    assertThat(DirectoryInspection.inspect(copy).defects())
        .singleElement()
        .asString()
        .startsWith(
            "steps %d to %d are not in the archive"
                .formatted(
                    chain.getBlock(countArchived(0)).getLastStep() + 1,
                    chain.getBlock(countArchived(0) + gapBlockCount).getLastStep()));
  }

  @Test
  void readsTheNamesOfEarlierReleases() {
    Disk archive = disk.openArchive();
    for (StoredFile file : StoredFile.listFiles(archive)) {
      archive.rename(file.name(), FileNames.formatName(file.number(), file.suffix()) + ".1");
    }
    assertThat(readPositions(disk)).isEqualTo(chain.getPositions());
  }

  @Test
  void ignoresTheBlocksOfAnotherRestoreWithTheSameEpoch() {
    SimulatedDisk lost = createPrunedDisk(1);
    SimulatedDisk current = createPrunedDisk(2);
    String name = StoredFile.listArchivedFiles(current).getFirst().name();
    Disk archive = current.openArchive();
    archive.delete(name);
    StoredBytes.readFiles(lost.openArchive())
        .forEach(
            (lostName, content) -> {
              try (Disk.File file = archive.open(lostName, Disk.Mode.CREATE)) {
                file.write(ByteBuffer.wrap(content), 0);
              }
            });

    try (ReplicaDirectory reopened = BlockChain.openDirectory(current);
        LogArchive.Reader reader = reopened.getArchive().newReader()) {
      assertThat(reader.readBlockOfStep(1)).isNull();
      assertThatThrownBy(() -> reader.readBlock(2)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void failedArchivalChangesNothingAndEndsNoAgent() throws Exception {
    appendFinalDay(directory, chain);
    long firstIndex = directory.getLog().getFirstBlockIndex();
    archivalListener =
        name -> {
          throw new ArchiveFailureException("cannot add " + name, new IOException());
        };

    assertThatThrownBy(() -> directory.archiveSegments(Long.MAX_VALUE))
        .isInstanceOf(ArchiveFailureException.class);
    assertThat(directory.getLog().getFirstBlockIndex()).isEqualTo(firstIndex);
    assertThat(directory.getMetadata().getBounds().firstBlockIndex()).isEqualTo(firstIndex);

    directory.restartLogAfter(chain.getPrefix(chain.getBlockCount()));
    appendFinalDay(directory, chain);
    archivalListener = _ -> {};
    directory.archiveSegments(Long.MAX_VALUE);
    assertThat(readPositions(disk)).isEqualTo(chain.getPositions());
  }

  @Test
  void skipsASnapshotThatIsDeletedDuringThePrune() throws Exception {
    appendFinalDay(directory, chain);
    archivalListener =
        name -> {
          if (name.endsWith(FileNames.SNAPSHOT_SUFFIX)) {
            disk.delete(name);
          }
        };

    assertThat(directory.archiveSegments(Long.MAX_VALUE)).isPositive();
    assertThat(readPositions(disk)).isEqualTo(chain.getPositions());
  }

  @Test
  void pruneAndInspectionNameADamagedSegment() throws Exception {
    appendFinalDay(directory, chain);
    directory.getLog().getMaintenance().completeCompaction();
    assertThat(directory.getArchive().pollDefect()).isNull();
    Segment segment = directory.getLog().getSegments().get(1);
    disk.flipBit(segment.getFileName(), 8 * (GroupHeader.BYTES + 20));

    assertThat(directory.archiveSegments(Long.MAX_VALUE)).isPositive();

    String name = "-" + segment.sequence() + "-";
    assertThat(directory.getArchive().pollDefect()).contains(name, "is damaged");
    assertThat(directory.discardDamagedBlocks()).isFalse();
    assertThat(DirectoryInspection.inspect(disk).defects())
        .singleElement()
        .asString()
        .contains(name);
  }

  @Test
  void inspectionFindsDamageToAnyArchivedFile() {
    SimulatedDisk archive = disk.openArchive();
    for (StoredFile file : StoredFile.listFiles(archive)) {
      String name = file.name();
      archive.flipBit(name, 8 * 100);
      assertThat(DirectoryInspection.inspect(disk).defects()).anyMatch(text -> text.contains(name));
      assertThat(DirectoryInspection.inspect(archive).defects())
          .anyMatch(text -> text.contains(name));
      archive.flipBit(name, 8 * 100);
    }
    assertThat(DirectoryInspection.inspect(disk).defects()).isEmpty();
  }

  @Test
  void copyOfAnArchiveShowsThatItsLastFileIsCut() {
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk.openArchive());
    assertThat(StoredLog.openWithArchive(StoredBytes.createDisk(files)).findLossDefect()).isNull();
    String name =
        files.keySet().stream().filter(each -> each.endsWith(".segment")).toList().getLast();
    byte[] content = files.get(name);
    for (int length = 0; length < content.length; length += Disk.PAGE_BYTES) {
      files.put(name, Arrays.copyOf(content, length));
      assertThat(StoredLog.openWithArchive(StoredBytes.createDisk(files)).findLossDefect())
          .contains(name);
    }
  }

  @Test
  void copyOfAnArchiveShowsThatItLacksItsLastFiles() {
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk.openArchive());
    List<String> names = listSegments(files);
    for (String name : names.reversed().subList(0, names.size() - 1)) {
      files.remove(name);
      SimulatedDisk copy = StoredBytes.createDisk(files);
      assertThat(StoredLog.openWithArchive(copy).findLossDefect()).contains("lacks");
      assertThat(DirectoryInspection.inspect(copy).defects()).anyMatch(t -> t.contains("lacks"));
    }
  }

  @Test
  void inspectionOfACopyNamesAnyMissingFile() {
    for (StoredFile file : StoredFile.listArchivedFiles(disk)) {
      SortedMap<String, byte[]> files = StoredBytes.readFiles(disk.openArchive());
      files.remove(file.name());
      assertThat(DirectoryInspection.inspect(StoredBytes.createDisk(files)).defects())
          .anyMatch(text -> text.contains(file.name()));
    }
  }

  @Test
  void inspectionOfAReplicaNamesAnyMissingArchivedFile() {
    Disk archive = disk.openArchive();
    for (StoredFile file : StoredFile.listArchivedFiles(disk)) {
      archive.rename(file.name(), "moved");
      assertThat(DirectoryInspection.inspect(disk).defects())
          .anyMatch(text -> text.contains(file.name()));
      archive.rename("moved", file.name());
    }
  }

  @Test
  void archiveOfAReplicaMayLackItsFirstNames() throws Exception {
    extendArchive(directory.getLog().getFlushedPosition().lastStep());
    appendFinalDay(directory, chain);
    directory.archiveSegments(Long.MAX_VALUE);

    assertFirstNamesMayBeDeleted();
  }

  private void assertFirstNamesMayBeDeleted() {
    for (String name : disk.listArchivedFiles().stream().sorted().toList()) {
      disk.openArchive().delete(name);
      assertThat(DirectoryInspection.inspect(disk).defects()).isEmpty();
    }
  }

  @Test
  void copyOfAnArchiveMayLackItsFirstNames() {
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk.openArchive());
    while (listSegments(files).size() > 1) {
      files.pollFirstEntry();
      assertThat(DirectoryInspection.inspect(StoredBytes.createDisk(files)).defects()).isEmpty();
    }
  }

  @Test
  void rangeSortsBeforeASnapshotThatPrecedesItsSegments() throws Exception {
    for (int count = 0; count < 20; count++) {
      chain.addBlock();
    }
    LogPrefix installed = chain.getPrefix(chain.getBlockCount());
    BlockChain.writeSnapshot(directory.getSnapshots(), installed);
    directory.restartLogAfter(installed);
    appendFinalDay(directory, chain);
    directory.archiveSegments(Long.MAX_VALUE);

    assertFirstNamesMayBeDeleted();
  }

  @Test
  void filesOfALongerHistoryNeitherHideNorCauseALoss() {
    SortedMap<String, byte[]> files = createArchive("0 0 0 0", 1, 2000);
    SortedMap<String, byte[]> otherFiles = createArchive("0 1", 1, 5000);
    files.putAll(otherFiles);
    assertThat(DirectoryInspection.inspect(StoredBytes.createDisk(files)).defects()).isEmpty();

    files.keySet().removeAll(listSegments(otherFiles));
    assertThat(DirectoryInspection.inspect(StoredBytes.createDisk(files)).defects()).isNotEmpty();
  }

  @Test
  void copyOfTheArchivesOfTwoClustersIsRefused() throws Exception {
    SimulatedDisk otherDisk = BlockChain.createFormattedDisk(2);
    var otherChain = new BlockChain(2);
    otherChain.setEpochId(7);
    try (ReplicaDirectory other = BlockChain.openDirectory(otherDisk)) {
      appendFinalDay(other, otherChain);
      other.archiveSegments(Long.MAX_VALUE);
    }
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk.openArchive());
    files.putAll(StoredBytes.readFiles(otherDisk.openArchive()));

    assertThatThrownBy(() -> StoredLog.openWithArchive(StoredBytes.createDisk(files)))
        .hasMessageContaining("2 histories");
  }

  @Test
  void snapshotShowsThatACopyWithoutRangesLacksItsLastSegments() {
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk.openArchive());
    files.keySet().removeIf(name -> name.endsWith(".range"));
    assertThat(StoredLog.openWithArchive(StoredBytes.createDisk(files)).findLossDefect()).isNull();

    files.keySet().removeAll(listSegments(files).stream().skip(1).toList());

    assertThat(StoredLog.openWithArchive(StoredBytes.createDisk(files)).findLossDefect())
        .contains("which its newest snapshot covers");
  }

  @Test
  void startRepairsTheOldestSnapshotOfAPrunedLog() throws Exception {
    appendFinalDay(directory, chain);
    String oldestName =
        SnapshotStore.formatName(directory.getSnapshots().listSnapshots().getLast());
    directory.close();
    disk.flipBit(oldestName, 8 * 150);

    for (int startCount = 1; startCount <= 2; startCount++) {
      try (ReplicaDirectory restarted = BlockChain.openDirectory(disk)) {
        assertThat(restarted.verifyNextSnapshot()).isTrue();
        assertThat(restarted.getDamagedBlockIndex())
            .isEqualTo(restarted.getLog().getFirstBlockIndex() - 1);
        assertThat(restarted.discardDamagedBlocks()).isFalse();
      }
    }
    try (ReplicaDirectory restarted = BlockChain.openDirectory(disk)) {
      assertThat(restarted.verifyNextSnapshot()).isTrue();
      restarted.permitRepair();
      assertThat(restarted.discardDamagedBlocks()).isTrue();
      assertThat(restarted.getDamagedBlockIndex()).isZero();
    }

    assertThat(DirectoryInspection.inspect(disk).defects()).as("defects").isEmpty();
  }

  @Test
  @ExpectedToFail(
      value =
          "a prune need not leave a snapshot at the log's start, and no file records that it did",
      failure = "damaged block")
  void startNoticesThatTheOldestSnapshotOfAPrunedLogIsDeleted() throws Exception {
    appendFinalDay(directory, chain);
    disk.delete(SnapshotStore.formatName(directory.getSnapshots().listSnapshots().getLast()));
    directory.close();

    try (ReplicaDirectory restarted = BlockChain.openDirectory(disk)) {
      restarted.verifyNextSnapshot();

      assertThat(restarted.getDamagedBlockIndex()).as("damaged block").isPositive();
    }
  }

  @Test
  void emptyFirstSegmentOfAReplacementIsNotThePredecessorOfAPeersSegment() throws Exception {
    SimulatedDisk replacement = BlockChain.createFormattedDisk(2);
    try (ReplicaDirectory target = BlockChain.openDirectory(replacement)) {
      LogPrefix installed = chain.getPrefix(directory.getLog().getFirstBlockIndex() - 1);
      BlockChain.writeSnapshot(target.getSnapshots(), installed);
      target.restartLogAfter(installed);
      target.getLog().getMaintenance().completeCleanup();
    }
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk.openArchive());
    files.keySet().removeIf(name -> name.endsWith(".range") || name.contains("-1-"));
    files.putAll(StoredBytes.readFiles(replacement.openArchive()));
    replacement.openArchive().restoreImage(StoredBytes.createDisk(files).copyImage());

    DirectoryInspection inspection = DirectoryInspection.inspect(replacement);

    assertThat(inspection.defects()).isEmpty();
    assertThat(inspection.notes()).anyMatch(note -> note.startsWith("steps 1 to"));
  }

  @Test
  void backupThatWasInterruptedBeforeItsMetadataIsIncomplete() {
    SortedMap<String, byte[]> files = StoredBytes.readFiles(disk.openArchive());
    files.put(FileNames.INCOMPLETE, new byte[0]);

    assertThat(StoredLog.openWithArchive(StoredBytes.createDisk(files)).findLossDefect())
        .contains("interrupted");
  }

  @Test
  void laterSnapshotOfAnotherEpochMakesNoRevokedBlockFinal() throws Exception {
    appendFinalDay(directory, chain);
    long finalIndex = chain.getBlockCount();
    directory.getLog().requestRoll();
    directory.getLog().rollIfRequested();
    BlockChain.appendBlock(directory.getLog(), chain.addBlock());
    directory.getLog().flush();
    StoredLog log = StoredLog.openWithArchive(disk);

    directory.getLog().truncate(finalIndex);
    chain.truncate(finalIndex);
    for (int count = 0; count < 3; count++) {
      BlockChain.appendBlock(directory.getLog(), chain.addBlock());
    }
    directory.getLog().flush();
    directory.getLog().advanceFinalBlockIndex(chain.getBlockCount());
    BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(chain.getBlockCount()));

    assertThat(log.findKnownFinalBlockIndex()).isEqualTo(finalIndex);
  }

  /** Its clock was ahead, or it has continued beside a rehearsed restore. */
  @ParameterizedTest
  @CsvSource({"0 0, 0 1", "0 1 1, 0 1 2", "0 0, 0 1 2"})
  void copyOfAnArchiveIsRefusedIfAReplacedHistoryHasLaterTimes(
      String replacedGenerations, String generations) {
    SortedMap<String, byte[]> files = createArchive(replacedGenerations, 1, 9000);
    files.putAll(createArchive(generations, 1, 5000));

    assertThatThrownBy(() -> StoredLog.openWithArchive(StoredBytes.createDisk(files)))
        .hasMessageContaining("two histories");
  }

  @ParameterizedTest
  @CsvSource({"0 0, 0 1", "0 1, 0 1 2"})
  void copyOfAnArchiveSelectsTheRestoredHistory(String lostGenerations, String generations) {
    SortedMap<String, byte[]> files = createArchive(lostGenerations, 1, 2000);
    files.putAll(createArchive(generations, 1, 5000));

    assertThat(StoredLog.openWithArchive(StoredBytes.createDisk(files)).findEnd().lastTimeMicros())
        .isEqualTo(5000);
  }

  @ParameterizedTest
  @CsvSource({"0 1, 9000", "0 1, 2000", "0 1 2, 9000", "0 1 2, 2000"})
  void copyOfAnArchiveWithTwoRestoresOfOneBackupIsRefused(
      String firstGenerations, long firstTimeMicros) {
    SortedMap<String, byte[]> files = createArchive(firstGenerations, 2, firstTimeMicros);
    files.putAll(createArchive("0 1", 1, 5000));

    assertThatThrownBy(() -> StoredLog.openWithArchive(StoredBytes.createDisk(files)))
        .hasMessageContaining("2 histories")
        .hasMessageContainingAll(listSegments(files).toArray(String[]::new));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unreadableSegmentIsAnErrorAndNoGap(boolean isHeadCached) {
    String firstName = listSegments(StoredBytes.readFiles(disk.openArchive())).getFirst();
    var isFailing = new AtomicBoolean();
    var archive =
        new ForwardingDisk(disk.openArchive()) {
          @Override
          public File open(String name, Mode mode) {
            if (isFailing.get() && name.equals(firstName)) {
              throw new DiskFailureException("cannot open " + name, new IOException());
            }
            return super.open(name, mode);
          }
        };
    try (var reader =
        new ArchiveReader(
            () -> StoredFile.listFiles(archive), directory.getLog()::getEpochHistory)) {
      if (isHeadCached) {
        assertThat(reader.hasFirstSegment()).isTrue();
      }
      isFailing.set(true);
      if (!isHeadCached) {
        assertThatThrownBy(reader::hasFirstSegment).hasMessageContaining(firstName);
      }
      assertThatThrownBy(() -> reader.readBlock(1)).hasMessageContaining(firstName);
      assertThatThrownBy(() -> reader.readBlockOfStep(1)).hasMessageContaining(firstName);
      assertThat(reader.readBlock(countArchived(0))).isNotNull();

      isFailing.set(false);
      assertThat(reader.readBlock(1)).isNotNull();
    }
  }

  /** Returns the archived files of a log with one epoch and one step for each generation. */
  private static SortedMap<String, byte[]> createArchive(
      String generations, int restoredEpochId, long lastTimeMicros) {
    SimulatedDisk pruned = BlockChain.createFormattedDisk(1);
    var encoder = new BlockEncoder(1);
    var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(1)]);
    var steps = new StepBatch(1);
    steps.add(0, OrderType.LIMIT, 0, 1, 1, 1, 0);
    int[] numbers = Arrays.stream(generations.split(" ")).mapToInt(Integer::parseInt).toArray();
    try (ReplicaDirectory target = BlockChain.openDirectory(pruned)) {
      BlockLog log = target.getLog();
      for (int index = 0; index < numbers.length; index++) {
        int epoch = Incarnations.getInitialPromise(numbers[index]) + index + 1;
        long timeMicros = index == numbers.length - 1 ? lastTimeMicros : 1000;
        encoder.encodeEpochStart(
            epoch, numbers[index] == 0 ? 0 : restoredEpochId, BlockChain.VENUE, buffer, 0);
        BlockChain.appendBlock(log, new BlockHeader().wrap(buffer, 0));
        encoder.encodeSteps(steps, 0, 1, _ -> timeMicros, buffer, 0);
        BlockChain.appendBlock(log, new BlockHeader().wrap(buffer, 0));
      }
      log.flush();
      log.advanceFinalBlockIndex(log.getFlushedBlockIndex());
      log.sealTail();
      log.requestRoll();
      log.rollIfRequested();
      BlockChain.writeSnapshot(
          target.getSnapshots(), new LogPrefix(log.getFlushedPosition(), log.getEpochHistory()));
      assertThat(target.archiveSegments(Long.MAX_VALUE)).isPositive();
    }
    return StoredBytes.readFiles(pruned.openArchive());
  }

  @Test
  void archiveReachesTheSnapshotFromWhichAReplacementStarts() {
    long firstIndex = directory.getLog().getFirstBlockIndex();
    try (SnapshotFile snapshot = directory.getSnapshots().openOldestFile(firstIndex - 1)) {
      LogPosition start = snapshot.getPrefix().position();
      assertThat(readPositions(disk.openArchive())).doesNotContain(start);

      extendArchive(start.lastStep());

      try (LogArchive.Reader reader = directory.getArchive().newReader()) {
        for (long index = 1; index <= start.blockIndex(); index++) {
          assertThat(reader.readBlock(index).getPosition())
              .isEqualTo(chain.getBlock(index).getPosition());
        }
      }
    }
    assertThat(directory.getLog().getFirstBlockIndex()).isEqualTo(firstIndex);
  }

  @Test
  void extendedArchiveHasOnlyFinalBlocksAndTheNextPruneContinuesIt() throws Exception {
    long step = directory.getLog().getFlushedPosition().lastStep();
    chain.appendGroups(directory, 10);
    int finalCount = chain.getBlockCount();
    directory.getLog().advanceFinalBlockIndex(finalCount);
    chain.appendGroups(directory, 10);

    assertThat(directory.getArchive().tryCloseSegments(step)).isTrue();
    assertThat(directory.getLog().isRollRequested()).isFalse();
    assertThat(directory.getArchive().copySegments(Long.MAX_VALUE)).isPositive();
    assertThat(readPositions(disk.openArchive())).hasSizeLessThanOrEqualTo(finalCount);

    appendFinalDay(directory, chain);
    directory.archiveSegments(Long.MAX_VALUE);
    assertThat(readPositions(disk)).isEqualTo(chain.getPositions());
    assertThat(DirectoryInspection.inspect(disk).defects()).isEmpty();
    assertThat(DirectoryInspection.inspect(disk.openArchive()).defects()).isEmpty();
  }

  private void extendArchive(long step) {
    LogArchive archive = directory.getArchive();
    assertThat(archive.tryCloseSegments(step)).isFalse();
    directory.getLog().rollIfRequested();
    assertThat(archive.tryCloseSegments(step)).isTrue();
    assertThat(archive.copySegments(step)).isPositive();
    assertThat(archive.copySegments(step)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "a prune ignores the blocks that an archive has yet to fetch",
      failure = "the error of the prune")
  void pruneReportsAnArchiveThatLacksUnfetchedBlocks() {
    directory.getUnfetchedBlocks().addBlocks(1, 1);
    assertThat(directory.getBackfillBlockIndex()).isOne();

    Throwable error = catchThrowable(() -> directory.getArchive().copySegments(Long.MAX_VALUE));

    assertThat(error).as("the error of the prune").isNotNull();
  }

  @Test
  void pruneExtendsAnArchiveThatWasEmptied() {
    long step = directory.getLog().getFlushedPosition().lastStep();
    extendArchive(step);
    emptyArchive();

    directory.archiveSegments(0);
    directory.getArchive().copySegments(step);

    assertThat(readPositions(disk.openArchive()))
        .isEqualTo(chain.getPositions().subList(countArchived(0), chain.getBlockCount()));
  }

  @Test
  void peersSnapshotArchivesASegmentWhoseEarlierCopyWasRemoved() throws Exception {
    List<LogPosition> expected =
        List.copyOf(chain.getPositions().subList(countArchived(0), chain.getBlockCount()));
    extendArchive(directory.getLog().getFlushedPosition().lastStep());
    emptyArchive();

    chain.addBlock();
    LogPrefix installed = chain.getPrefix(chain.getBlockCount());
    BlockChain.writeSnapshot(directory.getSnapshots(), installed);
    directory.restartLogAfter(installed);
    directory.getLog().getMaintenance().completeCleanup();

    assertThat(readPositions(disk)).isEqualTo(expected);
  }

  @Test
  void inspectionNamesTheStepsThatAnEmptyArchiveLacks() {
    emptyArchive();

    assertThat(DirectoryInspection.inspect(disk).notes())
        .contains(
            "steps 1 to %d are not in the archive"
                .formatted(chain.getBlock(countArchived(0)).getLastStep()));
  }

  private void emptyArchive() {
    disk.listArchivedFiles().forEach(disk.openArchive()::delete);
  }

  @Test
  void twoReplicasWriteEqualRangesToOneArchiveAtOnce() {
    var shared = new SimulatedDisk(2);
    List<String> names = List.of("equal.segment");
    var interleaved =
        new ForwardingDisk(shared) {
          @Override
          public void rename(String sourceName, String targetName) {
            ArchivedRange.createFile(shared, 1, 2, names, 2);
            super.rename(sourceName, targetName);
          }
        };

    ArchivedRange.createFile(interleaved, 1, 2, names, 1);

    assertThat(shared.listFiles()).singleElement().asString().endsWith(".range");
  }

  @Test
  void copyOfAnArchiveThatLacksAMiddlePruneIsDamaged() throws Exception {
    List<String> earlierNames = List.copyOf(disk.listArchivedFiles());
    appendFinalDay(directory, chain);
    directory.archiveSegments(Long.MAX_VALUE);
    var middleNames = new ArrayList<>(disk.listArchivedFiles());
    middleNames.removeAll(earlierNames);
    appendFinalDay(directory, chain);
    directory.archiveSegments(Long.MAX_VALUE);
    SimulatedDisk copy = StoredBytes.createDisk(StoredBytes.readFiles(disk.openArchive()));
    assertThat(DirectoryInspection.inspect(copy).defects()).isEmpty();

    middleNames.forEach(copy::delete);

    assertThat(DirectoryInspection.inspect(copy).defects())
        .singleElement()
        .asString()
        .contains("are not in the archive");
    earlierNames.forEach(copy::delete);
    assertThat(DirectoryInspection.inspect(copy).defects()).isEmpty();
  }

  @Test
  void pruneNeedsNoSpaceInTheArchive() throws Exception {
    appendFinalDay(directory, chain);
    disk.openArchive().setFull(true);

    assertThat(directory.archiveSegments(Long.MAX_VALUE)).isPositive();
    assertThat(DirectoryInspection.inspect(disk.openArchive()).defects()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a copy without any file of the last prune equals the archive before that prune",
      failure = "defects.* not to be empty")
  void copyOfAnArchiveShowsThatItLacksAWholePrune() throws Exception {
    SimulatedDisk copy = StoredBytes.createDisk(StoredBytes.readFiles(disk.openArchive()));
    appendFinalDay(directory, chain);
    directory.archiveSegments(Long.MAX_VALUE);

    assertThat(DirectoryInspection.inspect(copy).defects()).as("defects").isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pruneThatCrashedAtAnyOperationLosesNothingAndCanBeRepeated(boolean isPowerLoss)
      throws Exception {
    appendFinalDay(directory, chain);
    directory.close();
    var image = disk.copyImage();
    List<LogPosition> expected =
        chain.getPositions().subList(countArchived(0), chain.getBlockCount());
    int operationCount = 0;
    for (boolean hasCrashed = true; hasCrashed; operationCount++) {
      var crashing = new SimulatedDisk(operationCount);
      crashing.restoreImage(image);
      ReplicaDirectory opened = BlockChain.openDirectory(crashing);
      crashing.crashAfter(operationCount);
      try {
        opened.archiveSegments(Long.MAX_VALUE);
        hasCrashed = false;
      } catch (SimulatedDisk.CrashError _) {
        // The next start recovers.
      }
      if (isPowerLoss) {
        crashing.losePower();
      } else {
        crashing.crashProcess();
      }
      assertThat(DirectoryInspection.inspect(crashing).defects()).isEmpty();
      assertThat(readPositions(crashing)).isEqualTo(expected);

      try (ReplicaDirectory reopened = BlockChain.openDirectory(crashing)) {
        reopened.archiveSegments(Long.MAX_VALUE);
        assertThat(reopened.getMetadata().isEmpty()).isFalse();
      }
      assertThat(DirectoryInspection.inspect(crashing).defects()).isEmpty();
      assertThat(DirectoryInspection.inspect(crashing.openArchive()).defects()).isEmpty();
      assertThat(readPositions(crashing.openArchive())).isEqualTo(expected);
    }
    assertThat(operationCount).isGreaterThan(10);
  }

  private static List<String> listSegments(SortedMap<String, byte[]> files) {
    return files.keySet().stream().filter(name -> name.endsWith(".segment")).toList();
  }

  @Test
  void pruneDoesNotListTheArchiveForEachSegment() throws Exception {
    appendFinalDay(directory, chain);
    directory.close();
    var listingCount = new AtomicInteger();
    ReplicaDirectory reopened =
        BlockChain.openDirectory(
            new ForwardingDisk(disk) {
              @Override
              public Disk openArchive() {
                return new ForwardingDisk(disk.openArchive()) {
                  @Override
                  public List<String> listFiles() {
                    listingCount.incrementAndGet();
                    return super.listFiles();
                  }

                  @Override
                  public boolean hasFile(String name) {
                    return disk.openArchive().hasFile(name);
                  }
                };
              }
            });

    assertThat(reopened.archiveSegments(Long.MAX_VALUE)).isGreaterThan(2);

    assertThat(listingCount.get()).isLessThanOrEqualTo(1);
  }

  @Test
  void readingInOrderListsTheArchiveOnce() {
    var listingCount = new AtomicInteger();
    try (var reader =
        new ArchiveReader(
            () -> {
              listingCount.incrementAndGet();
              return StoredFile.listArchivedFiles(disk);
            },
            directory.getLog()::getEpochHistory)) {
      for (long index = 1; index <= countArchived(0); index++) {
        assertThat(reader.readBlock(index).getBlockIndex()).isEqualTo(index);
      }
    }
    assertThat(disk.listArchivedFiles()).hasSizeGreaterThan(5);
    assertThat(listingCount).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void backupAndInspectionSurviveAConcurrentPrune(boolean isBackup) throws Exception {
    appendFinalDay(directory, chain);
    String oldestName = directory.getLog().getSegments().getFirst().getFileName();
    var source =
        new ForwardingDisk(disk) {
          @Override
          public File open(String name, Mode mode) {
            if (name.equals(oldestName)) {
              directory.archiveSegments(Long.MAX_VALUE);
            }
            return super.open(name, mode);
          }
        };

    if (isBackup) {
      var finality =
          new ReplicaBackup.Finality(chain.getBlockCount(), 0, OptionalLong.of(Long.MAX_VALUE));
      assertThat(
              ReplicaBackup.createBackup(source, new SimulatedDisk(2), finality).finalBlockIndex())
          .isEqualTo(chain.getBlockCount());
    } else {
      assertThat(DirectoryInspection.inspect(source).defects()).isEmpty();
    }
    assertThat(disk.listFiles()).doesNotContain(oldestName);
  }

  @Test
  void readerOfTheFilesSurvivesAPruneAtAnyOperation() throws Exception {
    appendFinalDay(directory, chain);
    directory.close();
    var image = disk.copyImage();
    var remainingCount = new AtomicInteger(-1);
    for (int openCount = 0; remainingCount.get() < 0; openCount++) {
      var replica = new SimulatedDisk(1);
      replica.restoreImage(image);
      ReplicaDirectory running = BlockChain.openDirectory(replica);
      remainingCount.set(openCount);
      var source =
          new ForwardingDisk(replica) {
            @Override
            public File open(String name, Mode mode) {
              if (remainingCount.getAndDecrement() == 0) {
                running.archiveSegments(Long.MAX_VALUE);
              }
              return super.open(name, mode);
            }
          };

      assertThat(readPositions(source))
          .isEqualTo(chain.getPositions().subList(countArchived(0), chain.getBlockCount()));
    }
  }

  private int countArchived(int missingBlockCount) {
    return (int) directory.getLog().getFirstBlockIndex() - 1 - missingBlockCount;
  }

  private static void appendFinalDay(ReplicaDirectory target, BlockChain blocks) throws Exception {
    for (int count = 0; count < 30; count++) {
      blocks.appendGroups(target, 1);
      target.getLog().advanceFinalBlockIndex(blocks.getBlockCount());
    }
    BlockChain.writeSnapshot(target.getSnapshots(), blocks.getPrefix(blocks.getBlockCount()));
  }

  /** Returns a directory that has archived the start of epoch 1, and one step. */
  private static SimulatedDisk createPrunedDisk(int epochId) {
    SimulatedDisk pruned = BlockChain.createFormattedDisk(epochId);
    var encoder = new BlockEncoder(1);
    var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(1)]);
    var steps = new StepBatch(1);
    steps.add(0, OrderType.LIMIT, 0, 1, 1, 1, 0);
    try (ReplicaDirectory target = BlockChain.openDirectory(pruned)) {
      BlockLog log = target.getLog();
      encoder.encodeEpochStart(1, epochId, BlockChain.VENUE, buffer, 0);
      BlockChain.appendBlock(log, new BlockHeader().wrap(buffer, 0));
      encoder.encodeSteps(steps, 0, 1, buffer, 0);
      BlockChain.appendBlock(log, new BlockHeader().wrap(buffer, 0));
      log.requestRoll();
      log.rollIfRequested();
      log.advanceFinalBlockIndex(2);
      BlockChain.writeSnapshot(
          target.getSnapshots(), new LogPrefix(log.getFlushedPosition(), log.getEpochHistory()));
      assertThat(target.archiveSegments(2)).isEqualTo(1);
    }
    return pruned;
  }

  private static List<LogPosition> readPositions(Disk source) {
    var positions = new ArrayList<LogPosition>();
    var visitor =
        new StoredLog.Visitor() {
          @Override
          public boolean onBlock(BlockHeader block) {
            return positions.add(block.getPosition());
          }

          @Override
          public void onDefect(String description) {
            throw new AssertionError(description);
          }
        };
    StoredLog log = StoredLog.openWithArchive(source);
    log.visitArchivedBlocks(0, visitor, _ -> {});
    log.visitBlocks(0, visitor);
    return positions;
  }
}
