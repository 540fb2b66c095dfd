package dev.novara.gateway.warmup;

import dev.novara.client.remote.GatewayConnector;
import dev.novara.gateway.session.SessionLog;
import dev.novara.gateway.transport.SharedFiles;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;

/**
 * Compiles the handshake, the Logon and the requests. A cold gateway answers the first seconds of
 * an open, or the firms of a lost gateway, many times more slowly. See journal/ingress-speed.md.
 */
public final class GatewayWarmUp {
  private static final System.Logger LOGGER = System.getLogger(GatewayWarmUp.class.getName());
  private static final int CONNECTION_COUNT = 200;
  private static final int SESSION_ROUND_COUNT = 20;

  private GatewayWarmUp() {}

  /** The gateway serves its firms meanwhile, and also if this fails. */
  public static void runWarmUp(SharedFiles files, Path gatewayDirectory) {
    try {
      TlsWarmUp.runConnections(
          files.tlsContext(),
          GatewayConnector.createContext(files.certificateFile()),
          CONNECTION_COUNT);
      ScopedValue.where(SessionLog.IS_MUTED, true)
          .call(
              () ->
                  FixWarmUp.runSessions(gatewayDirectory.resolve("warm-up"), SESSION_ROUND_COUNT));
      LOGGER.log(Level.INFO, "the warm-up has ended");
    } catch (IOException | RuntimeException exception) {
      LOGGER.log(Level.WARNING, "the warm-up has failed: " + exception);
    }
  }
}
