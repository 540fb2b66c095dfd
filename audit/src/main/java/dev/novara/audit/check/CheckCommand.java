package dev.novara.audit.check;

import dev.novara.audit.fix.FixRecord;
import dev.novara.audit.fix.FixRecordFile;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Checks what {@code audit record}, {@code record-fix} and {@code record-restore} wrote. */
@Command(
    name = "check",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = {
      "Checks the records of all lanes against the five replicas of a running cluster.",
      "The cluster must have had no other clients. Exits with 1 if a promise is broken."
    })
public final class CheckCommand implements Callable<Integer> {
  @Option(
      names = {"-c", "--config"},
      paramLabel = "FILE",
      description = "The cluster file.")
  private Path config = Path.of("cluster.toml");

  @Option(names = "--directory", description = "Holds the records.")
  private Path directory = Path.of("record");

  @Option(names = "--pruned", description = "The log was pruned, so a replica may lack steps.")
  private boolean isPruned;

  @Option(
      names = "--last-legacy-epoch",
      paramLabel = "N",
      description = "The last epoch in which a release before 0.3.0 ran the cluster.")
  private int lastLegacyEpoch;

  @Override
  public Integer call() throws IOException {
    var findings = new Findings();
    ClusterConfig cluster = ClusterFile.read(config);
    var history = new RunHistory();
    history.isPruned = isPruned;
    history.lastLegacyEpoch = lastLegacyEpoch;
    RecordRestoreCommand.readRestores(directory, history);
    List<FixRecord> fixRecords = FixRecordFile.readRecords(directory);
    history.addFixRecords(fixRecords, 1);
    if (!fixRecords.isEmpty()) {
      history.uncheckedLane = fixRecords.getFirst().firm() % cluster.venue().laneCount();
    }
    new ClusterCheck(cluster, findings).check(directory, history);
    findings.print(System.out);
    return findings.getBrokenPromises().isEmpty() ? 0 : 1;
  }
}
