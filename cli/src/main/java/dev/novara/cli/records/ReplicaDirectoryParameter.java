package dev.novara.cli.records;

import dev.novara.protocol.NovaraException;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.StoredLog;
import dev.novara.replica.storage.disk.FileSystemDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Parameters;

/** The replica directory that an offline command reads, as a picocli mixin. */
final class ReplicaDirectoryParameter {
  /** The exit code of a command that found damage. */
  static final int EXIT_DAMAGED = 1;

  @Parameters(
      paramLabel = "DIRECTORY",
      description = "A replica's directory. The replica may be running.")
  private Path directory = Path.of("");

  FileSystemDisk openDisk() {
    return openDisk(directory);
  }

  StoredLog openLogWithArchive() {
    return openLogWithArchive(directory);
  }

  static StoredLog openLogWithArchive(Path directory) {
    return StoredLog.openWithArchive(openDisk(directory));
  }

  static FileSystemDisk openDisk(Path directory) {
    if (!Files.isDirectory(directory)) {
      throw new NovaraException(directory + " is not a directory");
    }
    var disk = new FileSystemDisk(directory);
    if (!ReplicaDirectory.hasReplicaState(disk)) {
      throw new NovaraException(directory + " holds no replica metadata, segment or snapshot");
    }
    return disk;
  }
}
