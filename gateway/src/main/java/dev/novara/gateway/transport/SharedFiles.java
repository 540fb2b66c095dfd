package dev.novara.gateway.transport;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.PrivateDirectories;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/**
 * The certificate and the passwords that are valid at every gateway: those of gateway 0. A gateway
 * that has its own, as each had up to release 0.5.0, keeps them.
 */
public record SharedFiles(Path certificateFile, SSLContext tlsContext, Passwords passwords) {
  /** Only the host of gateway 0 creates missing files, so that no two hosts have different ones. */
  public static SharedFiles load(ClusterConfig config, int gatewayIndex) throws IOException {
    ClusterConfig.Gateway own = config.gateways().get(gatewayIndex);
    boolean hasOwnFiles =
        !own.directory().equals(config.gateways().getFirst().directory())
            && Files.isDirectory(own.directory().resolve("passwords"));
    ClusterConfig.Gateway first = hasOwnFiles ? own : config.gateways().getFirst();
    Path directory = first.directory();
    Path certificateFile = directory.resolve("tls.crt");
    Path passwordDirectory = directory.resolve("passwords");
    var passwords = new Passwords(passwordDirectory);
    boolean isCopy = !own.host().equals(first.host());
    if (isCopy && (Files.notExists(certificateFile) || !passwords.hasAnyFile())) {
      throw new NovaraException(
          "copy tls.crt, tls.key and passwords from %s on %s, where gateway 0 creates them"
              .formatted(directory, first.host()));
    }
    PrivateDirectories.createConfidentialDirectory(passwordDirectory);
    if (isCopy) {
      return new SharedFiles(certificateFile, TlsFiles.loadContext(directory), passwords);
    }
    // Gateways of one host start at the same time.
    try (var lockFile =
        FileChannel.open(
            directory.resolve("shared.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      var unused = lockFile.lock();
      for (int firm = 0; firm < config.venue().firmCount(); firm++) {
        if (config.isNetworkLane(config.venue().getLane(firm))) {
          passwords.createIfMissing(firm);
        }
      }
      String[] hosts =
          Stream.concat(Stream.of(own), config.gateways().stream())
              .map(ClusterConfig.Gateway::host)
              .toArray(String[]::new);
      return new SharedFiles(certificateFile, TlsFiles.loadContext(directory, hosts), passwords);
    }
  }
}
