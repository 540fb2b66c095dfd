package dev.novara.cli.access;

import dev.novara.cli.control.ControlOptions;
import dev.novara.cluster.command.GrantSteps;
import dev.novara.cluster.config.Members;
import dev.novara.platform.file.AccessControlLists;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.platform.grant.LaneGrants;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.Principal;
import java.util.List;

/**
 * One run of {@code lane revoke}. It closes the lane's files, replaces the key, and logs the end of
 * the grant last, so that the log names every host on which the user may still have access.
 */
final class LaneRevocation {
  private final ControlOptions control;
  private final ClusterConfig config;
  private final int lane;
  private final LoggedGrant loggedGrant;
  private final LaneGrants grants;
  private final KeyIssuer issuer;

  LaneRevocation(ControlOptions control, ClusterConfig config, int lane) {
    this.control = control;
    this.config = config;
    this.lane = lane;
    loggedGrant = new LoggedGrant(control, config, lane);
    grants = LaneCommand.openGrants(config);
    issuer = new KeyIssuer(control, Principal.ofLane(lane));
  }

  void revokeOnLocalHost() {
    LaneGrant current = LaneGrant.read(config.keyDirectory(), lane);
    LaneGrant grant = current != null ? current : LaneGrant.readEnded(config.keyDirectory(), lane);
    int localMask = GrantSteps.getSequencerMask(config, Members::isLocalHost);
    if (grant == null) {
      revokeWithoutGrantFile(localMask);
      return;
    }
    // An interrupted command can have ended the grant before it closed every lane directory.
    if (current != null || !grant.isKeyReplaced(config.keyDirectory())) {
      grants.removeGrant(grant);
    }
    System.out.printf("%s can no longer open lane %d.%n", grant.userName(), lane);
    String outcome = "the lane's key was not replaced";
    try {
      replaceKey(grant);
      outcome = "only the lane's key is replaced";
      ReplacedLaneFiles.waitForNewFiles(config, lane, control.getTimeout());
      loggedGrant.removeHosts(LaneOwner.hashName(grant.userName()), localMask);
      printRemainingHosts();
    } catch (NovaraException exception) {
      throw new NovaraException(
          "repeat 'novara lane revoke --lane %d', because %s: %s"
              .formatted(lane, outcome, exception.getMessage()),
          exception);
    }
    grant.deleteEnded(config.keyDirectory());
  }

  /** The operator vouches that {@code host} will never serve its lane files again. */
  void revokeOnLostHost(String host) {
    int mask = GrantSteps.getSequencerMask(config, host::equals);
    LaneOwner owner = loggedGrant.queryOwner();
    if ((owner.sequencerMask() & mask) == 0) {
      throw new NovaraException("lane %d is not granted on --lost-host %s".formatted(lane, host));
    }
    if (Members.isLocalHost(host)) {
      throw new NovaraException("--lost-host " + host + " is this host; omit the option");
    }
    issuer.replaceGrantedKey();
    loggedGrant.removeHosts(owner.nameHash(), mask);
    printRemainingHosts();
  }

  private void replaceKey(LaneGrant grant) {
    if (grant.isKeyReplaced(config.keyDirectory())) {
      // A second replacement would revoke the key that the other hosts have written. A restore can
      // have lost the step of the first.
      issuer.publishRevocation();
      return;
    }
    if (loggedGrant.queryOwner().isOtherUser(grant.userName()) && issuer.isKeyFileRevoked()) {
      System.out.printf("Lane %d keeps its key, which was issued for its next user.%n", lane);
    } else {
      issuer.replaceGrantedKey();
    }
    grant.markKeyReplaced(config.keyDirectory());
  }

  /** The key directory can have been replaced by a copy that lacks the grant's file. */
  private void revokeWithoutGrantFile(int localMask) {
    List<Integer> userIds = grants.listUserIds(lane);
    LaneOwner owner = loggedGrant.queryOwner();
    int otherMask = GrantSteps.getSequencerMask(config, _ -> true) & ~localMask;
    if (userIds.isEmpty() && (owner.sequencerMask() & ~otherMask) == 0) {
      throw new NovaraException(
          "lane %d is not granted on this host%s"
              .formatted(
                  lane, owner.isGranted() ? ", but on " + loggedGrant.formatHosts(owner) : ""));
    }
    // The files can be the grant's only record, so a repetition needs them until the key is
    // revoked.
    issuer.replaceGrantedKey();
    for (int userId : userIds) {
      String name =
          AccessControlLists.findUserName(userId).orElse(Integer.toUnsignedString(userId));
      grants.removeGrant(new LaneGrant(lane, name, userId, List.of()));
      System.out.printf("%s can no longer open lane %d.%n", name, lane);
    }
    ReplacedLaneFiles.waitForNewFiles(config, lane, control.getTimeout());
    loggedGrant.removeHosts(owner.nameHash(), localMask);
    printRemainingHosts();
  }

  private void printRemainingHosts() {
    LaneOwner owner = loggedGrant.queryOwner();
    if (owner.isGranted()) {
      System.out.printf("Lane %d is still granted on %s.%n", lane, loggedGrant.formatHosts(owner));
    }
  }
}
