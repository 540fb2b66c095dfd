package dev.novara.cli.status;

import dev.novara.cluster.config.ClusterFile;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The last valid content of a cluster file, to which {@code member add} appends servers. */
final class ConfigReloader {
  private final Path file;
  private volatile ClusterConfig config;
  private @Nullable String failure;

  ConfigReloader(Path file) {
    this.file = file;
    config = ClusterFile.read(file);
  }

  ClusterConfig getConfig() {
    return config;
  }

  /** It can block on a name lookup, so no scrape calls it. One thread at a time may call it. */
  void reloadConfig() {
    try {
      config = ClusterFile.read(file);
      failure = null;
    } catch (NovaraException exception) {
      if (!Objects.equals(failure, exception.getMessage())) {
        failure = exception.getMessage();
        System.getLogger(ConfigReloader.class.getName())
            .log(Level.WARNING, "keeping the former cluster file: " + failure);
      }
    }
  }
}
