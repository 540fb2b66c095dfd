package dev.novara.cli.members;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The address of a new server, as a picocli mixin. An absent part stays as it is. */
final class AddressOptions {
  @Option(names = "--host", paramLabel = "HOST", description = "Its host.")
  @Nullable String host;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "A replica's port, or a gateway's FIX port.")
  @Nullable Integer port;

  @Option(names = "--feed-port", paramLabel = "PORT", description = "A replica's feed port.")
  @Nullable Integer feedPort;
}
