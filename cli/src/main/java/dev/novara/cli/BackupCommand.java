package dev.novara.cli;

import dev.novara.replica.storage.FileSystemDisk;
import dev.novara.replica.storage.ReplicaBackup;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = {
      "Copies a replica's log and snapshots, and verifies the copy. It never overwrites.",
      "The archive, the keys and the cluster file are not copied."
    })
final class BackupCommand implements Runnable {
  @Mixin private ReplicaDirectoryParameter directory = new ReplicaDirectoryParameter();

  @Option(
      names = {"-o", "--output"},
      paramLabel = "DIRECTORY",
      required = true,
      description = "The directory of the backup, which is created.")
  private Path outputDirectory = Path.of("");

  @Override
  public void run() {
    long lastStep =
        ReplicaBackup.createBackup(directory.openDisk(), new FileSystemDisk(outputDirectory));
    System.out.println("Copied the log up to step " + lastStep + " to " + outputDirectory + ".");
  }
}
