package dev.novara.protocol.net;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two operator hosts run commands at once, with wrong or equal clocks. Commands are killed at any
 * step, messages are lost, and lists spread at random. Only the first host rotates the operator's
 * key, because two rotations of it exclude each other.
 */
class MemberSimulationTest extends MemberFixture {
  private static final int SEED_COUNT = 16;
  private static final int STEP_COUNT = 300;
  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final long START_MICROS = 1_800_000_000_000_000L;

  private enum Phase {
    COLLECT,
    SYNCHRONIZE,
    PUBLISH
  }

  private final List<KeyRing> replicas = new ArrayList<>();
  private final List<MemberList> checkedLists = new ArrayList<>();
  private final List<MemberEntry> completedChanges = new ArrayList<>();
  private Random random;
  private boolean hasFaults = true;

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noChangeIsTakenBackAndRepetitionsEndWithOneList(int seed) throws IOException {
    random = new Random(seed);
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      var keys = new PeerKeys(MemberList.EMPTY, Map.of(), Map.of());
      replicas.add(new KeyRing(Principal.ofReplica(index), copyHost(), null, keys));
      checkedLists.add(MemberList.EMPTY);
    }
    List<Host> hosts = List.of(new Host(operatorHost), new Host(copyHost()));

    for (int step = 0; step < STEP_COUNT; step++) {
      if (random.nextInt(10) == 0) {
        pickElement(replicas).offerList(getList(pickElement(replicas)));
      } else if (random.nextInt(20) == 0) {
        Path secondKey = hosts.getLast().directory.resolve("operator.key");
        Files.copy(operatorHost.resolve("operator.key"), secondKey, REPLACE_EXISTING);
      } else {
        pickElement(hosts).runStep();
      }
      checkInvariants();
    }

    hosts.forEach(Host::killCommand);
    hasFaults = false;
    for (int index = 0; index < 3; index++) {
      hosts.getFirst().completeCommand(Principal.ofReplica(index));
      checkInvariants();
    }
    assertThat(replicas.stream().map(MemberSimulationTest::getList).distinct()).hasSize(1);
  }

  private void checkInvariants() {
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      MemberList list = getList(replicas.get(index));
      for (MemberEntry earlier : checkedLists.set(index, list).getEntries()) {
        assertThat(hasChange(list, earlier)).as("replica%d keeps its entries", index).isTrue();
      }
    }
    for (MemberEntry change : completedChanges) {
      assertThat(checkedLists.stream().filter(list -> hasChange(list, change)).count())
          .as("the holders of a completed change")
          .isGreaterThanOrEqualTo(Limits.QUORUM_SIZE);
    }
  }

  private static boolean hasChange(MemberList list, MemberEntry change) {
    MemberEntry entry = list.getEntry(change.principal());
    return entry.serverId() >= change.serverId()
        && (entry.version() > change.version() || entry.hasSameKey(change));
  }

  private static MemberList getList(KeyRing replica) {
    return replica.getPeerKeys().getMembers();
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private boolean isFaultDue(int meanInterval) {
    return hasFaults && random.nextInt(meanInterval) == 0;
  }

  private final class Host {
    private final Path directory;
    private MemberEditor editor;
    private Principal target;
    private Phase phase;
    private ListConfirmations confirmations;

    /** The highest version that a replica had for the target when the command began. */
    private long earlierVersion;

    Host(Path directory) {
      this.directory = directory;
    }

    void runStep() {
      try {
        if (editor == null) {
          boolean isRotation = directory.equals(operatorHost) && random.nextInt(4) == 0;
          startCommand(isRotation ? Principal.OPERATOR : Principal.ofReplica(random.nextInt(3)));
        } else if (isFaultDue(15)) {
          killCommand();
        } else {
          continueCommand();
        }
      } catch (NovaraException exception) {
        assertThat(exception).hasMessageFindingMatch("repeat yours|operator.key is revoked");
        killCommand();
      }
    }

    void completeCommand(Principal member) {
      int expectedCount = completedChanges.size() + 1;
      startCommand(member);
      for (int step = 0; step < 10 && editor != null; step++) {
        continueCommand();
      }
      assertThat(completedChanges).hasSize(expectedCount);
    }

    void killCommand() {
      if (editor != null) {
        editor.close();
        editor = null;
      }
    }

    private void startCommand(Principal member) {
      long timeMicros = START_MICROS + (random.nextInt(3) - 1) * HOUR_MICROS;
      editor = MemberEditor.open(directory, () -> timeMicros);
      target = member;
      earlierVersion =
          checkedLists.stream()
              .mapToLong(list -> list.getEntry(member).version())
              .max()
              .orElseThrow();
      startPhase(Phase.COLLECT);
    }

    private void startPhase(Phase nextPhase) {
      phase = nextPhase;
      confirmations = new ListConfirmations(target);
    }

    private void continueCommand() {
      Map<Principal, MemberList> lists = exchangeLists();
      if (phase == Phase.COLLECT) {
        if (confirmations.countOtherReplicas(lists.keySet()) >= Limits.QUORUM_SIZE) {
          editor.startRound(lists.values());
          startPhase(Phase.SYNCHRONIZE);
        }
        return;
      }
      editor.mergeLists(lists.values());
      confirmations.addAnswers(lists, editor.getOfferedList());
      if (!confirmations.hasQuorum()) {
        return;
      }
      editor.onListConfirmed();
      if (phase == Phase.SYNCHRONIZE && editor.ownsRound()) {
        editor.changeKey(target, !target.equals(Principal.OPERATOR), List.of());
        startPhase(Phase.PUBLISH);
        return;
      }
      if (phase == Phase.PUBLISH) {
        MemberEntry change = editor.getList().getEntry(target);
        assertThat(change.version()).as("a repetition wins").isGreaterThan(earlierVersion);
        assertThat(editor.hasPendingKey(target)).isEqualTo(!target.equals(Principal.OPERATOR));
        completedChanges.add(change);
      }
      killCommand();
    }

    private Map<Principal, MemberList> exchangeLists() {
      Map<Principal, MemberList> lists = new TreeMap<>(Comparator.comparing(Principal::index));
      // A command's link often fails between its phases.
      int lossInterval = isFaultDue(5) ? 2 : 10;
      for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
        if (!isFaultDue(lossInterval)) {
          replicas.get(index).offerList(editor.getOfferedList());
          if (!isFaultDue(lossInterval)) {
            lists.put(Principal.ofReplica(index), getList(replicas.get(index)));
          }
        }
      }
      return lists;
    }
  }
}
