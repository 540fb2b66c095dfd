package dev.novara.cli.trading;

import dev.novara.cli.FeedAccess;
import dev.novara.client.LaneClient;
import dev.novara.client.LaneClientOptions;
import dev.novara.client.OrderClient;
import dev.novara.client.OrderRequest;
import dev.novara.client.RemoteClient;
import dev.novara.client.ReplicaFeed;
import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.ConfigOption;
import dev.novara.cluster.command.EnumNames;
import dev.novara.cluster.config.Members;
import dev.novara.cluster.config.RemoteConfigs;
import dev.novara.cluster.config.Role;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "order",
    description = {
      "Sends one request from this host or through a gateway, and prints its response, events and finality.",
      "Exits with 1 if it is rejected or revoked."
    },
    footer = {
      "",
      "Examples:",
      "  novara order --side sell --price 100 --quantity 5",
      "  novara order --firm 1 --type market --side buy --quantity 2",
      "  novara order --type cancel --target 1"
    })
public final class OrderCommand implements Callable<Integer> {
  private static final int OPEN_CAPACITY = 1024;

  @Mixin private ConfigOption configOption = new ConfigOption();

  @Option(names = "--firm", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int firm;

  @Option(
      names = "--type",
      paramLabel = "TYPE",
      description =
          "limit (the default), ioc, market, fok, post_only, cancel, reduce, replace or mass_cancel.")
  private RequestType type = RequestType.LIMIT;

  @Option(names = "--side", paramLabel = "SIDE", description = "buy or sell.")
  private @Nullable Side side;

  @Option(names = "--price", paramLabel = "TICKS", description = "The limit price.")
  private @Nullable Integer price;

  @Option(names = "--quantity", paramLabel = "N", description = "The quantity to trade or remove.")
  private @Nullable Integer quantity;

  @Option(
      names = "--target",
      paramLabel = "ID",
      description = "The resting order to cancel, reduce or replace.")
  private @Nullable Long targetId;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The client order id. Default: the firm's last applied id plus 1.")
  private @Nullable Long clientOrderId;

  @Option(
      names = "--prevent-self-trade",
      description = "Cancels the firm's own resting orders instead of trading with them.")
  private boolean preventsSelfTrade;

  @Option(names = "--post-only", description = "Rejects a replace that would trade.")
  private boolean isPostOnly;

  @Option(
      names = "--keep-quantity",
      description = "Limits a replace's quantity to what its target still has.")
  private boolean keepsQuantity;

  @Option(names = "--timeout-ms", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int timeoutMillis = 10_000;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOption.readConfig();
    Ranges.checkRange("--firm", firm, 0, Limits.MAX_FIRMS - 1);
    Ranges.checkMinimum("--timeout-ms", timeoutMillis, 1);
    // Reports a missing option before anything connects.
    createRequest(1);
    boolean isRemote = config.isNetworkLane(config.venue().getLane(firm));
    Duration timeout = Duration.ofMillis(timeoutMillis);
    // A state file of its own leaves that of the lane's usual client untouched.
    Path stateDirectory = Files.createTempDirectory("novara-order-");
    var watcher = new OrderWatcher(System.out, timeout);
    try (OrderClient client =
        isRemote ? openRemoteClient(config, watcher) : openLane(config, stateDirectory, watcher)) {
      watcher.waitUntilConnected(
          client,
          isRemote
              ? "the firm has another session, or no gateway reaches an active sequencer"
              : "no sequencer on this host has joined a quorum of replicas");
      long id =
          clientOrderId != null
              ? clientOrderId
              : queryNextOrderId(config, timeout, client.getFinalStep());
      return watcher.sendRequest(client, createRequest(id)) ? 0 : 1;
    } finally {
      IoUtil.delete(stateDirectory.toFile(), true);
    }
  }

  private OrderClient openLane(ClusterConfig config, Path stateDirectory, OrderWatcher watcher) {
    int lane = config.venue().getLane(firm);
    return LaneClient.open(
        findLaneDirectory(config),
        lane,
        watcher,
        new LaneClientOptions()
            .setStateFile(stateDirectory.resolve("state"))
            .setOpenCapacity(OPEN_CAPACITY)
            .setFeed(ReplicaFeed.open(config.keyDirectory(), lane, config.getFeedAddresses())));
  }

  private OrderClient openRemoteClient(ClusterConfig config, OrderWatcher watcher) {
    return RemoteClient.open(
        RemoteConfigs.read(config, firm),
        watcher,
        new LaneClientOptions().setOpenCapacity(OPEN_CAPACITY));
  }

  private OrderRequest createRequest(long id) {
    var request = new OrderRequest();
    switch (type) {
      case LIMIT, IOC, FOK, POST_ONLY ->
          request.setOrder(firm, id, type, getSide(), getPrice(), getQuantity());
      case MARKET -> request.setOrder(firm, id, type, getSide(), 0, getQuantity());
      case CANCEL -> request.setCancel(firm, id, getTargetId());
      case REDUCE -> request.setReduce(firm, id, getTargetId(), getQuantity());
      case REPLACE -> request.setReplace(firm, id, getTargetId(), getPrice(), getQuantity());
      case MASS_CANCEL -> request.setMassCancel(firm, id);
      case INVALID -> throw new NovaraException("--type invalid is not a request type");
    }
    if ((isPostOnly || keepsQuantity) && type != RequestType.REPLACE) {
      throw new NovaraException("--post-only and --keep-quantity need --type replace");
    }
    if (isPostOnly) {
      request.enablePostOnly();
    }
    if (keepsQuantity) {
      request.enableKeepQuantity();
    }
    return preventsSelfTrade ? request.enableSelfTradePrevention() : request;
  }

  private Side getSide() {
    return requireOption(side, "--side");
  }

  private int getPrice() {
    return requireOption(price, "--price");
  }

  private int getQuantity() {
    return requireOption(quantity, "--quantity");
  }

  private long getTargetId() {
    return requireOption(targetId, "--target");
  }

  private <T> T requireOption(@Nullable T value, String name) {
    if (value == null) {
      throw new NovaraException("--type " + EnumNames.toLowerCase(type) + " needs " + name);
    }
    return value;
  }

  private long queryNextOrderId(ClusterConfig config, Duration timeout, long minStep) {
    Principal lane = Principal.ofLane(config.venue().getLane(firm));
    FeedAccess access = FeedAccess.load(config, lane, timeout);
    try (FeedQueries queries = access.openQueries()) {
      access.checkFirmExists(queries, firm);
      long lastOrderId = queries.getOpenOrders(firm, Long.MAX_VALUE, minStep).lastOrderId();
      if (lastOrderId == Long.MAX_VALUE) {
        throw new NovaraException(
            "firm %d has used the maximum client order id %d; an operator must run 'novara firm reset-ids --firm %d'"
                .formatted(firm, lastOrderId, firm));
      }
      return lastOrderId + 1;
    }
  }

  /** Omits the directories of removed sequencers. */
  static Path findLaneDirectory(ClusterConfig config) {
    List<Path> directories =
        Members.listCurrent(config).stream()
            .filter(member -> member.role() == Role.SEQUENCER)
            .map(member -> config.sequencers().get(member.index()).laneDirectory())
            .distinct()
            .toList();
    return directories.stream()
        .filter(directory -> !Files.notExists(LaneDirectory.getControlPath(directory)))
        .findFirst()
        .orElseThrow(
            () ->
                new NovaraException("no sequencer runs on this host: no lanes in " + directories));
  }
}
