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
  private static final int FIRM_COUNT = 20;
  private static final int SESSION_ROUND_COUNT = 20;

  private GatewayWarmUp() {}

  /**
   * Runs one handshake and one session, which load the classes and parse the dictionaries. That
   * takes seconds on a busy host, which must count against no timeout of a Logon or a session
   * thread.
   */
  public static void loadClasses(SharedFiles files, Path gatewayDirectory) {
    var unused = tryRunSessions(files, gatewayDirectory, 1, 1, 1);
  }

  /** The gateway serves its firms meanwhile. */
  public static void runWarmUp(SharedFiles files, Path gatewayDirectory) {
    if (tryRunSessions(
        files, gatewayDirectory, CONNECTION_COUNT, FIRM_COUNT, SESSION_ROUND_COUNT)) {
      LOGGER.log(Level.INFO, "the warm-up has ended");
    }
  }

  /** The gateway serves its firms also if this fails. */
  private static boolean tryRunSessions(
      SharedFiles files,
      Path gatewayDirectory,
      int connectionCount,
      int firmCount,
      int roundCount) {
    try {
      TlsWarmUp.runConnections(
          files.tlsContext(),
          GatewayConnector.createContext(files.certificateFile()),
          connectionCount);
      ScopedValue.where(SessionLog.IS_MUTED, true)
          .call(
              () ->
                  FixWarmUp.runSessions(
                      gatewayDirectory.resolve("warm-up"), firmCount, roundCount));
      return true;
    } catch (IOException | RuntimeException exception) {
      LOGGER.log(Level.WARNING, "the warm-up has failed: " + exception);
      return false;
    }
  }
}
