package dev.novara.cluster.config;

import static dev.novara.cluster.config.ClusterFile.MAX_PORT;
import static dev.novara.cluster.config.ClusterFile.checkRange;
import static dev.novara.cluster.config.ClusterFile.claimResource;
import static java.util.Objects.requireNonNullElse;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.ingress.IngressShards;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code [[gateway]]} table of the cluster file.
 *
 * @param laneDirectory is ignored. Releases up to 0.5.0 needed it.
 */
record GatewayTable(
    String host,
    int port,
    Path directory,
    @Nullable Path laneDirectory,
    @Nullable List<Integer> lanes,
    @Nullable String symbol,
    @Nullable String currency,
    @Nullable Double tickSize,
    @Nullable List<Integer> cpus,
    @Nullable Integer binaryPort,
    @Nullable List<Integer> ingressPorts) {
  GatewayTable {
    checkRange("port", port, 1, MAX_PORT);
    checkRange("binary_port", binaryPort, 1, MAX_PORT);
    ClusterFile.checkCpus("cpus", cpus);
    if (symbol != null && !symbol.matches("\\p{Print}{1,64}")) {
      throw new NovaraException("symbol must have 1 to 64 printable ASCII characters");
    }
    if (currency != null && !currency.matches("[A-Za-z]{3}")) {
      throw new NovaraException("currency must have three letters, but is \"" + currency + "\"");
    }
    // A double keeps 15 decimal digits, so a shorter number is recovered exactly.
    if (tickSize != null
        && (tickSize < 1e-9 || tickSize > 1e9 || convertTickSize(tickSize).precision() > 9)) {
      throw new NovaraException(
          "tick_size must be from 1e-9 to 1e9, with at most 9 significant digits, but is "
              + tickSize);
    }
  }

  /** Checks the tables against each other and against the replicas' ports. */
  static List<ClusterConfig.Gateway> createConfigs(
      @Nullable List<GatewayTable> tables, int laneCount, List<ClusterFile.Replica> replicas) {
    if (tables == null || tables.isEmpty()) {
      return List.of();
    }
    Map<String, String> keysByResource = new HashMap<>();
    for (int index = 0; index < replicas.size(); index++) {
      ClusterFile.Replica replica = replicas.get(index);
      keysByResource.put(replica.host() + ":" + replica.port(), "replica[" + index + "].port");
      keysByResource.put(
          replica.host() + ":" + replica.feedPort(), "replica[" + index + "].feed_port");
    }
    long servedLaneCount =
        tables.stream().flatMap(table -> table.listLanes().stream()).distinct().count();
    if (servedLaneCount == 0) {
      throw new NovaraException("a [[gateway]] table must name at least one of the lanes");
    }
    for (int index = 0; index < tables.size(); index++) {
      String prefix = "gateway[" + index + "].";
      GatewayTable table = tables.get(index);
      table
          .listLanes()
          .forEach(lane -> checkRange("each entry of " + prefix + "lanes", lane, 0, laneCount - 1));
      checkRange(
          "the length of " + prefix + "ingress_ports",
          table.countShards(),
          1,
          Math.min(servedLaneCount, IngressShards.MAX_SHARDS));
      table.checkAgainstFirst(prefix, tables.getFirst());
      table.claimResources(prefix, keysByResource);
    }
    return tables.stream().map(table -> table.createConfig(keysByResource)).toList();
  }

  private List<Integer> listLanes() {
    return requireNonNullElse(lanes, List.of());
  }

  private String getSymbol() {
    return requireNonNullElse(symbol, ClusterConfig.Gateway.DEFAULT_SYMBOL);
  }

  private int countShards() {
    return ingressPorts == null ? 1 : ingressPorts.size();
  }

  private void checkAgainstFirst(String prefix, GatewayTable first) {
    if (convertTickSize(tickSize).compareTo(convertTickSize(first.tickSize)) != 0) {
      throw new NovaraException(prefix + "tick_size must equal that of gateway[0]");
    }
    if (!getSymbol().equals(first.getSymbol())) {
      throw new NovaraException(prefix + "symbol must equal that of gateway[0]");
    }
    if (!Objects.equals(currency, first.currency)) {
      throw new NovaraException(prefix + "currency must equal that of gateway[0]");
    }
    if (countShards() != first.countShards()) {
      throw new NovaraException(prefix + "ingress_ports must be as long as that of gateway[0]");
    }
  }

  private void claimResources(String prefix, Map<String, String> keysByResource) {
    claimResource(keysByResource, host + ":" + port, prefix + "port");
    claimResource(keysByResource, host + ":" + directory, prefix + "directory");
    if (binaryPort != null) {
      claimResource(keysByResource, host + ":" + binaryPort, prefix + "binary_port");
    }
    for (int ingressPort : requireNonNullElse(ingressPorts, List.<Integer>of())) {
      checkRange("each entry of " + prefix + "ingress_ports", ingressPort, 1, MAX_PORT);
      claimResource(keysByResource, host + ":" + ingressPort, prefix + "ingress_ports");
    }
  }

  private ClusterConfig.Gateway createConfig(Map<String, String> keysByResource) {
    return new ClusterConfig.Gateway(
        host,
        port,
        directory,
        listLanes(),
        getSymbol(),
        requireNonNullElse(currency, ""),
        convertTickSize(tickSize),
        requireNonNullElse(cpus, List.of()),
        requireNonNullElse(binaryPort, 0),
        ingressPorts == null ? List.of(claimIngressPort(keysByResource)) : ingressPorts);
  }

  /** Returns the first port above {@link #port} that the file uses on no host. */
  private int claimIngressPort(Map<String, String> keysByResource) {
    // Two names can be those of one host, and a wildcard address stands for all of its names.
    int ingressPort =
        IntStream.rangeClosed(port + 1, MAX_PORT)
            .filter(
                candidate ->
                    keysByResource.keySet().stream()
                        .noneMatch(resource -> resource.endsWith(":" + candidate)))
            .findFirst()
            .orElseThrow(
                () -> new NovaraException("a gateway with port " + port + " needs ingress_ports"));
    keysByResource.put(host + ":" + ingressPort, "ingress_ports");
    return ingressPort;
  }

  private static BigDecimal convertTickSize(@Nullable Double tickSize) {
    return tickSize == null ? BigDecimal.ONE : BigDecimal.valueOf(tickSize).stripTrailingZeros();
  }
}
