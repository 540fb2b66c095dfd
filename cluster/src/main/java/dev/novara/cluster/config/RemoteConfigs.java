package dev.novara.cluster.config;

import dev.novara.client.RemoteConfig;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import java.nio.file.Path;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** Connects as a firm with the files that the operator has in the directory of gateway 0. */
public final class RemoteConfigs {
  private RemoteConfigs() {}

  public static RemoteConfig read(ClusterConfig config, int firm) {
    return read(config, firm, ClusterConfig.Gateway::binaryPort);
  }

  /** As the other form, for the ports that {@code portSelector} returns. */
  public static RemoteConfig read(
      ClusterConfig config, int firm, ToIntFunction<ClusterConfig.Gateway> portSelector) {
    String addresses =
        config.gateways().stream()
            .filter(gateway -> portSelector.applyAsInt(gateway) != 0)
            .map(gateway -> gateway.host() + ":" + portSelector.applyAsInt(gateway))
            .collect(Collectors.joining(","));
    if (addresses.isEmpty()) {
      throw new NovaraException(
          "firm " + firm + " trades through the gateways, and none has a binary_port");
    }
    Path directory = config.gateways().getFirst().directory();
    return RemoteConfig.parse(
        addresses,
        directory.resolve("tls.crt").toString(),
        firm,
        directory.resolve("passwords/firm" + firm + ".password").toString());
  }
}
