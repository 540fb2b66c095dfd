package dev.novara.cluster.command;

import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.config.Members;
import dev.novara.platform.file.AccessControlLists;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.platform.grant.LaneGrants;
import dev.novara.protocol.ClusterConfig;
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
import java.util.function.BooleanSupplier;

/**
 * Opens the lanes of a host's stored grants after a sequencer's start, once the log has confirmed
 * them. The log lacks a grant of release 0.5.0, and one whose step a restore has lost: those are
 * logged. It also lacks one that has ended, if the key directory is an old copy. The end of a grant
 * revokes the lane's key, which tells the two cases apart.
 */
final class StoredGrantChecker {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** The users of the lanes wait for the replicas' answer. */
  private static final Duration QUERY_RETRY_INTERVAL = Duration.ofMillis(50);

  private static final Duration LOG_RETRY_INTERVAL = Duration.ofSeconds(2);
  private static final Duration REPORT_INTERVAL = Duration.ofMinutes(1);
  private static final System.Logger LOGGER = System.getLogger(StoredGrantChecker.class.getName());

  private final ClusterConfig config;
  private final int sequencerIndex;
  private final List<LaneGrant> uncheckedGrants;
  private final List<LaneGrant> unloggedGrants = new ArrayList<>();
  private long reportNanos = System.nanoTime();

  private StoredGrantChecker(ClusterConfig config, int sequencerIndex, List<LaneGrant> grants) {
    this.config = config;
    this.sequencerIndex = sequencerIndex;
    uncheckedGrants = new ArrayList<>(grants);
  }

  /** One thread and one connection serve all grants, because a sequencer must allocate little. */
  static void startChecker(ClusterConfig config, int sequencerIndex) {
    List<LaneGrant> grants =
        LaneGrants.readGrants(config.keyDirectory(), config.venue().laneCount());
    if (!grants.isEmpty()) {
      Thread.ofPlatform()
          .name("grant-checker")
          .daemon()
          .start(() -> new StoredGrantChecker(config, sequencerIndex, grants).checkUntilDone());
    }
  }

  private void checkUntilDone() {
    try (FeedQueries queries =
        FeedQueries.create(
            KeyDirectory.open(config.keyDirectory())
                .loadCredentials(Principal.ofSequencer(sequencerIndex)),
            config.getFeedAddresses(),
            TIMEOUT)) {
      while (!uncheckedGrants.isEmpty() || !unloggedGrants.isEmpty()) {
        checkGrants(queries);
        unloggedGrants.removeIf(grant -> tryCheck(grant, () -> tryLogGrant(grant, queries)));
        LockSupport.parkNanos(
            (uncheckedGrants.isEmpty() ? LOG_RETRY_INTERVAL : QUERY_RETRY_INTERVAL).toNanos());
      }
    } catch (NovaraException exception) {
      LOGGER.log(Level.ERROR, "cannot check the lane grants: " + exception.getMessage());
    }
  }

  private void checkGrants(FeedQueries queries) {
    List<LaneGrant> confirmedGrants = new ArrayList<>();
    uncheckedGrants.removeIf(
        grant ->
            tryCheck(
                grant,
                () -> {
                  if (isInForce(grant, queries)) {
                    confirmedGrants.add(grant);
                  }
                  return true;
                }));
    LaneGrants.restoreGrants(
        config.keyDirectory(),
        config.sequencers().get(sequencerIndex).laneDirectory(),
        confirmedGrants);
    unloggedGrants.addAll(confirmedGrants);
  }

  /** Returns the result of {@code check}, or false if it fails. An outage fails each attempt. */
  private boolean tryCheck(LaneGrant grant, BooleanSupplier check) {
    try {
      return check.getAsBoolean();
    } catch (NovaraException exception) {
      if (System.nanoTime() - reportNanos > REPORT_INTERVAL.toNanos()) {
        reportNanos = System.nanoTime();
        LOGGER.log(
            Level.ERROR,
            "cannot check the grant of lane %d: %s"
                .formatted(grant.lane(), exception.getMessage()));
      }
      return false;
    }
  }

  /** Returns whether the user of {@code grant} may have the lane. It discards an ended grant. */
  private boolean isInForce(LaneGrant grant, FeedQueries queries) {
    LaneOwner owner = queries.getLaneOwners().get(grant.lane());
    if (isLogged(grant, owner)) {
      return true;
    }
    Principal holder = Principal.ofLane(grant.lane());
    long currentKeyStep = queries.getKeyStep(holder);
    boolean isEnded =
        currentKeyStep > KeyDirectory.open(config.keyDirectory()).findLastKeyStep(holder)
            || KeySteps.isGrantEnd(currentKeyStep);
    if (!grant.equals(LaneGrant.read(config.keyDirectory(), grant.lane()))) {
      return false;
    }
    if (isEnded) {
      discardGrant(grant, queries);
    } else if (owner.isOtherUser(grant.userName())) {
      LOGGER.log(
          Level.ERROR,
          "lane %d is closed to %s, because the log grants it to another user; run 'novara lane revoke' on one of the hosts"
              .formatted(grant.lane(), grant.userName()));
    }
    return !isEnded && !owner.isOtherUser(grant.userName());
  }

  private void discardGrant(LaneGrant grant, FeedQueries queries) {
    // A concurrent 'lane grant' logs its step before it writes the same file again.
    if (!isLogged(grant, queries.getLaneOwners().get(grant.lane()))) {
      new LaneGrants(config.keyDirectory(), Members.listLocalLaneDirectories(config))
          .discardGrant(grant);
      LOGGER.log(
          Level.ERROR,
          "lane %d is closed to %s, because its grant has ended and %s is an old copy"
              .formatted(grant.lane(), grant.userName(), config.keyDirectory()));
    }
  }

  private boolean isLogged(LaneGrant grant, LaneOwner owner) {
    return owner.includesGrant(LaneOwner.decode(GrantSteps.createGrantStep(config, grant).value()));
  }

  /** Returns false if it must be repeated. It skips a grant that a start does not apply. */
  private boolean tryLogGrant(LaneGrant grant, FeedQueries queries) {
    if (isLogged(grant, queries.getLaneOwners().get(grant.lane()))
        || grant.isRevoked(config.keyDirectory())) {
      return true;
    }
    OptionalInt userId = AccessControlLists.findUserId(grant.userName());
    if (!userId.equals(OptionalInt.of(grant.userId()))) {
      return userId.isPresent();
    }
    if (!isInForce(grant, queries)) {
      return true;
    }
    try (var sender = new ControlSender(config, (int) TIMEOUT.toSeconds())) {
      return sender.sendControl(GrantSteps.createGrantStep(config, grant)).resultCode()
          == ResultCode.ACCEPTED;
    }
  }
}
