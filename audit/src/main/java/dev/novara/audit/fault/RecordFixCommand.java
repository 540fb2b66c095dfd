package dev.novara.audit.fault;

import dev.novara.audit.check.Findings;
import dev.novara.audit.fix.FixFirm;
import dev.novara.audit.fix.FixRecordFile;
import dev.novara.audit.record.RecordCommand;
import dev.novara.cluster.config.ClusterFile;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the FIX firms against a cluster that the audit has not started. */
@Command(
    name = "record-fix",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = {
      "Trades over FIX as the firms of the first gateway's first lane, and records every message.",
      "It drains, writes the record and exits once the directory has a file named stop. Create that"
          + " file after the lane recorders have exited."
    })
final class RecordFixCommand implements Callable<Integer> {
  @Option(
      names = {"-c", "--config"},
      paramLabel = "FILE",
      description = "The cluster file.")
  private Path config = Path.of("cluster.toml");

  @Option(names = "--directory", description = "Receives the record.")
  private Path directory = Path.of("record");

  @Option(names = "--seed", description = "Selects the requests.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (ClusterFile.read(config).gateways().isEmpty()) {
      throw new NovaraException(config + " has no [[gateway]] table");
    }
    Files.createDirectories(directory);
    var findings = new Findings();
    var firms = new FixFirms(ClusterFile.read(config), true, seed, findings);
    firms.setStage(FixFirm.Stage.RANDOM);
    firms.start();
    while (!Files.exists(directory.resolve(RecordCommand.STOP_FILE_NAME))) {
      Thread.sleep(100);
    }
    firms.waitForReports(FixFirm.Stage.IDLE, () -> {});
    firms.waitForReports(FixFirm.Stage.DRAINING, () -> {});
    FixRecordFile.writeRecords(directory, firms.stop());
    if (!findings.getBrokenPromises().isEmpty()) {
      findings.print(System.out);
      return 1;
    }
    return 0;
  }
}
