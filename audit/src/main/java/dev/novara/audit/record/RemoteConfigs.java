package dev.novara.audit.record;

import dev.novara.client.RemoteConfig;
import dev.novara.protocol.ClusterConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Derives the settings of a remote client from a cluster file on the gateways' host. */
public final class RemoteConfigs {
  private RemoteConfigs() {}

  public static RemoteConfig createConfig(List<ClusterConfig.Gateway> gateways, int firm) {
    Path gatewayDirectory = gateways.getFirst().directory();
    return RemoteConfig.parse(
        gateways.stream()
            .map(gateway -> gateway.host() + ":" + gateway.binaryPort())
            .collect(Collectors.joining(",")),
        gatewayDirectory.resolve("tls.crt").toString(),
        firm,
        gatewayDirectory.resolve("passwords/firm" + firm + ".password").toString());
  }
}
