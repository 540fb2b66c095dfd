package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.simulator.Violation.Kind;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the simulator reports bugs that are planted in the production code. */
class PlantedBugTest {
  private static final PlantedBugLoader LOADER = new PlantedBugLoader();

  /** Runs inside the loader, and returns the message of the first violation. */
  public static final class SeedSearch implements BiFunction<Long, Integer, String> {
    @Override
    public String apply(Long firstSeed, Integer runCount) {
      return Simulation.runSeeds(firstSeed, runCount, 1, _ -> {}).violations().values().stream()
          .map(Violation::getMessage)
          .findFirst()
          .orElse("no violation");
    }
  }

  /**
   * Returns whether a seed's violation matches a pattern. Other violations do not end the search.
   */
  public static final class PatternSearch implements BiPredicate<String, Integer> {
    @Override
    public boolean test(String pattern, Integer minBoundNanos) {
      return LongStream.rangeClosed(1, 1000)
          .parallel()
          .filter(seed -> Profile.draw(new SplittableRandom(seed)).boundNanos() >= minBoundNanos)
          .anyMatch(
              seed ->
                  Simulation.runSeeds(seed, 1, 1, _ -> {}).violations().values().stream()
                      .anyMatch(
                          violation ->
                              Pattern.compile(pattern)
                                  .matcher(violation.getMessage())
                                  .lookingAt()));
    }
  }

  /** As {@link SeedSearch} for clusters with network lanes, until a message matches a pattern. */
  public static final class NetworkSeedSearch implements BiPredicate<String, Boolean> {
    @Override
    public boolean test(String pattern, Boolean hasRecords) {
      return LongStream.rangeClosed(1, 400)
          .parallel()
          .anyMatch(seed -> isViolated(seed, hasRecords, pattern));
    }

    private static boolean isViolated(long seed, boolean hasRecords, String pattern) {
      try {
        NetworkSimulation.runSeed(seed, hasRecords, null);
        return false;
      } catch (Violation violation) {
        return Pattern.compile(pattern).matcher(violation.getMessage()).lookingAt();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "REQUEST_WITH_OLD_TOKEN, BUSY_APPLIED, false",
    "BOUND_BEFORE_FENCE_IS_FINAL, FINAL_CHANGED, false",
    "EARLY_CANCEL_ON_DISCONNECT, DISCONNECT: the orders of a remote firm, false",
    "REQUEST_BEFORE_ITS_RECORD, DIVERGENCE: gateway record of step, true"
  })
  @SuppressWarnings("unchecked")
  void networkSeedsFindTheBug(PlantedBug bug, String pattern, boolean hasRecords) throws Exception {
    PlantedBugLoader.enableBug(bug);
    var search = (BiPredicate<String, Boolean>) createInLoader(NetworkSeedSearch.class.getName());
    assertThat(search.test(pattern, hasRecords)).isTrue();
  }

  /** Whether 400 random seeds find these changes with each added access to shared memory. */
  @ParameterizedTest
  @CsvSource({
    "RECORDS_OF_AN_OLD_EPOCH, DIVERGENCE: gateway record .* is out of order, sequencerThatLeadsAgainLogsNoRecordOfItsEarlierEpoch",
    "NO_STEP_FOR_RECORDS, NO_PROGRESS: .* all their results, recordWithoutARequestBecomesFinalOnAnIdleVenue"
  })
  void recordScenarioFindsTheBug(PlantedBug bug, String pattern, String methodName)
      throws Exception {
    PlantedBugLoader.enableBug(bug);
    Object test = createInLoader(GatewayRecordScenarioTest.class.getName());
    var method = test.getClass().getDeclaredMethod(methodName);
    method.setAccessible(true);
    assertThatThrownBy(() -> method.invoke(test))
        .cause()
        .hasMessageMatching("(?s)" + pattern + ".*");
  }

  /** Random seeds find these rarely. */
  @ParameterizedTest
  @CsvSource({
    "BIND_WITH_OLD_CHALLENGE, DISCONNECT, bindInAPausedGatewayDoesNotReplaceALaterClient",
    "NO_EVENTS_OF_THE_BIND, DIVERGENCE, firmGetsTheFillsThatPrecedeTheFinalityOfItsFence",
    "ORDERS_WITHOUT_REGISTRATION, DISCONNECT, firmThatReturnsJustAfterItsCancelGetsNoOrderInBeforeItsNextBind"
  })
  void networkScenarioFindsTheBug(PlantedBug bug, Kind kind, String methodName) throws Exception {
    PlantedBugLoader.enableBug(bug);
    Object test = createInLoader(NetworkScenarioTest.class.getName());
    var method = test.getClass().getDeclaredMethod(methodName);
    method.setAccessible(true);
    assertThatThrownBy(() -> method.invoke(test)).cause().hasMessageStartingWith(kind + ": ");
  }

  @ParameterizedTest
  @CsvSource({
    "VOTE_BEFORE_FLUSH, FINAL_WITHOUT_QUORUM",
    "COUNT_OLD_EPOCH_VOTES, FINAL_WITHOUT_QUORUM",
    "KEEP_REVOKED_STEPS, FINAL_CHANGED|NO_PROGRESS|EXCEPTION",
    "IGNORE_PROMISE, FINAL_CHANGED|NO_PROGRESS|EXCEPTION",
    "SKIP_BOOK_ROLLBACK, DIVERGENCE|EXCEPTION|NO_PROGRESS",
    "KEEP_ROLLED_BACK_RESPONSES, DIVERGENCE",
    "APPLY_BEFORE_INCARNATION_IS_FINAL, OUTCOME",
    "READ_NO_ARCHIVED_BLOCK, FINAL_CHANGED",
    "IGNORE_LOST_EXCHANGE, BUSY_APPLIED",
    "CONTROL_ANSWERED_BEFORE_FINAL, FINAL_CHANGED",
    "CONTROL_COPIES_APPLIED, DIVERGENCE",
    "FINAL_BY_STEP_ALONE, FINAL_CHANGED|OUTCOME",
    "ORDERS_WITHOUT_REGISTRATION, DISCONNECT",
    "CONNECTED_WITHOUT_REGISTRATION, DISCONNECT",
    "NO_CANCEL_ON_DISCONNECT, NO_PROGRESS",
    "EARLY_CANCEL_ON_DISCONNECT, DISCONNECT",
    "IGNORE_POLLS_ON_OTHER_HOSTS, DISCONNECT",
    "REGISTER_WITHOUT_CLIENT, DISCONNECT"
  })
  @SuppressWarnings("unchecked")
  void randomSeedsFindTheBug(PlantedBug bug, String expectedKinds) throws Exception {
    PlantedBugLoader.enableBug(bug);
    var search = (BiFunction<Long, Integer, String>) createInLoader(SeedSearch.class.getName());

    assertThat(search.apply(1L, 1000)).containsPattern("^(" + expectedKinds + "): ");
  }

  @Test
  @SuppressWarnings("unchecked")
  void seedsWithZeroedFilesFindTheBug() throws Exception {
    PlantedBugLoader.enableBug(PlantedBug.ZEROED_FILE_RENAMED_WITHOUT_SYNC);
    var search = (BiFunction<Long, Integer, String>) createInLoader(SeedSearch.class.getName());

    assertThat(search.apply(Simulation.FIRST_ZEROED_FILES_SEED, 1000))
        .containsPattern("^(FINAL_CHANGED|FINAL_WITHOUT_QUORUM|NO_PROGRESS|EXCEPTION): ");
  }

  @ParameterizedTest
  @CsvSource({
    "CUTOFF_FAR_AHEAD_OF_CLOCK, BUSY_APPLIED, " + Profile.LONG_BOUND_NANOS,
    "COUNT_REPLICA_WITH_HUNG_DISK, NO_PROGRESS.*despite .replica. has a hung disk], 0",
    "FORGET_FAILED_PEERS, NO_PROGRESS.*despite .replica. is silent], 0",
    "FIXED_ELECTION_TIMEOUT, NO_PROGRESS.*despite .replica. flushes slowly, 0"
  })
  @SuppressWarnings("unchecked")
  void slowOrPersistentFaultFindsTheBug(PlantedBug bug, String pattern, int minBoundNanos)
      throws Exception {
    PlantedBugLoader.enableBug(bug);
    var search = (BiPredicate<String, Integer>) createInLoader(PatternSearch.class.getName());

    assertThat(search.test(pattern, minBoundNanos)).isTrue();
  }

  /** Random seeds need up to several hundred runs for these. */
  @ParameterizedTest
  @CsvSource({
    "ELECT_BY_LOG_LENGTH, Failover, longTailOfAnOldEpochLosesToAShortLogOfANewOne",
    "REJOIN_WITHOUT_BARRIER, Failover, wipedReplicaGivesASupersededSequencerNoQuorum",
    "GRANT_BEFORE_PROMISE_FLUSH, Failover, powerLossRightAfterAnElectionReusesNoEpoch",
    "ADMIT_OTHER_INCARNATION, Restore, diskOfAnEarlierRestoreOfTheSameBackupIsRefused",
    "RESTORE_UNFINALIZED_STEPS, Restore, restoreOmitsATailThatWasRevoked",
    "SKIP_BLOCKS_WITHOUT_QUORUM, Backfill, replacingEveryDiskInTurnLosesNoOldBlock",
    "INCOMPLETE_PEER_OFFERS_SNAPSHOT, Backfill, replacingEveryDiskInTurnLosesNoOldBlock",
    "WIPED_REPLICA_VOTES, Replica, wipedReplicaThatRestartsWhileCatchingUpFormsNoQuorum",
    "COUNT_EMPTY_GRANTS, Replica, wipedReplicaThatRestartsWhileCatchingUpFormsNoQuorum",
    "COUNT_ONE_ROLLBACK, Replica, twoRolledBackReplicasFormNoQuorumWithTwoLaggingOnes",
    "RESTARTED_REPLICA_VOTES, Replica, rolledBackReplicaFormsNoQuorumWithTwoLaggingOnes"
  })
  void scenarioFindsTheBug(PlantedBug bug, String group, String methodName) throws Exception {
    PlantedBugLoader.enableBug(bug);
    Object test = createInLoader(getClass().getPackageName() + "." + group + "ScenarioTest");
    var method = test.getClass().getDeclaredMethod(methodName);
    method.setAccessible(true);

    assertThatThrownBy(() -> method.invoke(test))
        .cause()
        .hasMessageStartingWith(Kind.FINAL_CHANGED + ": ");
  }

  private static Object createInLoader(String className) throws ReflectiveOperationException {
    var constructor = LOADER.loadClass(className).getDeclaredConstructor();
    constructor.setAccessible(true);
    return constructor.newInstance();
  }
}
