package dev.novara.cluster.launch;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.IoErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The file that says that a cluster was created for testing. It is beside the keys, which identify
 * the cluster, and not in the cluster file, which operators copy from one cluster to another.
 */
public final class TestingMarker {
  private TestingMarker() {}

  /** Marks a cluster whose keys have just been created. */
  public static void create(ClusterConfig config) {
    Path file = getFile(config);
    try {
      Files.writeString(
          file, "This cluster was created for testing: 'novara bench' may trade on it.\n");
    } catch (IOException exception) {
      throw IoErrors.createException("cannot create " + file, exception);
    }
  }

  public static boolean exists(ClusterConfig config) {
    return Files.exists(getFile(config));
  }

  private static Path getFile(ClusterConfig config) {
    return config.keyDirectory().resolve("testing");
  }
}
