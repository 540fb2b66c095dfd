package dev.novara.cli.records;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.novara.cluster.command.JsonOutput;
import dev.novara.protocol.EpochHistory;
import dev.novara.replica.storage.DirectoryInspection;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "inspect",
    description = {
      "Verifies a replica's directory with its archive, a backup or a copy of an archive, and prints what it holds. It changes nothing.",
      "Exit code: 0 if the directory is intact, 1 if it is damaged."
    })
public final class InspectCommand implements Callable<Integer> {
  @Mixin private ReplicaDirectoryParameter directory = new ReplicaDirectoryParameter();

  @Option(names = "--json", description = "Prints one JSON object.")
  private boolean printsJson;

  @Option(
      names = "--archive",
      description = "Takes a directory without metadata for a copy of an archive.")
  private boolean isArchiveCopy;

  @Override
  public Integer call() throws JsonProcessingException {
    DirectoryInspection inspection =
        DirectoryInspection.inspect(directory.openDisk(), isArchiveCopy);
    if (printsJson) {
      JsonOutput.print(inspection);
    } else {
      printText(inspection);
    }
    return inspection.defects().isEmpty() ? 0 : ReplicaDirectoryParameter.EXIT_DAMAGED;
  }

  private static void printText(DirectoryInspection inspection) {
    DirectoryInspection.Metadata metadata = inspection.metadata();
    if (metadata != null) {
      printLine(
          "replica",
          metadata.replicaIndex()
              + " of cluster "
              + metadata.clusterId()
              + (metadata.isEmpty() ? ", empty until it has caught up" : ""));
      printLine(
          "venue",
          "%d lanes, %d firms, book capacity %d"
              .formatted(
                  metadata.venue().laneCount(),
                  metadata.venue().firmCount(),
                  metadata.venue().bookCapacity()));
      printLine("promise", "epoch " + metadata.promisedEpoch());
    }
    DirectoryInspection.Log log = inspection.log();
    printLine(
        "log",
        log.blockCount() == 0
            ? "no block after step " + log.lastStep()
            : "blocks %d to %d, last step %d; %d readable steps in %d bytes"
                .formatted(
                    log.firstBlockIndex(),
                    log.lastBlockIndex(),
                    log.lastStep(),
                    log.stepCount(),
                    log.blockBytes()));
    printLine("hash", log.lastHash());
    for (EpochHistory.Entry epoch : inspection.epochs()) {
      printLine(
          "epoch",
          "%d from block %d, step %d"
              .formatted(epoch.epoch(), epoch.firstBlockIndex(), epoch.firstStep()));
    }
    for (DirectoryInspection.SegmentFile segment : inspection.segments()) {
      printLine(
          "segment",
          "%s from block %d, step %d; %d bytes"
              .formatted(
                  segment.name(),
                  segment.firstBlockIndex(),
                  segment.firstStep(),
                  segment.sizeBytes()));
    }
    for (DirectoryInspection.Snapshot snapshot : inspection.snapshots()) {
      printLine(
          "snapshot",
          "%s after step %d; %d bytes"
              .formatted(snapshot.name(), snapshot.lastStep(), snapshot.contentBytes()));
    }
    inspection.notes().forEach(note -> printLine("note", note));
    inspection.defects().forEach(defect -> printLine("defect", defect));
    printLine("result", inspection.defects().isEmpty() ? "intact" : "damaged");
  }

  private static void printLine(String label, String text) {
    System.out.printf("%-9s%s%n", label, text);
  }
}
