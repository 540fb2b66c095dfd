package dev.novara.cluster.command;

import dev.novara.platform.file.AccessControlLists;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Revokes a lane's key that the id of its grant can read, if that id is not the granted user's. A
 * start removes such access, but cannot if the key directory is read-only.
 */
final class ExposedKeyRevoker {
  private static final int TIMEOUT_SECONDS = 60;
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final System.Logger LOGGER = System.getLogger(ExposedKeyRevoker.class.getName());

  private final ClusterConfig config;
  private final LaneGrant grant;
  private final ControlStep revocation;

  private ExposedKeyRevoker(ClusterConfig config, LaneGrant grant, long exposedKeyStep) {
    this.config = config;
    this.grant = grant;
    // It depends only on the file, so a repetition at the next start revokes no later key.
    long minKeyStep =
        Math.max(exposedKeyStep + 2, KeySteps.MIN_TIME_KEY_STEP) & ~KeySteps.GRANT_END_BIT;
    revocation = new ControlStep(ControlKind.REVOKE_LANE_KEY, 0, grant.lane(), minKeyStep);
  }

  /** Starts a thread for each key that may be exposed. Call it after the grants are restored. */
  static void startRevokers(ClusterConfig config) {
    for (int lane = 0; lane < config.venue().laneCount(); lane++) {
      try {
        LaneGrant grant = LaneGrant.read(config.keyDirectory(), lane);
        if (grant != null) {
          startIfExposed(config, grant);
        }
      } catch (IOException | NovaraException exception) {
        LOGGER.log(
            Level.ERROR, "cannot check the key of lane " + lane + ": " + exception.getMessage());
      }
    }
  }

  private static void startIfExposed(ClusterConfig config, LaneGrant grant) throws IOException {
    KeyDirectory keys = KeyDirectory.open(config.keyDirectory());
    Principal holder = Principal.ofLane(grant.lane());
    Path keyFile = keys.getKeyPath(holder);
    if (Files.exists(keyFile)
        && AccessControlLists.getUserPermissions(keyFile, grant.userId())
            != AccessControlLists.NONE) {
      var revoker = new ExposedKeyRevoker(config, grant, keys.findKeyFileStep(holder).orElse(0));
      Thread.ofPlatform().name("key-revoker").daemon().start(revoker::revokeIfIdIsStale);
    }
  }

  /** A lookup without a result proves nothing, because the name service may be down. */
  private void revokeIfIdIsStale() {
    while (true) {
      OptionalInt userId = AccessControlLists.findUserId(grant.userName());
      if (userId.equals(OptionalInt.of(grant.userId()))) {
        return;
      }
      if ((userId.isPresent() || hasIdAnotherName()) && tryRevokeKey()) {
        return;
      }
      LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
    }
  }

  private boolean hasIdAnotherName() {
    return !AccessControlLists.findUserName(grant.userId())
        .orElse(grant.userName())
        .equals(grant.userName());
  }

  private boolean tryRevokeKey() {
    String key =
        "the key of lane %d, which user id %s can read"
            .formatted(grant.lane(), Integer.toUnsignedString(grant.userId()));
    try (var sender = new ControlSender(config, TIMEOUT_SECONDS)) {
      long step = sender.sendControl(revocation).step();
      LOGGER.log(Level.WARNING, "step " + step + " revokes " + key);
      return true;
    } catch (NovaraException exception) {
      LOGGER.log(Level.ERROR, "cannot revoke " + key + ": " + exception.getMessage());
      return false;
    }
  }
}
