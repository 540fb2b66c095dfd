package dev.novara.cli.servers;

import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.ConfigOption;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.Role;
import dev.novara.cluster.launch.ClusterFormatter;
import dev.novara.cluster.launch.TestingMarker;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.ReplicaStatus;
import dev.novara.protocol.net.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "format",
    description = {
      "Creates the keys and replica directories of a new cluster.",
      "Without --keys or --replica, it creates all of them on this host. It never overwrites.",
      "To replace a replica of an existing cluster, do not format: start it on an empty directory."
    })
public final class FormatCommand implements Callable<Integer> {
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(names = "--keys", description = "Creates the keys. Do this once for a cluster.")
  private boolean createsKeys;

  @Option(
      names = "--replica",
      paramLabel = "INDEX",
      description =
          "Creates this replica's directory. The keys must exist."
              + " It is refused if a running replica has taken part in an election.")
  private List<Integer> replicaIndexes = new ArrayList<>();

  @Option(
      names = "--testing",
      description =
          "Marks the new keys as those of a test cluster, on which 'bench --config' may trade.")
  private boolean isForTesting;

  @Override
  public Integer call() {
    ClusterConfig config = configOption.readConfig();
    if (!createsKeys && replicaIndexes.isEmpty()) {
      ClusterFormatter.formatCluster(config);
      markIfForTesting(config);
      System.out.println(
          "Created the keys in " + config.keyDirectory() + " and five replica directories.");
      return 0;
    }
    if (isForTesting && !createsKeys) {
      throw new NovaraException("--testing marks new keys, so with --replica it needs --keys");
    }
    replicaIndexes.forEach(index -> Members.getMember(config, Role.REPLICA, index));
    if (createsKeys) {
      ClusterFormatter.createKeys(config);
      markIfForTesting(config);
      System.out.println("Created the keys in " + config.keyDirectory() + ".");
    }
    for (int index : replicaIndexes) {
      ClusterFormatter.checkIsUnused(config, index);
      checkNoPeerHasHistory(config, index);
      ClusterFormatter.formatReplica(config, index);
      System.out.println("Created " + config.replicas().get(index).directory() + ".");
    }
    return 0;
  }

  private void markIfForTesting(ClusterConfig config) {
    if (isForTesting) {
      TestingMarker.create(config);
    }
  }

  /** A cluster that is stopped cannot be asked. Its sequencer later counts the replica as empty. */
  private static void checkNoPeerHasHistory(ClusterConfig config, int index) {
    try (FeedQueries queries =
        FeedAccess.load(config, Principal.ofReplica(index), PEER_TIMEOUT).openQueries()) {
      for (FeedQueries.StatusResult result : queries.getStatuses()) {
        ReplicaStatus status = result.status();
        if (status != null && (status.promisedEpoch() > 0 || status.flushedStep() > 0)) {
          throw new NovaraException(
              ("cannot format replica%d: the cluster is not new, as replica%d is in epoch %d;"
                      + " run 'novara replica --index %d' on an empty directory instead")
                  .formatted(index, result.replicaIndex(), status.promisedEpoch(), index));
        }
      }
    }
  }
}
