package dev.novara.audit.check;

import dev.novara.cluster.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Checks records that {@code audit record} wrote. */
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

  @Override
  public Integer call() throws IOException {
    var findings = new Findings();
    new ClusterCheck(ClusterFile.read(config), findings).check(directory, new RunHistory());
    findings.print(System.out);
    return findings.getBrokenPromises().isEmpty() ? 0 : 1;
  }
}
