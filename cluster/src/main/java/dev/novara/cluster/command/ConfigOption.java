package dev.novara.cluster.command;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.protocol.ClusterConfig;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --config} option, as a picocli mixin. */
public final class ConfigOption {
  @Option(
      names = {"-c", "--config"},
      paramLabel = "FILE",
      defaultValue = "${env:NOVARA_CONFIG:-cluster.toml}",
      description = "The cluster file. Default: $NOVARA_CONFIG, or else cluster.toml.")
  private Path file = Path.of("");

  public Path getFile() {
    return file;
  }

  public ClusterConfig readConfig() {
    return ClusterFile.read(file);
  }
}
