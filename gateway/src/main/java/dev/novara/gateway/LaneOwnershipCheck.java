package dev.novara.gateway;

import dev.novara.client.feed.FeedQueries;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Refuses a gateway's lane that is granted to a user on any host. */
final class LaneOwnershipCheck {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(1);

  private LaneOwnershipCheck() {}

  /**
   * A gateway must start without the replicas too. The check of the log then continues in the
   * background, and a conflict halts the process.
   */
  static void checkLanes(ClusterConfig config, int gatewayIndex) {
    List<Integer> lanes = config.listNetworkLanes();
    for (int lane : lanes) {
      LaneGrant grant = LaneGrant.read(config.keyDirectory(), lane);
      if (grant != null) {
        throw grant.createConflictException();
      }
      LaneGrant endedGrant = LaneGrant.readEnded(config.keyDirectory(), lane);
      if (endedGrant != null) {
        throw endedGrant.createIncompleteRevocationException();
      }
    }
    if (!tryCheckLog(config, gatewayIndex, lanes, QUERY_TIMEOUT)) {
      Thread.ofPlatform()
          .name("grant-check")
          .daemon()
          .uncaughtExceptionHandler(AgentThreads::haltProcess)
          .start(
              () -> {
                while (!tryCheckLog(config, gatewayIndex, lanes, QUERY_TIMEOUT)) {
                  LockSupport.parkNanos(QUERY_TIMEOUT.toNanos());
                }
              });
    }
  }

  static boolean tryCheckLog(
      ClusterConfig config, int gatewayIndex, List<Integer> lanes, Duration timeout) {
    Principal holder = Principal.ofGateway(gatewayIndex);
    List<LaneOwner> owners;
    try (FeedQueries queries =
        FeedQueries.create(
            KeyDirectory.open(config.keyDirectory()).loadCredentials(holder),
            config.getFeedAddresses(),
            timeout)) {
      owners = queries.getLaneOwners();
    } catch (NovaraException _) {
      return false;
    }
    for (int lane : lanes) {
      if (owners.get(lane).isGranted()) {
        throw new NovaraException(
            "lane %d is granted to a user on the host of sequencer%d; run 'novara lane revoke' there first"
                .formatted(lane, Integer.numberOfTrailingZeros(owners.get(lane).sequencerMask())));
      }
    }
    return true;
  }
}
