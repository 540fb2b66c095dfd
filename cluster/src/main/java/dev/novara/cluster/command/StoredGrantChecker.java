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
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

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
  private final LaneGrants grants;
  private final List<Integer> uncheckedLanes;
  private long attemptCount;

  private StoredGrantChecker(ClusterConfig config, List<Integer> lanes) {
    this.config = config;
    grants = new LaneGrants(config.keyDirectory(), Members.listLocalLaneDirectories(config));
    uncheckedLanes = new ArrayList<>(lanes);
  }

  /** One thread and one connection serve all grants, because a sequencer must allocate little. */
  static void startChecker(ClusterConfig config) {
    List<Integer> lanes =
        IntStream.range(0, config.venue().laneCount())
            .filter(lane -> LaneGrant.isStored(config.keyDirectory(), lane))
            .boxed()
            .toList();
    if (!lanes.isEmpty()) {
      Thread.ofPlatform()
          .name("grant-checker")
          .daemon()
          .start(() -> new StoredGrantChecker(config, lanes).checkUntilDone());
    }
  }

  private void checkUntilDone() {
    try (FeedQueries queries =
        FeedQueries.create(
            KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.OPERATOR),
            config.getFeedAddresses(),
            TIMEOUT)) {
      while (!uncheckedLanes.isEmpty()) {
        LockSupport.parkNanos(
            Math.min(attemptCount++ * MIN_RETRY_INTERVAL.toNanos(), MAX_RETRY_INTERVAL.toNanos()));
        checkLanes(queries);
      }
    } catch (NovaraException exception) {
      logFailure(uncheckedLanes, exception);
    }
  }

  private void checkLanes(FeedQueries queries) {
    List<LaneOwner> owners;
    try {
      owners = queries.getLaneOwners();
    } catch (NovaraException exception) {
      logRepeatedFailure(uncheckedLanes, exception);
      return;
    }
    uncheckedLanes.removeIf(
        lane -> {
          try {
            return tryCheckGrant(lane, owners.get(lane), queries);
          } catch (NovaraException exception) {
            logRepeatedFailure(List.of(lane), exception);
            return false;
          }
        });
  }

  private void logRepeatedFailure(List<Integer> lanes, NovaraException cause) {
    if (attemptCount % ATTEMPTS_PER_REPORT == 0) {
      logFailure(lanes, cause);
    }
  }

  private static void logFailure(List<Integer> lanes, NovaraException cause) {
    LOGGER.log(
        Level.ERROR, "cannot check the grants of lanes " + lanes + ": " + cause.getMessage());
  }

  /** Returns false if it must be repeated. It skips a grant that a start does not apply. */
  private boolean tryCheckGrant(int lane, LaneOwner owner, FeedQueries queries) {
    LaneGrant grant = LaneGrant.read(config.keyDirectory(), lane);
    if (grant == null || grant.isRevoked(config.keyDirectory())) {
      return true;
    }
    ControlStep grantStep = GrantSteps.createGrantStep(config, grant);
    if (owner.includesGrant(LaneOwner.decode(grantStep.value()))) {
      return true;
    }
    OptionalInt userId = AccessControlLists.findUserId(grant.userName());
    if (!userId.equals(OptionalInt.of(grant.userId()))) {
      return userId.isPresent();
    }
    Principal holder = Principal.ofLane(lane);
    long currentKeyStep = queries.getKeyStep(holder);
    KeyDirectory keys = KeyDirectory.open(config.keyDirectory());
    long localKeyStep =
        Math.max(keys.findKeyFileStep(holder).orElse(0), keys.findLastKeyStep(holder));
    if (!grant.equals(LaneGrant.read(config.keyDirectory(), lane))) {
      return false;
    }
    if (currentKeyStep > localKeyStep) {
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
