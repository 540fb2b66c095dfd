package dev.novara.cli.access;

import static dev.novara.cluster.command.KeySteps.GRANT_END_BIT;
import static dev.novara.cluster.command.KeySteps.MIN_TIME_KEY_STEP;

import dev.novara.cli.FeedAccess;
import dev.novara.cli.control.ControlOptions;
import dev.novara.client.feed.FeedQueries;
import dev.novara.cluster.command.KeySteps;
import dev.novara.platform.file.AccessControlLists;
import dev.novara.platform.grant.LaneGrant;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.MemberList;
import dev.novara.protocol.net.Principal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;

/**
 * Revokes and issues the key of one firm or lane. The replicas tell which key is current, because
 * this host's key directory can be any old copy.
 */
final class KeyIssuer {
  /** How long a replica that lags or is down can delay a command after its step is final. */
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_REVOCATION_COUNT = 3;
  private static final long POLL_NANOS = 100_000_000;

  private final ControlOptions control;
  private final Principal holder;
  private final ClusterConfig config;
  private final FeedAccess access;
  private final KeyDirectory keys;

  KeyIssuer(ControlOptions control, Principal holder) {
    this.control = control;
    this.holder = holder;
    config = control.readConfig();
    access = FeedAccess.load(config, Principal.OPERATOR, control.getTimeout());
    keys = access.keys();
    keys.checkOwnership();
  }

  /** Revokes all keys of the holder, and returns the key step of its next one. */
  long revokeKey() {
    return revokeKey(findCurrentKeyStep(), createKeyStep(readTimeMicros()), 0);
  }

  private long revokeKey(long knownKeyStep, long lowerBound, long grantEndBit) {
    long currentKeyStep = knownKeyStep;
    for (int count = 0; count < MAX_REVOCATION_COUNT; count++) {
      long minKeyStep = computeNextKeyStep(currentKeyStep, lowerBound, grantEndBit);
      long step = control.submitControl(createRevocation(minKeyStep));
      long keyStep = Math.max(step, minKeyStep);
      keys.recordRevocation(holder, keyStep);
      List<Long> keySteps = queryKeyStepsAfter(step);
      currentKeyStep = Collections.max(keySteps);
      if (currentKeyStep == keyStep) {
        System.out.printf("The key of %s is revoked from step %d.%n", holder.getName(), step);
        if (keySteps.size() < Limits.REPLICA_COUNT) {
          System.out.printf(
              "Only %d replicas have confirmed it. Each other one refuses the key once it has that step.%n",
              keySteps.size());
        }
        return keyStep;
      }
    }
    throw new NovaraException(
        "the key of %s may still be valid, because other commands keep replacing it; repeat this one"
            .formatted(holder.getName()));
  }

  /**
   * Revokes the key of a firm whose addition a restore may have lost. The log takes no control of
   * such a firm, so only the public file records it. Returns false for any other holder.
   */
  boolean tryRevokeLostFirmKey() {
    OptionalLong firstStep =
        holder.role() == Principal.Role.FIRM
                && !LaneCommand.hasFirm(config, holder.index(), control.getTimeout())
            ? findFirstRestoredStep()
            : OptionalLong.empty();
    if (firstStep.isEmpty()) {
      return false;
    }
    long bound =
        computeNextKeyStep(
            keys.findKeyFileStep(holder).orElse(0), findRestoredBound(firstStep.getAsLong()), 0);
    // A repetition must keep the key step of the file that was copied to the replicas since.
    long recordedKeyStep = findRecordedKeyStep();
    long currentKeyStep = findCurrentKeyStep();
    long keyStep =
        currentKeyStep > recordedKeyStep
            ? computeNextKeyStep(currentKeyStep, bound, 0)
            : Math.max(recordedKeyStep, bound);
    keys.recordRevocation(holder, keyStep);
    Path publicPath = config.keyDirectory().resolve(KeyDirectory.PUBLIC_FILE_NAME);
    if (!waitForKeyStep(keyStep)) {
      throw new NovaraException(
          "the key of %s may still be valid: that firm does not exist, so only %s records the revocation; copy that file to each replica host, and repeat this command"
              .formatted(holder.getName(), publicPath));
    }
    System.out.printf(
        "Firm %d does not exist. Its key from before the restore is revoked in %s, which each replica host needs.%n",
        holder.index(), publicPath);
    return true;
  }

  /** Returns false unless all replicas that answer have {@code keyStep} within the timeout. */
  private boolean waitForKeyStep(long keyStep) {
    long deadlineNanos = System.nanoTime() + CHECK_TIMEOUT.toNanos();
    try (FeedQueries queries = access.withTimeout(CHECK_TIMEOUT).openQueries()) {
      while (Collections.min(queries.getKeySteps(holder, 0)) < keyStep) {
        if (System.nanoTime() - deadlineNanos > 0) {
          return false;
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
    return true;
  }

  private static long computeNextKeyStep(long keyStep, long lowerBound, long grantEndBit) {
    return (Math.max(keyStep + 2, lowerBound) & ~GRANT_END_BIT) | grantEndBit;
  }

  void replaceKey() {
    writeKeyFile(revokeKey());
  }

  /**
   * Revokes every key that the user of an ended grant can have. The same command on the other hosts
   * writes the same replacement, so that all stay valid.
   */
  void replaceGrantedKey() {
    replaceGrantedKey(findCurrentKeyStep());
  }

  /** {@code keyStep} was current when the command began. */
  void replaceGrantedKey(long keyStep) {
    boolean isOtherHostsKey = keys.findKeyFileStep(holder).orElse(keyStep) < keyStep;
    boolean isRevoked = KeySteps.isGrantEnd(keyStep) && isOtherHostsKey;
    OptionalLong firstRestoredStep = findFirstRestoredStep();
    if (firstRestoredStep.isPresent() && !isRevoked) {
      // The search for the bound can take minutes, or fail. Only a lost history's keys need it.
      control.submitControl(
          createRevocation(computeNextKeyStep(keyStep, MIN_TIME_KEY_STEP, GRANT_END_BIT)));
    }
    long bound = findBound(firstRestoredStep);
    if (isRevoked && keyStep >= bound) {
      System.out.printf("This host's key of %s is already revoked.%n", holder.getName());
      keys.recordRevocation(holder, keyStep);
      writeKeyFile(keyStep);
    } else {
      writeKeyFile(revokeKey(keyStep, bound, GRANT_END_BIT));
      if (isOtherHostsKey && !isRevoked) {
        System.out.println(
            "The revoked key was issued on another host. If the lane is to stay granted there, repeat 'novara lane grant' there.");
      }
    }
  }

  /** Returns whether this host's key file holds an earlier key than the current one. */
  boolean isKeyFileRevoked() {
    long keyStep = findCurrentKeyStep();
    return keys.findKeyFileStep(holder).orElse(keyStep) < keyStep;
  }

  /** Makes this host's key file hold a current key that the end of the grant will revoke. */
  void prepareGrantedKey() {
    long keyStep = findCurrentKeyStep();
    if (KeySteps.isGrantEnd(keyStep)) {
      revokeKey(keyStep, findBound(findFirstRestoredStep()), 0);
    }
    updateKeyFile();
  }

  /**
   * Call it before a firm is added. A history that a restore has lost may have given that firm's
   * first key to someone else, or have revoked it.
   */
  void skipLostKeys() {
    OptionalLong firstStep =
        keys.findKeyFileStep(holder).isEmpty() ? findFirstRestoredStep() : OptionalLong.empty();
    if (firstStep.isEmpty()) {
      return;
    }
    int firm = holder.index();
    try (FeedQueries queries = access.openQueries()) {
      long finalStep = queries.getFinalStep();
      if (!queries.getFirms(finalStep).contains(firm)) {
        keys.recordRevocation(holder, findRestoredBound(firstStep.getAsLong()) & ~GRANT_END_BIT);
      } else if (firm >= config.venue().firmCount()
          && queries.getFirstOrderStep(firm, finalStep) >= firstStep.getAsLong()
          && findCurrentKeyStep() == 0) {
        // A firm from before the restore that has sent nothing looks the same, and keeps its key.
        throw new NovaraException(
            "firm %d exists, but a 'novara firm add' on another host may be about to revoke its first key; complete that and repeat this one, copy %s from there, or run 'novara key replace --firm %d'"
                .formatted(firm, keys.getKeyPath(holder).getFileName(), firm));
      }
    }
  }

  /** Logs a revocation that only this host knows of, and writes the current key. */
  void publishCurrentKey() {
    publishRevocation();
    updateKeyFile();
  }

  /**
   * Logs the last revocation if the log may lack it. After a restore, the replicas can have it only
   * from their public file. A key step that is a time can be logged again without effect.
   */
  void publishRevocation() {
    long recordedKeyStep = findRecordedKeyStep();
    try (FeedQueries queries = access.openQueries()) {
      long replicaKeyStep = queries.getKeyStep(holder);
      long keyStep = Math.max(recordedKeyStep, replicaKeyStep);
      if (replicaKeyStep < keyStep
          || (keyStep >= MIN_TIME_KEY_STEP && findFirstRestoredStep().isPresent())) {
        queryKeyStepsAfter(control.submitControl(createRevocation(keyStep)));
      }
    }
  }

  /**
   * Returns a key step above those of every history that a restore has lost. It is the same on
   * every host, so that commands that run at once choose one key.
   */
  private long findBound(OptionalLong firstStep) {
    return firstStep.isEmpty() ? MIN_TIME_KEY_STEP : findRestoredBound(firstStep.getAsLong());
  }

  private long findRestoredBound(long firstStep) {
    return createKeyStep(findRestoredTimeMicros(firstStep));
  }

  /** Returns a key step that selects the current issuing secrets, whatever the time. */
  private long createKeyStep(long timeMicros) {
    return waitForCurrentMembers().createKeyStep(timeMicros);
  }

  /** Returns the time of the oldest step since {@code firstStep} that a replica still has. */
  private long findRestoredTimeMicros(long firstStep) {
    try (FeedQueries queries = access.openQueries()) {
      if (queries.getFinalStep() < firstStep) {
        submitNeutralStep();
      }
    }
    FeedAccess probeAccess = access.withTimeout(CHECK_TIMEOUT);
    // A lost key is valid during the search, so no probe may wait for a replica that is down.
    List<Integer> replicaIndexes =
        IncarnationQuery.findFollowerIndexes(probeAccess, control.getTimeout());
    LongFunction<OptionalLong> timeProbe =
        step ->
            IncarnationQuery.findTimeMicros(
                probeAccess, replicaIndexes, step, control.getTimeout());
    OptionalLong micros = timeProbe.apply(firstStep);
    if (micros.isPresent()) {
      return micros.getAsLong();
    }
    long missingStep = firstStep;
    long keptStep = submitNeutralStep();
    long keptMicros = timeProbe.apply(keptStep).orElseGet(KeyIssuer::readTimeMicros);
    while (keptStep - missingStep > 1) {
      long step = (missingStep + keptStep) >>> 1;
      micros = timeProbe.apply(step);
      if (micros.isPresent()) {
        keptStep = step;
        keptMicros = micros.getAsLong();
      } else {
        missingStep = step;
      }
    }
    return keptMicros;
  }

  /** Returns a new final step that changes nothing, because firm 0 always exists. */
  long submitNeutralStep() {
    return control.submitControl(ControlStep.create(ControlKind.ADD_FIRM, 0));
  }

  private OptionalLong findFirstRestoredStep() {
    return IncarnationQuery.findFirstStep(access.withTimeout(CHECK_TIMEOUT), control.getTimeout());
  }

  /** The time exceeds the key steps of a lost history, of which no record may be left. */
  private static long readTimeMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** Makes this host's key file hold the current key. */
  private void updateKeyFile() {
    long keyStep = findCurrentKeyStep();
    if (keys.findKeyFileStep(holder).orElse(-1) == keyStep) {
      return;
    }
    if (keyStep == 0 && holder.role() == Principal.Role.LANE) {
      throw new NovaraException(
          "%s does not exist; copy it from another host, or run 'novara key replace --lane %d'"
              .formatted(keys.getKeyPath(holder), holder.index()));
    }
    issueKey(keyStep);
  }

  private void issueKey(long keyStep) {
    waitForCurrentMembers();
    keys.updateKey(holder, keyStep);
  }

  /** A key that derives from an outdated member list would not work at each replica. */
  private MemberList waitForCurrentMembers() {
    long deadlineNanos = System.nanoTime() + control.getTimeout().toNanos();
    while (keys.readMembers().getVersion() < access.credentials().getHighestServerVersion()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new NovaraException(
            "the replicas have a newer member list than %s; copy the file members from another host, and repeat the command"
                .formatted(config.keyDirectory()));
      }
      // Only a network that is polled exchanges lists.
      findCurrentKeyStep();
      LockSupport.parkNanos(POLL_NANOS);
    }
    return keys.readMembers();
  }

  private long findCurrentKeyStep() {
    try (FeedQueries queries = access.openQueries()) {
      return Math.max(queries.getKeyStep(holder), findRecordedKeyStep());
    }
  }

  private long findRecordedKeyStep() {
    return KeyDirectory.open(config.keyDirectory()).findLastKeyStep(holder);
  }

  /** Waits up to the command's timeout for the first replica that has applied {@code step}. */
  private List<Long> queryKeyStepsAfter(long step) {
    long deadlineNanos = System.nanoTime() + control.getTimeout().toNanos();
    while (true) {
      try (FeedQueries queries = access.withTimeout(CHECK_TIMEOUT).openQueries()) {
        return queries.getKeySteps(holder, step);
      } catch (NovaraException exception) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new NovaraException(
              "step %d revokes the key of %s, but no replica has confirmed that; repeat the command: %s"
                  .formatted(step, holder.getName(), exception.getMessage()),
              exception);
        }
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private ControlStep createRevocation(long minKeyStep) {
    return holder.role() == Principal.Role.FIRM
        ? new ControlStep(ControlKind.REVOKE_FIRM_KEY, holder.index(), 0, minKeyStep)
        : new ControlStep(ControlKind.REVOKE_LANE_KEY, 0, holder.index(), minKeyStep);
  }

  private void writeKeyFile(long keyStep) {
    issueKey(keyStep);
    LaneGrant grant =
        holder.role() == Principal.Role.LANE
            ? LaneGrant.read(config.keyDirectory(), holder.index())
            : null;
    if (grant != null) {
      grantKeyFile(grant);
    }
    System.out.println("The new key is " + keys.getKeyPath(holder) + ".");
  }

  /** Opens nothing if the key directory comes from a host on which the users have other ids. */
  private void grantKeyFile(LaneGrant grant) {
    OptionalInt userId = AccessControlLists.findUserId(grant.userName());
    if (userId.isEmpty()) {
      // An outage of the name service looks like a deleted user, whose id another can have.
      throw new NovaraException(
          "the key is replaced, but %s cannot read %s, because that user name is unknown; repeat 'novara lane grant' once the name service answers, or run 'novara lane revoke'"
              .formatted(grant.userName(), keys.getKeyPath(holder)));
    }
    if (userId.getAsInt() == grant.userId()) {
      LaneCommand.openGrants(config).reapplyGrant(grant);
    }
  }
}
