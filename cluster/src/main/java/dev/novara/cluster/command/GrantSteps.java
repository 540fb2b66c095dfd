package dev.novara.cluster.command;

import dev.novara.cluster.config.Members;
import dev.novara.platform.file.AccessControlLists;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.ResultCode;
import java.lang.System.Logger.Level;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates the steps that record this host's lane grants in the log. */
public final class GrantSteps {
  private static final int TIMEOUT_SECONDS = 60;
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long FAILURE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final System.Logger LOGGER = System.getLogger(GrantSteps.class.getName());

  private GrantSteps() {}

  /** Returns the {@link LaneOwner#sequencerMask} of the hosts that match {@code hostFilter}. */
  public static int getSequencerMask(ClusterConfig config, Predicate<String> hostFilter) {
    return IntStream.range(0, config.sequencers().size())
        .filter(index -> hostFilter.test(config.sequencers().get(index).host()))
        .map(index -> 1 << index)
        .sum();
  }

  public static ControlStep createGrantStep(ClusterConfig config, LaneGrant grant) {
    var owner =
        new LaneOwner(
            LaneOwner.hashName(grant.userName()), getSequencerMask(config, Members::isLocalHost));
    return new ControlStep(ControlKind.GRANT_LANE, 0, grant.lane(), owner.encode());
  }

  /**
   * Logs each grant that a sequencer's start has applied, in the background. The log lacks a grant
   * of release 0.5.0, one whose step a restore has lost, and one from a copied key directory.
   */
  static void startLoggingStoredGrants(ClusterConfig config) {
    for (int lane = 0; lane < config.venue().laneCount(); lane++) {
      int grantLane = lane;
      if (LaneGrant.isStored(config.keyDirectory(), lane)) {
        Thread.ofPlatform()
            .name("grant-logger")
            .daemon()
            .start(() -> logStoredGrant(config, grantLane));
      }
    }
  }

  private static void logStoredGrant(ClusterConfig config, int lane) {
    while (true) {
      try {
        if (tryLogGrant(config, LaneGrant.read(config.keyDirectory(), lane))) {
          return;
        }
        LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
      } catch (NovaraException exception) {
        LOGGER.log(
            Level.ERROR, "cannot log the grant of lane " + lane + ": " + exception.getMessage());
        LockSupport.parkNanos(FAILURE_RETRY_NANOS);
      }
    }
  }

  /**
   * Returns false while the user's name is unknown. It skips a grant that a start does not apply.
   */
  private static boolean tryLogGrant(ClusterConfig config, @Nullable LaneGrant grant) {
    if (grant == null || grant.isRevoked(config.keyDirectory())) {
      return true;
    }
    OptionalInt userId = AccessControlLists.findUserId(grant.userName());
    if (!userId.equals(OptionalInt.of(grant.userId()))) {
      return userId.isPresent();
    }
    try (var sender = new ControlSender(config, TIMEOUT_SECONDS)) {
      if (sender.sendControl(createGrantStep(config, grant)).resultCode() != ResultCode.ACCEPTED) {
        throw new NovaraException(
            "this host grants it to %s, but the log to another user; run 'novara lane revoke' on the host whose grant is outdated"
                .formatted(grant.userName()));
      }
    }
    return true;
  }
}
