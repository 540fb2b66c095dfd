package dev.novara.cluster.config;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a member that would listen where its peers cannot reach it. Debian's {@code /etc/hosts}
 * maps a machine's own name to 127.0.1.1.
 */
public final class ListenAddressCheck {
  private ListenAddressCheck() {}

  public static void checkMember(ClusterConfig config, Member member) {
    if (member.role() != Role.GUARD) {
      checkHost(
          Members.getHost(config, member),
          Members.listAll(config).stream()
              .map(other -> Members.getHost(config, other))
              .distinct()
              .toList(),
          host -> new InetSocketAddress(host, 0).getAddress());
    }
  }

  /** {@code resolver} returns null for an unknown name. */
  static void checkHost(
      String host, List<String> allHosts, Function<String, @Nullable InetAddress> resolver) {
    // An operator who writes a loopback address, as for a tunnel, means it.
    boolean isExplicit = host.matches("localhost|[0-9.]+|.*:.*");
    InetAddress address = isExplicit ? null : resolver.apply(host);
    if (address == null || !address.isLoopbackAddress()) {
      return;
    }
    for (String otherHost : allHosts) {
      InetAddress otherAddress = resolver.apply(otherHost);
      if (otherAddress == null
          || !(otherAddress.isLoopbackAddress() || otherAddress.isAnyLocalAddress())) {
        throw new NovaraException(
            "host %s resolves to the loopback address %s here, which %s cannot reach; correct /etc/hosts, or put the real address in the cluster file"
                .formatted(host, address.getHostAddress(), otherHost));
      }
    }
  }
}
