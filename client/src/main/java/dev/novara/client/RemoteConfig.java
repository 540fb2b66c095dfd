package dev.novara.client;

import dev.novara.client.remote.codec.LogonEncoder;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.Limits;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.runtime.PasswordFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * Where a {@link RemoteClient} finds the venue, and whom it trades for.
 *
 * @param gateways the binary port of each gateway
 * @param certificateFile the gateways' {@code tls.crt}, or the certificate of its issuer
 */
public record RemoteConfig(
    List<InetSocketAddress> gateways, Path certificateFile, int firm, String password) {
  public RemoteConfig {
    gateways = List.copyOf(gateways);
    Ranges.checkMinimum("the count of gateways", gateways.size(), 1);
    Ranges.checkRange("firm", firm, 0, Limits.MAX_FIRMS - 1);
    Ranges.checkRange("the password's length", password.length(), 1, LogonEncoder.passwordLength());
  }

  /** Takes the gateways as {@code HOST:PORT,HOST:PORT,...}, and reads {@code passwordFile}. */
  public static RemoteConfig parse(
      String gateways, String certificateFile, int firm, String passwordFile) {
    try {
      return new RemoteConfig(
          TradingConfig.parseAddresses("gateway", gateways),
          Path.of(certificateFile),
          firm,
          PasswordFile.readPassword(Path.of(passwordFile)));
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read " + passwordFile, exception);
    }
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return "firm " + firm + " at " + gateways;
  }
}
