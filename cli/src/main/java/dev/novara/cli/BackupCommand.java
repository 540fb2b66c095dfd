package dev.novara.cli;

import dev.novara.protocol.NovaraException;
import dev.novara.replica.storage.Disk;
import dev.novara.replica.storage.FileSystemDisk;
import dev.novara.replica.storage.ReplicaBackup;
import dev.novara.replica.storage.StoredLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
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
  private static final Duration FINALITY_RECORD_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  @Mixin private ReplicaDirectoryParameter directory = new ReplicaDirectoryParameter();

  @Option(
      names = {"-o", "--output"},
      paramLabel = "DIRECTORY",
      required = true,
      description = "The directory of the backup, which is created.")
  private Path outputDirectory = Path.of("");

  @Override
  public void run() {
    waitForFinalityRecord(directory.openDisk());
    ReplicaBackup.Contents contents =
        ReplicaBackup.createBackup(directory.openDisk(), new FileSystemDisk(outputDirectory));
    System.out.println(
        "Copied the log up to step " + contents.lastStep() + " to " + outputDirectory + ".");
    printUnfinalizedSteps(contents, outputDirectory);
  }

  /** An idle replica records only after a delay that its last steps are final. */
  private static void waitForFinalityRecord(Disk disk) {
    long deadlineNanos = System.nanoTime() + FINALITY_RECORD_TIMEOUT.toNanos();
    try {
      var log = new StoredLog(disk);
      long lastStep = log.findLastStep();
      while (log.recordsFinality()
          && log.findFinalStep() < lastStep
          && System.nanoTime() - deadlineNanos < 0) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        log = new StoredLog(disk);
      }
    } catch (NovaraException _) {
      // The verification of the copy names any damage.
    }
  }

  /** Names the steps of {@code backupDirectory} that are not known to be final. */
  static void printUnfinalizedSteps(ReplicaBackup.Contents contents, Path backupDirectory) {
    if (!contents.recordsFinality()) {
      System.out.println(
          "Files of version 1 do not show whether their last steps are final. A restore keeps all.");
    } else if (contents.lastStep() > contents.finalStep()) {
      System.out.printf(
          "Steps %d to %d are not known to be final, so a restore omits them."
              + " 'novara export %s --from %d' prints them.%n",
          contents.finalStep() + 1, contents.lastStep(), backupDirectory, contents.finalStep() + 1);
    }
  }
}
