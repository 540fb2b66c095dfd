package dev.novara.replica.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.Incarnations;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.BlockChain;
import dev.novara.replica.storage.DirectoryInspection;
import dev.novara.replica.storage.MisreadingDisk;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.StoredBytes;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.StoredLog;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.log.BlockLog;
import dev.novara.replica.storage.log.GroupHeader;
import dev.novara.replica.storage.log.LogDamageException;
import dev.novara.simulator.disk.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
      directory.recordLogEnd();
    }
    contents = ReplicaBackup.createBackup(source, backup, createRunningFinality(0));
  }

  @Test
  void restoreKeepsOnlyFinalBlocksAndStartsTheNextGeneration() {
    assertThat(restoreBackup(backup))
        .isEqualTo(contents)
        .isEqualTo(
            new ReplicaBackup.Contents(
                finalBlockIndex,
                chain.getBlock(finalBlockIndex).getLastStep(),
                chain.getBlock(chain.getBlockCount()).getLastStep()));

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
      restoreBackup(
          replica,
          List.of(restored),
          OptionalLong.of(blocks.getPrefix(lastFinalIndex).position().lastStep()));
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

  @Test
  void refusesABackupWithADamagedManifest() {
    SortedMap<String, byte[]> files = StoredBytes.readFiles(backup);
    files.get(FileNames.MANIFEST)[20] ^= 1;

    assertIsRefused(files, "manifest");
  }

  @Test
  void refusesAStoppedReplicaWhoseLastSegmentIsCutBetweenTwoFlushes() throws Exception {
    try (ReplicaDirectory directory = BlockChain.openDirectory(source)) {
      BlockChain.appendBlock(directory.getLog(), chain.addBlock());
      directory.getLog().sealTail();
      directory.recordLogEnd();
    }
    SortedMap<String, byte[]> files = StoredBytes.readFiles(source);
    String name = findLastSegment(files);
    files.put(name, Arrays.copyOf(files.get(name), Disk.PAGE_BYTES));

    assertIsRefused(files, name + " ends at block");
  }

  @Test
  void backupKeepsTheBlocksThatTheReplicaReportedButHadNotRecorded() {
    var copy = new SimulatedDisk(4);
    long blockIndex = finalBlockIndex + 5;
    ReplicaBackup.createBackup(source, copy, createRunningFinality(blockIndex));

    assertThat(new StoredLog(copy).findFinalStep())
        .isEqualTo(chain.getBlock(blockIndex).getLastStep());
    assertThat(restoreBackup(copy).finalBlockIndex()).isEqualTo(blockIndex);
    assertThat(new StoredLog(target).findFinalStep())
        .isEqualTo(chain.getBlock(blockIndex).getLastStep());
  }

  @Test
  void backupRefusesACopyThatMayLackAFinalStep() {
    long step = contents.finalStep();
    assertBackupIsRefused(
        new ReplicaBackup.Finality(0, step + 1, OptionalLong.of(step + 1)), "has not caught up");
    assertBackupIsRefused(
        new ReplicaBackup.Finality(0, contents.lastStep(), OptionalLong.of(contents.lastStep())),
        "does not show whether");
    assertBackupIsRefused(
        new ReplicaBackup.Finality(0, 0, OptionalLong.of(step - 1)), "only through step");
    assertBackupIsRefused(ReplicaBackup.Finality.UNKNOWN, "may lack later steps");
  }

  @Test
  void backupOfAStoppedClusterRefusesAReplicaThatMissedFinalSteps() throws Exception {
    SimulatedDisk earlyReplica = BlockChain.createFormattedDisk(5);
    try (ReplicaDirectory directory = BlockChain.openDirectory(earlyReplica)) {
      BlockChain.appendBlock(directory.getLog(), chain.getBlock(1));
      directory.getLog().flush();
      directory.getLog().advanceFinalBlockIndex(1);
      directory.getLog().sealTail();
    }

    assertThatThrownBy(
            () -> ReplicaBackup.createBackup(earlyReplica, target, ReplicaBackup.Finality.UNKNOWN))
        .hasMessageContaining("may lack later steps");
  }

  @Test
  void restoreOfUndecidedStepsNeedsTheEndOfABlock() {
    assertThatThrownBy(() -> restoreBackup(source))
        .hasMessageContainingAll(
            "steps %d to %d".formatted(contents.finalStep() + 1, contents.lastStep()),
            "--keep-through-step");
    BlockHeader block =
        LongStream.rangeClosed(finalBlockIndex + 1, chain.getBlockCount())
            .mapToObj(chain::getBlock)
            .filter(candidate -> candidate.getStepCount() > 1)
            .findFirst()
            .orElseThrow();
    for (long step :
        List.of(contents.finalStep() - 1, block.getFirstStep(), contents.lastStep() + 1)) {
      assertThatThrownBy(() -> restoreBackup(source, List.of(target), OptionalLong.of(step)))
          .hasMessageContaining("--keep-through-step must be");
    }
    assertThat(target.listFiles()).isEmpty();

    restoreBackup(source, List.of(target), OptionalLong.of(block.getLastStep()));

    assertThat(new StoredLog(target).findFinalStep()).isEqualTo(block.getLastStep());
    assertThat(new StoredLog(target).findLastStep()).isEqualTo(block.getLastStep());
  }

  /** A start after a restore stores that flag in a directory of the previous incarnation. */
  @Test
  void restoreOfAnIntactDirectoryWithTheEmptyFlagNeedsAChoice() {
    try (ReplicaDirectory directory = BlockChain.openDirectory(source)) {
      directory.getLog().advanceFinalBlockIndex(chain.getBlockCount());
      directory.getLog().sealTail();
      directory.getMetadata().storeEmptyFlag(true);
    }
    long step = contents.lastStep();
    assertThatThrownBy(() -> restoreBackup(source))
        .hasMessageContainingAll("has not caught up", "--keep-through-step", "to " + step);
    assertBackupIsRefused(createRunningFinality(0), "has not caught up");

    restoreBackup(source, List.of(target), OptionalLong.of(step));

    try (ReplicaDirectory directory = BlockChain.openDirectory(target)) {
      assertThat(BlockChain.readPositions(directory.getLog().newReader()))
          .isEqualTo(chain.getPositions());
      assertThat(directory.getMetadata().isEmpty()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void restoreOfADirectoryUnderRepairKeepsTheStepsOfItsSnapshot(int damagedSequence) {
    beginRepair(damagedSequence, chain.getBlockCount());
    long loggedStep = new StoredLog(source).findLastStep();
    long step = contents.lastStep();
    assertThat(loggedStep).isLessThan(step);
    DirectoryInspection inspection = DirectoryInspection.inspect(source);
    assertThat(inspection.defects()).isEmpty();
    assertThatThrownBy(() -> restoreBackup(source))
        .hasMessageContainingAll("has not caught up", "from %d to %d".formatted(step, step));
    assertThatThrownBy(() -> restoreBackup(source, List.of(target), OptionalLong.of(loggedStep)))
        .hasMessageContaining("--keep-through-step must be from " + step);

    restoreBackup(source, List.of(target), OptionalLong.of(step));

    assertThat(inspection.notes()).anyMatch(note -> note.contains("before its newest snapshot"));
    assertThat(DirectoryInspection.inspect(target).defects()).isEmpty();
    try (ReplicaDirectory directory = BlockChain.openDirectory(target)) {
      assertThat(directory.getLog().getFlushedPosition()).isEqualTo(chain.getPositions().getLast());
      assertThat(directory.getLog().getFinalBlockIndex()).isEqualTo(chain.getBlockCount());
      assertThat(directory.getMetadata().isEmpty()).isFalse();
      assertThat(directory.getDamagedBlockIndex()).isZero();
    }
  }

  @Test
  void restoreOfADirectoryUnderRepairThatFailedAtAnyOperationIsWholeOrCanBeRepeated()
      throws Exception {
    int snapshotIndex = chain.getBlockCount();
    int lastFinalIndex = appendFinalAndUndecidedBlocks();
    beginRepair(2, snapshotIndex);
    long step = chain.getBlock(lastFinalIndex).getLastStep();
    contents = new ReplicaBackup.Contents(lastFinalIndex, step, step);

    checkEachFailure(disks -> restoreBackup(source, disks, OptionalLong.of(step)));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void restoreOfADirectoryUnderRepairKeepsTheDiscardedFinalStepsAfterItsSnapshot(
      boolean isArchived, boolean hasRefetchedSnapshotBlocks) throws Exception {
    int snapshotIndex = chain.getBlockCount();
    int lastFinalIndex = appendFinalAndUndecidedBlocks();
    beginRepair(2, snapshotIndex);
    if (isArchived) {
      try (ReplicaDirectory directory = BlockChain.openDirectory(source)) {
        BlockLog log = directory.getLog();
        log.getMaintenance().completeCleanup();
        while (hasRefetchedSnapshotBlocks && log.getFlushedBlockIndex() <= snapshotIndex) {
          BlockChain.appendBlock(log, chain.getBlock(log.getFlushedBlockIndex() + 1));
          log.flush();
        }
      }
    }
    long step = chain.getBlock(lastFinalIndex).getLastStep();
    assertThatThrownBy(() -> restoreBackup(source))
        .hasMessageContaining("from %d to %d".formatted(step, step));

    contents = restoreBackup(source, List.of(target), OptionalLong.of(step));

    assertThat(restoreBackup(source, List.of(target), OptionalLong.of(step))).isEqualTo(contents);
    assertThat(new StoredLog(target).findFinalStep()).isEqualTo(step);
    assertThat(BlockChain.readPositions(ReplicaDirectory.readLog(target)))
        .isEqualTo(
            chain
                .getPositions()
                .subList(hasRefetchedSnapshotBlocks ? 0 : snapshotIndex, lastFinalIndex));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void inspectionOfADirectoryUnderRepairShowsWhatARestoreKeeps(int generation) throws Exception {
    int snapshotIndex = chain.getBlockCount();
    chain.startGeneration(generation);
    LogPosition end = chain.getBlock(appendFinalAndUndecidedBlocks()).getPosition();
    beginRepair(2, snapshotIndex);
    try (ReplicaDirectory directory = BlockChain.openDirectory(source)) {
      directory.getMetadata().storePromise(end.epoch() + 100, 0);
    }

    DirectoryInspection inspection = DirectoryInspection.inspect(source);
    restoreBackup(source, List.of(target), OptionalLong.of(end.lastStep()));

    assertThat(new StoredLog(target).findFinalStep()).isEqualTo(end.lastStep());
    assertThat(inspection.log().lastStep()).isEqualTo(end.lastStep());
    assertThat(inspection.epochs().getLast().epoch()).isEqualTo(end.epoch());
  }

  @Test
  void defectOfTheArchiveDoesNotHideWhatARestoreKeeps() {
    beginRepair(2, chain.getBlockCount());
    try (ReplicaDirectory directory = BlockChain.openDirectory(source)) {
      directory.getLog().getMaintenance().completeCleanup();
    }
    Disk archive = source.openArchive();
    try (Disk.File file = archive.open(archive.listFiles().getFirst(), Disk.Mode.WRITE)) {
      file.write(archive.allocateBuffer(4096), 0);
    }

    DirectoryInspection inspection = DirectoryInspection.inspect(source);

    assertThat(inspection.defects()).isNotEmpty();
    assertThat(inspection.log().lastStep()).isEqualTo(contents.lastStep());
  }

  @Test
  void readerReportsTheFinalStepsThatARepairAfterTheSnapshotDiscarded() throws Exception {
    appendFinalAndUndecidedBlocks();
    beginRepair(2, 1);

    assertThat(StoredLog.openWithArchive(source).findLossDefect()).contains("a repair");
  }

  /** The archive continues the snapshot, but with the steps that an earlier restore gave up. */
  @Test
  void restoreOfADirectoryWithTheEmptyFlagIgnoresAReplacedHistory() throws Exception {
    int snapshotIndex = chain.getBlockCount();
    appendFinalAndUndecidedBlocks();
    beginRepair(2, snapshotIndex);
    try (ReplicaDirectory directory = BlockChain.openDirectory(source)) {
      directory.getLog().getMaintenance().completeCleanup();
      directory.getMetadata().storePromise(Incarnations.getInitialPromise(1) + 1, 0);
    }

    assertThatThrownBy(() -> restoreBackup(source))
        .hasMessageEndingWith("from %d to %d".formatted(contents.lastStep(), contents.lastStep()));
  }

  @Test
  void restoreRefusesAnArchiveThatContinuesTheSnapshotWithTwoIncarnations() throws Exception {
    int snapshotIndex = chain.getBlockCount();
    SimulatedDisk.Image restoredImage = source.copyImage();
    chain.startGeneration(1);
    appendFinalAndUndecidedBlocks();
    Disk firstRestore = StoredBytes.createDisk(StoredBytes.readFiles(source));
    source.restoreImage(restoredImage);
    chain.truncate(snapshotIndex);
    chain.setEpochId(7);
    LogPosition end = chain.getBlock(appendFinalAndUndecidedBlocks()).getPosition();
    beginRepair(2, snapshotIndex);
    try (ReplicaDirectory directory = BlockChain.openDirectory(source)) {
      directory.getLog().getMaintenance().completeCleanup();
      directory.getMetadata().storePromise(end.epoch() + 100, 0);
    }
    Disk archive = source.openArchive();
    List<String> lostNames =
        StoredFile.listFiles(firstRestore).stream()
            .map(file -> copyToArchive(file, archive))
            .filter(Objects::nonNull)
            .toList();
    OptionalLong keptStep = OptionalLong.of(end.lastStep());

    assertThatThrownBy(() -> restoreBackup(source, List.of(target), keptStep))
        .hasMessageContainingAll("incarnations", "several restores");
    assertThat(target.listFiles()).isEmpty();

    lostNames.forEach(archive::delete);
    restoreBackup(source, List.of(target), keptStep);
    assertThat(BlockChain.readPositions(ReplicaDirectory.readLog(target))).endsWith(end);
  }

  /** Returns the name of the copy, or null if {@code archive} has an equal file. */
  private static @Nullable String copyToArchive(StoredFile file, Disk archive) {
    String name = StoredFile.computeArchivedName(file.disk(), file.name());
    if (archive.listFiles().contains(name)) {
      return null;
    }
    try (Disk.File copy = archive.open(name, Disk.Mode.CREATE)) {
      copy.write(ByteBuffer.wrap(StoredBytes.readFiles(file.disk()).get(file.name())), 0);
    }
    return name;
  }

  @Test
  void readerOfADirectoryUnderRepairReportsTheMissingFinalSteps() {
    beginRepair(2, chain.getBlockCount());
    StoredLog log = StoredLog.openWithArchive(source);

    assertThat(log.findLossDefect())
        .contains("steps %d to %d".formatted(log.findLastStep() + 1, contents.lastStep()));
  }

  @Test
  void damagedGroupWithoutBlocksAtTheStartOfASegmentPreventsNoBackupOrRestore() throws Exception {
    try (ReplicaDirectory directory = BlockChain.openDirectory(source)) {
      BlockLog log = directory.getLog();
      String name = log.getSegments().getLast().getFileName();
      log.sealTail();
      BlockChain.appendBlock(log, chain.addBlock());
      log.flush();
      log.advanceFinalBlockIndex(chain.getBlockCount());
      log.sealTail();
      source.flipBit(name, 8 * (Disk.PAGE_BYTES + 20));
    }
    assertThat(DirectoryInspection.inspect(source).defects()).isEmpty();

    var copy = new SimulatedDisk(4);
    ReplicaBackup.createBackup(source, copy, createRunningFinality(0));
    restoreBackup(copy);

    try (ReplicaDirectory directory = BlockChain.openDirectory(target)) {
      assertThat(BlockChain.readPositions(directory.getLog().newReader()))
          .isEqualTo(chain.getPositions());
      assertThat(directory.getDamagedBlockIndex()).isZero();
    }
  }

  @Test
  void restoreRefusesAWipedDirectory() {
    var wiped = new SimulatedDisk(4);
    BlockChain.openDirectory(wiped).close();

    assertThatThrownBy(() -> restoreBackup(wiped, List.of(target), OptionalLong.of(0)))
        .hasMessageContaining("has not caught up");
  }

  @Test
  void acceptsADirectoryInWhichASpareCouldNotBeCreated() throws Exception {
    try (ReplicaDirectory directory = BlockChain.openDirectory(source)) {
      source.setFull(true);
      for (int count = 0; count < 5; count++) {
        assertThatThrownBy(directory.getLog().getMaintenance()::createSpare)
            .isInstanceOf(DiskFullException.class);
      }
      source.setFull(false);
      long lastSequence = directory.getLog().getSegments().getLast().sequence();
      assertThat(directory.getLog().getMaintenance().createSpare().sequence())
          .isEqualTo(lastSequence + 1);
    }
    assertThat(ReplicaBackup.createBackup(source, target, createRunningFinality(0)))
        .isEqualTo(contents);
  }

  @Test
  void backupThatFailedAtAnyOperationIsWholeOrCanBeRepeated() {
    checkEachFailure(
        disks -> ReplicaBackup.createBackup(source, disks.getLast(), createRunningFinality(0)));
  }

  @Test
  void restoreThatFailedAtAnyOperationIsWholeOrCanBeRepeated() {
    checkEachFailure(disks -> restoreBackup(backup, disks, OptionalLong.empty()));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, GroupHeader.BYTES + 20})
  void oneWrongReadNeverShortensABackupOrARestore(int byteOffset) throws Exception {
    long lastIndex = chain.getBlockCount();
    try (ReplicaDirectory directory = BlockChain.openDirectory(source)) {
      for (int count = 0; count < 2; count++) {
        BlockChain.appendBlock(directory.getLog(), chain.addBlock());
        directory.getLog().flush();
        directory.getLog().advanceFinalBlockIndex(++lastIndex);
      }
      directory.getLog().sealTail();
      directory.recordLogEnd();
    }
    long step = chain.getBlock(lastIndex).getLastStep();
    var expected = new ReplicaBackup.Contents(lastIndex, step, step);
    var finality = new ReplicaBackup.Finality(0, step, OptionalLong.of(step));
    var copy = new SimulatedDisk(4);
    ReplicaBackup.createBackup(source, copy, finality);
    List<BiFunction<Disk, Disk, ReplicaBackup.Contents>> commands =
        List.of(
            (from, to) -> restoreBackup(from, List.of(to), OptionalLong.empty()),
            (from, to) -> ReplicaBackup.createBackup(from, to, finality));
    for (var command : commands) {
      for (Disk origin : List.of(copy, source)) {
        var misreading = new MisreadingDisk(origin, FileNames.SEGMENT_SUFFIX);
        for (int readCount = 0; misreading.hasMisread(); readCount++) {
          misreading.misreadAfter(readCount, byteOffset);
          var output = new SimulatedDisk(5);
          try {
            assertThat(command.apply(misreading, output)).isEqualTo(expected);
            assertThat(new StoredLog(output).findFinalStep()).isEqualTo(step);
          } catch (NovaraException _) {
            assertThat(misreading.hasMisread()).isTrue();
          }
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "metadata.partial", "other.segment.partial"})
  void backupKeepsAnUnrelatedFileInItsTarget(String name) {
    target.open(name, Disk.Mode.CREATE).close();

    assertThatThrownBy(() -> ReplicaBackup.createBackup(source, target, createRunningFinality(0)))
        .hasMessageContainingAll("already holds", name);
    assertThat(target.listFiles()).containsExactly(name);
  }

  @Test
  void restoreNeverOverwritesTheResultOfAnotherRestore() {
    restoreBackup(backup);
    SortedMap<String, byte[]> files = StoredBytes.readFiles(target);

    assertThat(restoreBackup(backup)).isEqualTo(contents);
    assertThatThrownBy(
            () -> restoreBackup(backup, List.of(target), OptionalLong.of(contents.lastStep())))
        .hasMessageContaining("already holds");
    assertThat(StoredBytes.readFiles(target)).usingRecursiveComparison().isEqualTo(files);
  }

  /** Returns the last final block. */
  private int appendFinalAndUndecidedBlocks() throws Exception {
    try (ReplicaDirectory directory = BlockChain.openDirectory(source)) {
      chain.appendGroups(directory, 20);
      int lastFinalIndex = chain.getBlockCount();
      directory.getLog().advanceFinalBlockIndex(lastFinalIndex);
      chain.appendGroups(directory, 3);
      return lastFinalIndex;
    }
  }

  /** Stores a snapshot, and then truncates the log before a damaged segment. */
  private void beginRepair(int damagedSequence, long snapshotIndex) {
    try (ReplicaDirectory directory = BlockChain.openDirectory(source)) {
      BlockChain.writeSnapshot(directory.getSnapshots(), chain.getPrefix(snapshotIndex));
    }
    try (ReplicaDirectory directory = BlockChain.openDirectory(source)) {
      source.flipBit(FileNames.formatSegmentName(damagedSequence), 8 * 100);
      assertThatThrownBy(() -> BlockChain.readPositions(directory.getLog().newReader()))
          .isInstanceOf(LogDamageException.class);
      directory.permitRepair();
      assertThat(directory.discardDamagedBlocks()).isTrue();
    }
  }

  /** The second of two disks loses its power, or is full. */
  private void checkEachFailure(Consumer<List<Disk>> command) {
    for (int caseIndex = 0; ; caseIndex++) {
      var failingDisk = new SimulatedDisk(caseIndex);
      List<Disk> disks = List.of(new SimulatedDisk(0), failingDisk);
      if (caseIndex % 2 == 0) {
        failingDisk.crashAfter(caseIndex / 2);
      } else {
        failingDisk.fillAfter(caseIndex / 2);
      }
      try {
        command.accept(disks);
        assertThat(caseIndex).isGreaterThan(20);
        return;
      } catch (SimulatedDisk.CrashError | DiskFullException _) {
        failingDisk.losePower();
        failingDisk.setFull(false);
      }
      if (!ReplicaDirectory.hasReplicaState(failingDisk)
          || !DirectoryInspection.inspect(failingDisk).defects().isEmpty()) {
        assertThatThrownBy(() -> restoreBackup(failingDisk)).isInstanceOf(NovaraException.class);
        command.accept(disks);
      }
      assertThat(
              restoreBackup(failingDisk, List.of(new SimulatedDisk(0)), OptionalLong.empty())
                  .finalStep())
          .isEqualTo(contents.finalStep());
    }
  }

  private void assertBackupIsRefused(ReplicaBackup.Finality finality, String cause) {
    assertThatThrownBy(() -> ReplicaBackup.createBackup(source, target, finality))
        .hasMessageContaining(cause);
    assertThat(target.listFiles()).isEmpty();
  }

  private static ReplicaBackup.Finality createRunningFinality(long blockIndex) {
    return new ReplicaBackup.Finality(blockIndex, 0, OptionalLong.of(Long.MAX_VALUE));
  }

  private void assertIsRefused(SortedMap<String, byte[]> files, String cause) {
    SimulatedDisk disk = StoredBytes.createDisk(files);
    assertThat(DirectoryInspection.inspect(disk).defects()).anyMatch(text -> text.contains(cause));
    assertThatThrownBy(() -> restoreBackup(disk)).hasMessageContaining("is not intact");
    assertThatThrownBy(() -> ReplicaBackup.createBackup(disk, target, createRunningFinality(0)))
        .hasMessageContaining("is not intact");
    assertThat(ReplicaDirectory.hasReplicaState(target)).isFalse();
  }

  private ReplicaBackup.Contents restoreBackup(Disk disk) {
    return restoreBackup(disk, List.of(target), OptionalLong.empty());
  }

  private static ReplicaBackup.Contents restoreBackup(
      Disk disk, List<Disk> targets, OptionalLong keptStep) {
    return ReplicaBackup.restoreBackup(
        disk,
        targets.stream().map(each -> new ReplicaBackup.Target(each, BlockChain.IDENTITY)).toList(),
        keptStep,
        BlockChain.SETTINGS,
        () -> 0);
  }

  private static String findLastSegment(SortedMap<String, byte[]> files) {
    return files.keySet().stream()
        .filter(name -> name.endsWith(FileNames.SEGMENT_SUFFIX) && files.get(name).length > 0)
        .toList()
        .getLast();
  }
}
