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

/** The files that a release wrote, and what its commands printed for them. They never change. */
public enum StoredCluster {
  /** Release 0.1.0: the cluster file, keys, replicas and a certificate for 20 steps in 3 epochs. */
  VERSION_1("cluster-v1"),
  /**
   * Release 0.2.0: the cluster file, keys, replicas and a backup for 14 steps in 2 epochs. The
   * state file of lane 0 has the open result of step 13, whose order step 14 fills.
   */
  VERSION_2("cluster-v2"),
  /**
   * Release 0.3.0: the same kinds of files for 16 steps in 2 epochs. Firm 7 is added, the key of
   * firm 1 is replaced and that of firm 3 revoked. The client of lane 0 has not seen the fill of
   * step 16.
   */
  VERSION_3("cluster-v3"),
  /**
   * Release 0.4.0, killed by {@code scripts/fixture/write-cluster}. It adds archives, a grant of
   * lane 1 and a gateway on lane 2. The client of lane 1 has not seen that its orders 2 and 3 are
   * final. No replica has order 2 of lane 0, which was answered, or the FIX order "in-flight" of
   * firm 2, whose order "resting" is partly filled.
   */
  VERSION_4("cluster-v4"),
  /** Release 0.5.0: the same history as {@link #VERSION_4}. */
  VERSION_5("cluster-v5"),
  /** Release 0.6.0: the same history, with the FIX sessions in the log and in a cache. */
  VERSION_6("cluster-v6");

  private final String directoryName;

  StoredCluster(String directoryName) {
    this.directoryName = directoryName;
  }

  /** Returns the cluster file, in which only the ports and the shared memory are replaced. */
  public Path unpackFiles(Path directory) throws IOException {
    try (var archive = new ZipFile(getPath("files.zip").toFile())) {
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
    // No test has reserved the default ingress port.
    return Files.writeString(
        configFile,
        text.replaceAll("(?m)^ingress_ports = .*\n", "")
            .replace("[[gateway]]", "[[gateway]]\ningress_ports = [" + ports.next() + "]"));
  }

  public String readOutput(String name) throws IOException {
    return Files.readString(getPath(name));
  }

  /** Removes the last four columns of {@code trades}, which release 0.5.0 did not print. */
  public static String removeLabels(String trades) {
    return trades.replaceAll("(,,,,|,taker_account,.*)\n", "\n");
  }

  /** Also removes the column before those, which releases before 0.3.0 did not print. */
  static String removeTradeIds(String trades) {
    return removeLabels(trades).replaceAll(",[^,\n]*\n", "\n");
  }

  private Path getPath(String name) {
    return Path.of(
        System.getProperty("novara.home"), "cli/src/test/resources/fixtures", directoryName, name);
  }
}
