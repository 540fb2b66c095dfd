package dev.novara.cli.members;

import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Role;
import dev.novara.protocol.NovaraException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The address of a new server, as a picocli mixin. */
final class AddressOptions {
  @Option(names = "--host", paramLabel = "HOST", description = "Its host.")
  @Nullable String host;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "A replica's port, or a gateway's FIX port. An added gateway's other ports follow it.")
  @Nullable Integer port;

  @Option(names = "--feed-port", paramLabel = "PORT", description = "A replica's feed port.")
  @Nullable Integer feedPort;

  void checkAppliesTo(Member member) {
    if ((port != null && member.role() == Role.SEQUENCER)
        || (feedPort != null && member.role() != Role.REPLICA)) {
      throw new NovaraException(
          member.getName() + " has no " + (feedPort == null ? "--port" : "--feed-port"));
    }
    if (host != null && !host.matches("[\\p{Alnum}._:%-]{1,253}")) {
      throw new NovaraException(
          "--host must be a host name or an IP address, but is \"" + host + "\"");
    }
  }
}
