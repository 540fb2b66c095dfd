package dev.novara.replica.storage;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The final blocks after {@code start} in the segments that a repair has discarded. Those stay in
 * the directory or its archive.
 *
 * @param finalBlockIndex the last block of {@code history} that one of {@code files} records as
 *     final
 */
record LogContinuation(
    List<StoredFile> files, LogPosition start, EpochHistory history, long finalBlockIndex) {
  static final LogContinuation NONE =
      new LogContinuation(List.of(), LogPosition.START, EpochHistory.EMPTY, 0);

  /**
   * Takes only blocks of the incarnation of {@code start}, and none unless {@code promisedEpoch} is
   * of its generation: an archive can hold the steps that a restore gave up.
   */
  static LogContinuation findAfter(Disk disk, LogPrefix start, int promisedEpoch) {
    int generation = Incarnations.getGeneration(promisedEpoch);
    var files = new ArrayList<StoredFile>();
    LogPosition position = start.position();
    if (position.blockIndex() > 0 && Incarnations.getGeneration(position.epoch()) == generation) {
      files.addAll(StoredFile.listFiles(disk));
      files.addAll(StoredFile.listArchivedFiles(disk));
    }
    var longest = new LogContinuation(files, position, start.history(), position.blockIndex());
    for (StoredFile file : files) {
      Disk segment = file.openAsDirectory();
      long finalIndex = file.isSegment() ? new StoredLog(segment).findFinalBlockIndex() : 0;
      if (finalIndex > longest.finalBlockIndex) {
        // The epochs of the blocks after any damage are unknown.
        LogPrefix intact = LogRecovery.findIntactPrefix(segment, Long.MAX_VALUE, 0).end();
        EpochHistory history = intact.history();
        finalIndex = Math.min(finalIndex, intact.position().blockIndex());
        if (finalIndex > longest.finalBlockIndex
            && ArchiveReader.isPrefixOf(start, history, finalIndex)
            && Incarnations.getGeneration(history.getEpochOfBlock(finalIndex)) == generation) {
          longest = new LogContinuation(files, position, history, finalIndex);
        }
      }
    }
    return longest;
  }

  /**
   * Passes the blocks before the first unreadable one to {@code consumer}, and returns their end.
   */
  LogPosition readBlocks(Consumer<BlockHeader> consumer) {
    LogPosition end = start;
    try (var reader = new ArchiveReader(() -> files, () -> history)) {
      while (end.blockIndex() < finalBlockIndex) {
        BlockHeader block = reader.readBlock(end.blockIndex() + 1);
        if (block == null) {
          break;
        }
        consumer.accept(block);
        end = block.getPosition();
      }
    }
    return end;
  }
}
