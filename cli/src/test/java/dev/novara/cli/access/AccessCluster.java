package dev.novara.cli.access;

import static dev.novara.cli.CommandResult.runNovara;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.novara.cli.CommandResult;
import dev.novara.cli.FeedAccess;
import dev.novara.cli.HostFiles;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.launch.CpuLayout;
import dev.novara.cluster.launch.LocalCluster;
import dev.novara.cluster.launch.LocalClusterOptions;
import dev.novara.platform.file.AccessControlLists;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** The cluster of one test class. Lane 0 has the firms 0 and 2, and lane 1 the firms 1 and 3. */
abstract class AccessCluster {
  static final int USER_ID = AccessControlLists.findUserId("nobody").orElseThrow();

  static LocalCluster cluster;
  static ClusterConfig config;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.start(
            new LocalClusterOptions(new VenueSettings(2, 4, 1_000), CpuLayout.createSleeping()));
    config = cluster.getConfig();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static void grantLaneZero(Path configFile) {
    runNovara("lane", "grant", "--lane=0", "--user=nobody", "--firms=0,2,6", "-c", configFile)
        .assertSuccess();
  }

  static Path copyKeyDirectory(String hostName) throws IOException {
    return HostFiles.copyKeyDirectory(cluster.getConfigFile(), cluster.getDirectory(), hostName);
  }

  /** Returns the user's permissions by file name, for the files to which it has any. */
  static Map<String, Integer> getPermissions(Path directory) throws IOException {
    Map<String, Integer> permissions = new HashMap<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        permissions.put(
            file.getFileName().toString(), AccessControlLists.getUserPermissions(file, USER_ID));
      }
    }
    permissions.values().removeIf(value -> value == AccessControlLists.NONE);
    return permissions;
  }

  static void assertKeyIsRevoked(FeedAccess access, int firm) {
    // A replica that has not applied the revocation still accepts the key.
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> queryOrders(access, firm))
                    .hasMessageContaining("key was revoked"));
  }

  static void queryOrders(FeedAccess access, int firm) {
    try (FeedQueries queries = access.openQueries()) {
      assertThat(queries.getOpenOrders(firm, 0, queries.getFinalStep()).orders()).isEmpty();
    }
  }

  static FeedAccess loadKey(Principal holder) {
    return FeedAccess.load(config, holder, Duration.ofMinutes(1));
  }

  static CommandResult runCommand(Object... arguments) {
    return runNovara(
        Stream.concat(Stream.of(arguments), Stream.of("--config", cluster.getConfigFile()))
            .toArray());
  }
}
