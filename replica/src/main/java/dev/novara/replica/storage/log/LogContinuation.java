package dev.novara.replica.storage.log;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.LogPosition;
import dev.novara.replica.storage.StoredFile;
import dev.novara.replica.storage.StoredLog;
import dev.novara.replica.storage.archive.ArchiveReader;
import dev.novara.replica.storage.disk.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The final blocks after {@code start} in the segments that a repair has discarded. Those stay in
 * the directory or its archive.
 *
 * @param finalBlockIndex the last block of {@code history} that one of {@code files} records as
 *     final
 */
public record LogContinuation(
    List<StoredFile> files, LogPosition start, EpochHistory history, long finalBlockIndex) {
  public static final LogContinuation NONE =
      new LogContinuation(List.of(), LogPosition.START, EpochHistory.EMPTY, 0);

  /**
   * Takes only a history that ends in the generation of {@code promisedEpoch}: an archive can hold
   * the steps that a restore gave up.
   */
  public static LogContinuation findAfter(Disk disk, LogPrefix start, int promisedEpoch) {
    int generation = Incarnations.getGeneration(promisedEpoch);
    var files = new ArrayList<StoredFile>();
    LogPosition position = start.position();
    if (position.blockIndex() > 0
        && (Incarnations.getGeneration(position.epoch()) == generation
            || !Incarnations.isInitialPromise(promisedEpoch))) {
      files.addAll(StoredFile.listFiles(disk));
      files.addAll(StoredFile.listArchivedFiles(disk));
    }
    var longest = new LogContinuation(files, position, start.history(), position.blockIndex());
    var incarnations = new TreeSet<Long>();
    for (StoredFile file : files) {
      Disk segment = file.openAsDirectory();
      long finalIndex = file.isSegment() ? new StoredLog(segment).findFinalBlockIndex() : 0;
      if (finalIndex > position.blockIndex()) {
        // The epochs of the blocks after any damage are unknown.
        LogPrefix intact = LogRecovery.findIntactPrefix(segment, Long.MAX_VALUE, 0).end();
        EpochHistory history = intact.history();
        finalIndex = Math.min(finalIndex, intact.position().blockIndex());
        if (finalIndex > position.blockIndex()
            && ArchiveReader.isPrefixOf(start, history, finalIndex)
            && Incarnations.getGeneration(history.getEpochOfBlock(finalIndex)) == generation) {
          incarnations.add(history.getIncarnation(history.getEpochOfBlock(finalIndex)));
          if (finalIndex > longest.finalBlockIndex) {
            longest = new LogContinuation(files, position, history, finalIndex);
          }
        }
      }
    }
    if (incarnations.size() > 1) {
      throw new NovaraException(
          ("the archive of %s continues its log with the incarnations %s of several restores:"
                  + " move away the files of those that were given up")
              .formatted(disk.getLocation(), incarnations));
    }
    return longest;
  }

  /**
   * Passes the blocks before the first unreadable one to {@code consumer}, and returns their end.
   */
  public LogPosition readBlocks(Consumer<BlockHeader> consumer) {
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
