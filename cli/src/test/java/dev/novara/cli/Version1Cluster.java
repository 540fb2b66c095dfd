package dev.novara.cli;

import dev.novara.cluster.launch.FreePorts;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.Iterator;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * The cluster file, keys, replica directories and a certificate that release 0.1.0 wrote for 20
 * steps in three epochs, and what its commands printed for them. These files never change.
 */
final class Version1Cluster {
  private static final Path FIXTURE =
      Path.of(System.getProperty("novara.home"), "cli/src/test/resources/fixtures/cluster-v1");

  private Version1Cluster() {}

  /** Returns the cluster file, in which only the ports and the shared memory are replaced. */
  static Path unpackFiles(Path directory) throws IOException {
    try (var archive = new ZipFile(FIXTURE.resolve("files.zip").toFile())) {
      for (ZipEntry entry : Collections.list(archive.entries())) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(
            file.getParent(),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Files.copy(archive.getInputStream(entry), file);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
      }
    }
    Path configFile = directory.resolve("cluster.toml");
    Iterator<Integer> ports = FreePorts.findPorts(LocalClusterOptions.PORT_COUNT).iterator();
    String text =
        Pattern.compile("port = \\d+")
            .matcher(Files.readString(configFile))
            .replaceAll(_ -> "port = " + ports.next())
            .replaceAll("novara-\\p{XDigit}+", LocalCluster.createUniqueName());
    return Files.writeString(configFile, text);
  }

  static String readOutput(String name) throws IOException {
    return Files.readString(FIXTURE.resolve(name));
  }
}
