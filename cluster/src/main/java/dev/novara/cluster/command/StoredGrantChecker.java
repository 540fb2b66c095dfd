package dev.novara.cluster.command;

import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.config.Members;
import dev.novara.platform.file.AccessControlLists;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.platform.grant.LaneGrants;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;

/**
 * Compares a grant's file with the log after a sequencer's start. The log lacks a grant of release
 * 0.5.0, and one whose step a restore has lost: those are logged. It also lacks one that has ended,
 * if the key directory is an old copy. The end of a grant revokes the lane's key, which tells the
 * two cases apart.
 */
final class StoredGrantChecker {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MIN_RETRY_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_RETRY_INTERVAL = Duration.ofSeconds(2);

  /** An outage fails each attempt, so only one in this many is reported. */
  private static final int ATTEMPTS_PER_REPORT = 30;

  private static final System.Logger LOGGER = System.getLogger(StoredGrantChecker.class.getName());

  private final ClusterConfig config;
  private final int lane;
  private final LaneGrants grants;

  private StoredGrantChecker(ClusterConfig config, int lane) {
    this.config = config;
    this.lane = lane;
    grants = new LaneGrants(config.keyDirectory(), Members.listLocalLaneDirectories(config));
  }

  /** Starts a thread for each stored grant. */
  static void startCheckers(ClusterConfig config) {
    for (int lane = 0; lane < config.venue().laneCount(); lane++) {
      int grantLane = lane;
      if (LaneGrant.isStored(config.keyDirectory(), lane)) {
        Thread.ofPlatform()
            .name("grant-checker")
            .daemon()
            .start(() -> new StoredGrantChecker(config, grantLane).checkUntilDone());
      }
    }
  }

  private void checkUntilDone() {
    for (long attempt = 1; ; attempt++) {
      try {
        if (tryCheckGrant()) {
          return;
        }
      } catch (NovaraException exception) {
        if (attempt % ATTEMPTS_PER_REPORT == 0) {
          LOGGER.log(
              Level.ERROR,
              "cannot check the grant of lane " + lane + ": " + exception.getMessage());
        }
      }
      LockSupport.parkNanos(
          Math.min(attempt * MIN_RETRY_INTERVAL.toNanos(), MAX_RETRY_INTERVAL.toNanos()));
    }
  }

  /** Returns false if it must be repeated. It skips a grant that a start does not apply. */
  private boolean tryCheckGrant() {
    LaneGrant grant = LaneGrant.read(config.keyDirectory(), lane);
    if (grant == null || grant.isRevoked(config.keyDirectory())) {
      return true;
    }
    OptionalInt userId = AccessControlLists.findUserId(grant.userName());
    if (!userId.equals(OptionalInt.of(grant.userId()))) {
      return userId.isPresent();
    }
    KeyDirectory keys = KeyDirectory.open(config.keyDirectory());
    Principal holder = Principal.ofLane(lane);
    ControlStep grantStep = GrantSteps.createGrantStep(config, grant);
    boolean isKeyRevoked;
    try (FeedQueries queries =
        FeedQueries.create(
            keys.loadCredentials(Principal.OPERATOR), config.getFeedAddresses(), TIMEOUT)) {
      if (queries.getLaneOwners().get(lane).includesGrant(LaneOwner.decode(grantStep.value()))) {
        return true;
      }
      isKeyRevoked =
          queries.getKeyStep(holder)
              > Math.max(keys.findKeyFileStep(holder).orElse(0), keys.findLastKeyStep(holder));
    }
    if (!grant.equals(LaneGrant.read(config.keyDirectory(), lane))) {
      return false;
    }
    if (isKeyRevoked) {
      grants.discardGrant(grant);
      LOGGER.log(
          Level.ERROR,
          "lane %d is closed to %s, because its grant has ended and %s is an old copy"
              .formatted(lane, grant.userName(), config.keyDirectory()));
    } else {
      logGrant(grant, grantStep);
    }
    return true;
  }

  private void logGrant(LaneGrant grant, ControlStep grantStep) {
    try (var sender = new ControlSender(config, (int) TIMEOUT.toSeconds())) {
      if (sender.sendControl(grantStep).resultCode() != ResultCode.ACCEPTED) {
        throw new NovaraException(
            "this host grants it to %s, but the log to another user; run 'novara lane revoke' on one of the hosts"
                .formatted(grant.userName()));
      }
    }
  }
}
