package dev.novara.cli;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.ConfigOption;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.TcpNetwork;
import dev.novara.protocol.net.TcpSettings;
import java.time.Duration;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A cluster's feed ports, and the identity with which a command uses them. */
public record FeedAccess(
    ClusterConfig config, KeyDirectory keys, Credentials credentials, Duration timeout) {

  /** The options of the commands that a firm or lane can use as well as the operator. */
  public static final class Options {
    @Mixin private ConfigOption configOption = new ConfigOption();

    @Option(
        names = "--lane",
        paramLabel = "INDEX",
        description = "Uses this lane's key instead of the operator's.")
    private @Nullable Integer laneIndex;

    @Option(
        names = "--key-of-firm",
        paramLabel = "N",
        description = "Uses this firm's key instead of the operator's.")
    private @Nullable Integer keyFirm;

    @Option(
        names = "--timeout-ms",
        paramLabel = "N",
        description = "How long to wait for each replica. Default: ${DEFAULT-VALUE}.")
    private int timeoutMillis = 5000;

    public FeedAccess loadAccess() {
      ClusterConfig config = configOption.readConfig();
      Ranges.checkMinimum("--timeout-ms", timeoutMillis, 1);
      return load(config, getKeyHolder(config), Duration.ofMillis(timeoutMillis));
    }

    public boolean isKeySelected() {
      return laneIndex != null || keyFirm != null;
    }

    private Principal getKeyHolder(ClusterConfig config) {
      if (laneIndex != null && keyFirm != null) {
        throw new NovaraException("--lane and --key-of-firm exclude each other");
      }
      if (laneIndex != null) {
        Ranges.checkRange("--lane", laneIndex, 0, config.venue().laneCount() - 1);
        return Principal.ofLane(laneIndex);
      }
      if (keyFirm != null) {
        Ranges.checkRange("--key-of-firm", keyFirm, 0, Limits.MAX_FIRMS - 1);
        return Principal.ofFirm(keyFirm);
      }
      return Principal.OPERATOR;
    }
  }

  public static FeedAccess load(ClusterConfig config, Principal self, Duration timeout) {
    KeyDirectory keys = KeyDirectory.open(config.keyDirectory());
    return new FeedAccess(config, keys, keys.loadCredentials(self), timeout);
  }

  public FeedAccess withTimeout(Duration newTimeout) {
    return new FeedAccess(config, keys, credentials, newTimeout);
  }

  public FeedQueries openQueries() {
    return FeedQueries.create(credentials, config.getFeedAddresses(), timeout);
  }

  /** Refuses a firm that neither the cluster file nor a final step has created. */
  public void checkFirmExists(FeedQueries queries, int firm) {
    if (firm >= config.venue().firmCount() && !queries.getFirms(0).contains(firm)) {
      throw new NovaraException(
          "--firm %d is not one of the cluster's %d firms, nor an added firm that this key may use"
              .formatted(firm, config.venue().firmCount()));
    }
  }

  public FeedClient openClient(FeedListener listener) {
    return FeedClient.create(credentials, config.getFeedAddresses(), listener);
  }

  /** Opens a client that tries {@code firstReplicaIndex} first, and uses {@link #timeout}. */
  public FeedClient openClient(int firstReplicaIndex, FeedListener listener) {
    return new FeedClient(
        new TcpNetwork(credentials, TcpSettings.FEED_CLIENT),
        SystemNanoClock.INSTANCE,
        config.getFeedAddresses(),
        firstReplicaIndex,
        timeout.toNanos(),
        listener);
  }
}
