package dev.novara.cli.records;

import dev.novara.replica.storage.StoredLog;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "export",
    description = {
      "Prints the steps in a replica's directory and archive as CSV, with their times and results.",
      "It changes nothing. The last steps may not be final.",
      "Damaged blocks are skipped and named on standard error, and later steps may have no results.",
      "Exit code: 0; 1 if a block was skipped or the log has lost its end; 2 if the files lack a part of the range."
    })
public final class ExportCommand implements Callable<Integer> {
  private boolean isDamaged;

  @Mixin private ReplicaDirectoryParameter directory = new ReplicaDirectoryParameter();
  @Mixin private StepRange range = new StepRange();
  @Mixin private StoredRangePrinter printer = new StoredRangePrinter();

  @Override
  public Integer call() {
    range.checkOptions();
    StoredLog log = directory.openLogWithArchive();
    long firstStep = range.getFirstStoredStep(log);
    long lastStep = range.getLastStep(log.findLastStep(), "last stored step");
    // A prune can move the segments while a slow reader takes the output.
    String lossDefect = range.hasLastStep() ? null : log.findLossDefect();
    printer.printRange(log, firstStep, lastStep, ExportPrinter::new, this::reportDefect);
    if (lossDefect != null) {
      reportDefect(lossDefect);
    }
    range.printEndOfFiles(lastStep, "last stored step");
    return isDamaged ? ReplicaDirectoryParameter.EXIT_DAMAGED : 0;
  }

  private void reportDefect(String description) {
    isDamaged = true;
    System.err.println("novara: " + description);
  }
}
