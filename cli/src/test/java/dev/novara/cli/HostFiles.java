package dev.novara.cli;

import dev.novara.cluster.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Creates the files of a further host of a local cluster. */
public final class HostFiles {
  private HostFiles() {}

  /** Returns the cluster file of a host with its own copy of the key directory. */
  public static Path copyKeyDirectory(Path configFile, Path outputDirectory, String hostName)
      throws IOException {
    Path directory = Files.createDirectory(outputDirectory.resolve(hostName + "-keys"));
    try (Stream<Path> files = Files.list(ClusterFile.read(configFile).keyDirectory())) {
      for (Path file : files.toList()) {
        Files.copy(file, directory.resolve(file.getFileName()));
      }
    }
    return Files.writeString(
        outputDirectory.resolve(hostName + ".toml"),
        Files.readString(configFile)
            .replaceFirst("(?m)^key_directory = .*$", "key_directory = \"" + directory + "\""));
  }
}
