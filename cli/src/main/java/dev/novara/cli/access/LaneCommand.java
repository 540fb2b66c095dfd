package dev.novara.cli.access;

import dev.novara.cli.FeedAccess;
import dev.novara.cli.control.ControlOptions;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.config.Members;
import dev.novara.platform.file.AccessControlLists;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.platform.grant.LaneGrants;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.Ranges;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.runtime.ProcessLock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "lane",
    description = "Gives a lane to a user of this sequencer host, or takes it back.")
public final class LaneCommand {
  /** The options of each subcommand. */
  static final class LaneOptions {
    @Mixin private ControlOptions control = new ControlOptions();

    @Option(names = "--lane", required = true, paramLabel = "INDEX", description = "The lane.")
    private int lane;

    ClusterConfig readConfig() {
      ClusterConfig config = control.readConfig();
      Ranges.checkRange("--lane", lane, 0, config.venue().laneCount() - 1);
      return config;
    }
  }

  @Command(
      name = "grant",
      description = {
        "Lets a user attach to the lane and read its key, now and after every reboot.",
        "That user can act as every firm of the lane, so all of them must be its own."
      })
  void grantLane(
      @Mixin LaneOptions options,
      @Option(names = "--user", required = true, paramLabel = "NAME", description = "The user.")
          String userName,
      @Option(
              names = "--firms",
              required = true,
              split = ",",
              paramLabel = "N",
              description = "The user's own firms on this lane, including any that you will add.")
          List<Integer> firms) {
    ClusterConfig config = options.readConfig();
    int userId =
        AccessControlLists.findUserId(userName)
            .orElseThrow(
                () -> new NovaraException("--user " + userName + " is no user of this host"));
    if (Members.listLocalLaneDirectories(config).isEmpty()) {
      throw new NovaraException("no sequencer of the cluster file runs on this host");
    }
    if (config.isNetworkLane(options.lane)) {
      throw new NovaraException(
          "lane "
              + options.lane
              + " belongs to a gateway; remove it from that table's lanes first");
    }
    var grant = new LaneGrant(options.lane, userName, userId, firms);
    try (var _ = lockLane(config, options.lane, ProcessLock::waitForLock)) {
      checkNoRevocationIsPending(config, options.lane);
      openGrants(config).checkNoOtherUser(grant);
      var issuer = new KeyIssuer(options.control, Principal.ofLane(grant.lane()));
      checkFirmNumbers(config, grant);
      checkNoOtherFirms(config, grant, issuer.submitNeutralStep(), options.control.getTimeout());
      new LoggedGrant(options.control, config, grant.lane()).addLocalHost(grant);
      // From that step on the log refuses other firms, but one can have been added just before it.
      checkNoOtherFirms(config, grant, 0, options.control.getTimeout());
      issuer.prepareGrantedKey();
      openGrants(config).addGrant(grant);
    }
    System.out.printf(
        "Lane %d is granted to %s for firms %s.%n", grant.lane(), userName, grant.formatFirms());
  }

  @Command(
      name = "revoke",
      description = "Ends the grant, also for a running process, and replaces the lane's key.")
  void revokeLane(
      @Mixin LaneOptions options,
      @Option(
              names = "--lost-host",
              paramLabel = "HOST",
              description =
                  "Ends the grant of this other sequencer host, which will never start again with its files.")
          @Nullable String lostHost) {
    ClusterConfig config = options.readConfig();
    try (var _ = lockLane(config, options.lane, ProcessLock::waitForLock)) {
      var revocation = new LaneRevocation(options.control, config, options.lane);
      if (lostHost == null) {
        revocation.revokeOnLocalHost();
      } else {
        revocation.revokeOnLostHost(lostHost);
      }
    }
  }

  /**
   * Keeps the lane's owner and firms unchanged between a command's checks and its changes. No start
   * and no key command waits for this lock.
   */
  static ProcessLock lockLane(
      ClusterConfig config, int lane, BiFunction<Path, String, ProcessLock> lockFunction) {
    KeyDirectory.open(config.keyDirectory()).checkOwnership();
    return lockFunction.apply(
        config.keyDirectory().resolve(".lane" + lane + ".lock"), "the grant of lane " + lane);
  }

  /**
   * Refuses a firm whose lane is granted on this host to a user that does not own it. Returns the
   * value of the firm's {@code ADD_FIRM} step, with which the log checks the other hosts' grants.
   */
  static long checkNewFirm(ClusterConfig config, int firm, Duration timeout) {
    if (Members.listLocalLaneDirectories(config).isEmpty()) {
      throw new NovaraException(
          "run 'novara firm add' on a sequencer host, because only those know the firms of each grant");
    }
    int lane = config.venue().getLane(firm);
    checkNoRevocationIsPending(config, lane);
    LaneGrant grant = LaneGrant.read(config.keyDirectory(), lane);
    if (grant != null && grant.isRevoked(config.keyDirectory())) {
      throw new NovaraException(
          "firm %d would be on lane %d, for which %s records both a grant and a revocation; run 'novara lane revoke', or repeat 'novara lane grant'"
              .formatted(firm, lane, config.keyDirectory()));
    }
    if (grant != null && !grant.firms().contains(firm)) {
      throw new NovaraException(
          "firm %d would be on lane %d, whose user %s could act as it; choose another number, or list it in 'novara lane grant --firms'"
              .formatted(firm, grant.lane(), grant.userName()));
    }
    if (grant != null) {
      return LaneOwner.hashName(grant.userName());
    }
    checkLaneFilesArePrivate(config, firm, timeout);
    return 0;
  }

  /** The key directory can be a copy that lacks this host's grant. */
  private static void checkLaneFilesArePrivate(ClusterConfig config, int firm, Duration timeout) {
    int lane = config.venue().getLane(firm);
    for (Path directory : Members.listLocalLaneDirectories(config)) {
      Path path = LaneDirectory.getLanePath(directory, lane, "requests");
      if (isWritableByAnotherUser(path) && !hasFirm(config, firm, timeout)) {
        throw new NovaraException(
            "firm %d would be on lane %d, and another user can write %s, but %s has no grant of that lane; repeat 'novara lane grant' with this key directory"
                .formatted(firm, lane, path, config.keyDirectory()));
      }
    }
  }

  /** The group bits of a file's mode are the mask of its access control list. */
  private static boolean isWritableByAnotherUser(Path path) {
    try {
      return Files.getPosixFilePermissions(path).contains(PosixFilePermission.GROUP_WRITE);
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read the permissions of " + path, exception);
    }
  }

  static boolean hasFirm(ClusterConfig config, int firm, Duration timeout) {
    try (FeedQueries queries = FeedAccess.load(config, Principal.OPERATOR, timeout).openQueries()) {
      return queries.getFirms(0).contains(firm);
    }
  }

  private static void checkNoRevocationIsPending(ClusterConfig config, int lane) {
    LaneGrant pending = LaneGrant.readEnded(config.keyDirectory(), lane);
    if (pending != null) {
      throw pending.createIncompleteRevocationException();
    }
  }

  static LaneGrants openGrants(ClusterConfig config) {
    return new LaneGrants(config.keyDirectory(), Members.listLocalLaneDirectories(config));
  }

  private static void checkFirmNumbers(ClusterConfig config, LaneGrant grant) {
    for (int firm : grant.firms()) {
      Ranges.checkRange("--firms", firm, 0, Limits.MAX_FIRMS - 1);
      if (config.venue().getLane(firm) != grant.lane()) {
        throw new NovaraException(
            "firm %d uses lane %d, not lane %d"
                .formatted(firm, config.venue().getLane(firm), grant.lane()));
      }
    }
  }

  /** Checks the firms that exist after {@code barrierStep} and the last final step. */
  private static void checkNoOtherFirms(
      ClusterConfig config, LaneGrant grant, long barrierStep, Duration timeout) {
    try (FeedQueries queries = FeedAccess.load(config, Principal.OPERATOR, timeout).openQueries()) {
      List<Integer> otherFirms =
          queries.getFirms(barrierStep).stream()
              .filter(firm -> config.venue().getLane(firm) == grant.lane())
              .filter(firm -> !grant.firms().contains(firm))
              .toList();
      if (!otherFirms.isEmpty()) {
        throw new NovaraException(
            "lane %d also carries the firms %s, as which %s could act; --firms must name every firm of the lane"
                .formatted(grant.lane(), otherFirms, grant.userName()));
      }
    }
  }
}
