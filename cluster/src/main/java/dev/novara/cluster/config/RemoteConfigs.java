package dev.novara.cluster.config;

import dev.novara.client.RemoteConfig;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import java.nio.file.Path;
import java.util.stream.Collectors;

/** Connects as a firm with the files that the operator has in the directory of gateway 0. */
public final class RemoteConfigs {
  private RemoteConfigs() {}

  public static RemoteConfig read(ClusterConfig config, int firm) {
    String addresses =
        config.gateways().stream()
            .filter(gateway -> gateway.binaryPort() != 0)
            .map(gateway -> gateway.host() + ":" + gateway.binaryPort())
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
