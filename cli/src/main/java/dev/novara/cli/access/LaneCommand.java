package dev.novara.cli.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.novara.cli.FeedAccess;
import dev.novara.cli.control.ControlOptions;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.config.Members;
import dev.novara.platform.file.AccessControlLists;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.platform.grant.LaneGrants;
import dev.novara.platform.grant.PendingFirmFile;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.IoErrors;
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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "lane",
    description = "Gives a lane to a user of this sequencer host, or takes it back.")
public final class LaneCommand {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);
  private static final long POLL_NANOS = 20_000_000;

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
    if (getLocalLaneDirectories(config).isEmpty()) {
      throw new NovaraException("no sequencer of the cluster file runs on this host");
    }
    if (isGatewayLane(config, options.lane)) {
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
      checkFirms(config, grant, issuer);
      checkPendingFirms(config, grant);
      issuer.prepareGrantedKey();
      openGrants(config).addGrant(grant);
    }
    System.out.printf(
        "Lane %d is granted to %s for firms %s.%n", grant.lane(), userName, grant.formatFirms());
  }

  @Command(
      name = "revoke",
      description = "Ends the grant, also for a running process, and replaces the lane's key.")
  void revokeLane(@Mixin LaneOptions options) {
    ClusterConfig config = options.readConfig();
    try (var _ = lockLane(config, options.lane, ProcessLock::waitForLock)) {
      endGrant(config, options);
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

  private static void endGrant(ClusterConfig config, LaneOptions options) {
    LaneGrant current = LaneGrant.read(config.keyDirectory(), options.lane);
    LaneGrant grant =
        current != null ? current : LaneGrant.readEnded(config.keyDirectory(), options.lane);
    if (grant == null) {
      throw new NovaraException("lane " + options.lane + " is not granted on this host");
    }
    var issuer = new KeyIssuer(options.control, Principal.ofLane(grant.lane()));
    // An interrupted command can have ended the grant before it closed every lane directory.
    if (current != null || !grant.isKeyReplaced(config.keyDirectory())) {
      openGrants(config).removeGrant(grant);
    }
    System.out.printf("%s can no longer open lane %d.%n", grant.userName(), grant.lane());
    String outcome = "the lane's key was not replaced";
    try {
      // A second replacement would revoke the key that the other hosts have written.
      if (grant.isKeyReplaced(config.keyDirectory())) {
        // A restore can have lost its step since.
        issuer.publishRevocation();
      } else {
        issuer.replaceGrantedKey();
        grant.markKeyReplaced(config.keyDirectory());
      }
      outcome = "only the lane's key is replaced";
      waitForNewFiles(config, grant.lane(), options.control.getTimeout());
    } catch (NovaraException exception) {
      throw new NovaraException(
          "repeat 'novara lane revoke --lane %d', because %s: %s"
              .formatted(grant.lane(), outcome, exception.getMessage()),
          exception);
    }
    grant.deleteEnded(config.keyDirectory());
  }

  /** Waits until no sequencer of this host maps a replaced file of the lane. */
  private static void waitForNewFiles(ClusterConfig config, int lane, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (int index = 0; index < config.sequencers().size(); index++) {
      while (Members.isLocalHost(config.sequencers().get(index).host())
          && mapsReplacedFile(config.getCountersPath("sequencer" + index), lane)) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new NovaraException(
              "sequencer%d still uses the old files of lane %d: resume or restart it"
                  .formatted(index, lane));
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
  }

  private static boolean mapsReplacedFile(Path countersPath, int lane) {
    if (Files.notExists(countersPath)) {
      return false;
    }
    Counters.Snapshot counters = Counters.read(countersPath);
    Path mapsPath = Path.of("/proc/" + counters.processId() + "/maps");
    String pattern = ".*/lane-" + lane + "\\.(requests|events) \\(deleted\\)";
    try {
      return counters.findProcess().isPresent()
          && Files.readAllLines(mapsPath, ISO_8859_1).stream()
              .anyMatch(line -> line.matches(pattern));
    } catch (IOException exception) {
      if (counters.findProcess().isEmpty()) {
        return false;
      }
      throw IoErrors.createException(
          "cannot check that lane " + lane + " has new files", exception);
    }
  }

  /** Refuses a firm whose lane is or may be granted to a user that does not own it. */
  static void checkNewFirm(
      ClusterConfig config, int firm, List<String> checkedHosts, Duration timeout) {
    if (getLocalLaneDirectories(config).isEmpty()) {
      throw new NovaraException(
          "run 'novara firm add' on a sequencer host, because only those know the lanes' grants");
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
    if (grant == null && !isGatewayLane(config, lane)) {
      checkLaneFilesArePrivate(config, firm, timeout);
      checkOtherHosts(config, firm, checkedHosts, timeout);
    }
  }

  /** The key directory can be a copy that lacks this host's grant. */
  private static void checkLaneFilesArePrivate(ClusterConfig config, int firm, Duration timeout) {
    int lane = config.venue().getLane(firm);
    for (Path directory : getLocalLaneDirectories(config)) {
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

  /** Its refusal leaves the firm's pending file, which keeps this host's check valid. */
  private static void checkOtherHosts(
      ClusterConfig config, int firm, List<String> checkedHosts, Duration timeout) {
    List<String> ungrantedHosts = new ArrayList<>();
    List<String> uncheckedHosts = new ArrayList<>();
    for (String host :
        config.sequencers().stream().map(ClusterConfig.Sequencer::host).distinct().toList()) {
      boolean isChecked = checkedHosts.contains(host) || Members.isLocalHost(host);
      (isChecked ? ungrantedHosts : uncheckedHosts).add(host);
    }
    if (!uncheckedHosts.isEmpty() && !hasFirm(config, firm, timeout)) {
      new PendingFirmFile(config.keyDirectory(), firm).createFile();
      throw new NovaraException(
          "firm %d is not added yet, because lane %d may be granted on %s to a user that could act as it; run 'novara firm add --firm %d --checked-hosts %s' there"
              .formatted(
                  firm,
                  config.venue().getLane(firm),
                  uncheckedHosts.getFirst(),
                  firm,
                  String.join(",", ungrantedHosts)));
    }
  }

  static boolean hasFirm(ClusterConfig config, int firm, Duration timeout) {
    try (FeedQueries queries = FeedAccess.load(config, Principal.OPERATOR, timeout).openQueries()) {
      return queries.getFirms(0).contains(firm);
    }
  }

  private static boolean isGatewayLane(ClusterConfig config, int lane) {
    return config.gateways().stream().anyMatch(gateway -> gateway.lanes().contains(lane));
  }

  private static void checkNoRevocationIsPending(ClusterConfig config, int lane) {
    LaneGrant pending = LaneGrant.readEnded(config.keyDirectory(), lane);
    if (pending != null) {
      throw pending.createIncompleteRevocationException();
    }
  }

  static LaneGrants openGrants(ClusterConfig config) {
    return new LaneGrants(config.keyDirectory(), getLocalLaneDirectories(config));
  }

  private static List<Path> getLocalLaneDirectories(ClusterConfig config) {
    return config.sequencers().stream()
        .filter(sequencer -> Members.isLocalHost(sequencer.host()))
        .map(ClusterConfig.Sequencer::laneDirectory)
        .distinct()
        .toList();
  }

  private static void checkPendingFirms(ClusterConfig config, LaneGrant grant) {
    for (int firm = grant.lane(); firm < Limits.MAX_FIRMS; firm += config.venue().laneCount()) {
      Path path = new PendingFirmFile(config.keyDirectory(), firm).getPath();
      if (!grant.firms().contains(firm) && !Files.notExists(path)) {
        throw new NovaraException(
            "'novara firm add --firm %d' ended without a result, and can still add a firm as which %s could act; name it in --firms, or run 'novara handover', which ends that request, and then delete %s"
                .formatted(firm, grant.userName(), path));
      }
    }
  }

  private static void checkFirms(ClusterConfig config, LaneGrant grant, KeyIssuer issuer) {
    for (int firm : grant.firms()) {
      Ranges.checkRange("--firms", firm, 0, Limits.MAX_FIRMS - 1);
      if (config.venue().getLane(firm) != grant.lane()) {
        throw new NovaraException(
            "firm %d uses lane %d, not lane %d"
                .formatted(firm, config.venue().getLane(firm), grant.lane()));
      }
    }
    // The replicas can learn that a step is final later than the 'firm add' that submitted it.
    long barrierStep = issuer.submitNeutralStep();
    try (FeedQueries queries =
        FeedAccess.load(config, Principal.OPERATOR, QUERY_TIMEOUT).openQueries()) {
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
