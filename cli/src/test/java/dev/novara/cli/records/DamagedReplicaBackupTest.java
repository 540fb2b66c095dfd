package dev.novara.cli.records;

import static dev.novara.cli.CommandResult.runNovara;

import dev.novara.cli.CommandResult;
import dev.novara.cli.StoredCluster;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.replica.storage.disk.FileNames;
import dev.novara.replica.storage.disk.FileSystemDisk;
import dev.novara.replica.storage.snapshot.SnapshotStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running replica repairs a damaged file that only a backup has read. */
class DamagedReplicaBackupTest {
  private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  @TempDir private Path directory;

  @Test
  void repeatedBackupSucceedsAfterDamageToASnapshotOrASegment() throws IOException {
    Path file = StoredCluster.VERSION_3.unpackFiles(directory);
    Path replica = directory.resolve("data/replica0");
    var disk = new FileSystemDisk(replica);
    try (var _ = LocalCluster.start(file, directory)) {
      runNovara("snapshot", "-c", file).assertSuccess();

      long blockIndex = FileNames.listNumbers(disk, FileNames.SNAPSHOT_SUFFIX).getLast();
      damageHeader(replica.resolve(SnapshotStore.formatName(blockIndex)));
      repeatBackup(file, replica, "first-copy").assertSuccess();

      long sequence = FileNames.listNumbers(disk, FileNames.SEGMENT_SUFFIX).getFirst();
      damageHeader(replica.resolve(FileNames.formatSegmentName(sequence)));
      repeatBackup(file, replica, "second-copy").assertSuccess();
    }
  }

  private CommandResult repeatBackup(Path configFile, Path replica, String name) {
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    CommandResult result;
    do {
      result = runNovara("backup", replica, "-o", directory.resolve(name), "-c", configFile);
    } while (result.exitCode() != 0 && System.nanoTime() - deadlineNanos < 0);
    return result;
  }

  private static void damageHeader(Path path) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rwd")) {
      file.writeInt(-1);
    }
  }
}
