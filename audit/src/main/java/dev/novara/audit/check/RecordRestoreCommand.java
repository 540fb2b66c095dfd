package dev.novara.audit.check;

import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Adds a restore to the records, so that {@code audit check} knows which steps may be missing. */
@Command(
    name = "record-restore",
    mixinStandardHelpOptions = true,
    description = {
      "Records that the cluster was restored from a backup.",
      "Run it on the recorders' host, before any restored server starts."
    })
public final class RecordRestoreCommand implements Callable<Integer> {
  private static final String FILE_NAME = "restores-v1";

  @Option(names = "--directory", description = "Holds the records. Default: record.")
  private Path directory = Path.of("record");

  @Option(names = "--step", required = true, description = "The step that novara restore printed.")
  private long lastStep;

  @Override
  public Integer call() throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new NovaraException("--directory " + directory + " does not exist");
    }
    Files.writeString(
        directory.resolve(FILE_NAME),
        System.nanoTime() + " " + lastStep + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    return 0;
  }

  /** Adds the restores that were recorded in {@code directory} to {@code history}. */
  static void readRestores(Path directory, RunHistory history) throws IOException {
    Path path = directory.resolve(FILE_NAME);
    if (Files.exists(path)) {
      for (String line : Files.readAllLines(path)) {
        String[] fields = line.split(" ", 2);
        // The old lane directories are gone, so no later notice of a lost step is accepted.
        long lastStep = Long.parseLong(fields[1]);
        history.addRestore(Long.parseLong(fields[0]), lastStep, lastStep);
      }
    }
  }
}
