package dev.novara.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MemberListTest extends MemberFixture {
  private static final Principal FIRM = Principal.ofFirm(7);
  private static final long NOW_MICROS = 1_800_000_000_000_000L;
  private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

  @Test
  void everyChangedByteTruncationAndRandomTailIsRefused() {
    rotateKey(operatorHost, Principal.OPERATOR);
    byte[] bytes =
        replaceServer(REPLICA, new MemberEntry.Address("127.0.0.1", List.of(1, 2))).getEncoding();
    var random = new Random(1);
    for (int index = 0; index < bytes.length; index++) {
      byte[] changed = bytes.clone();
      changed[index] ^= (byte) (1 << index % 8);
      byte[] randomTail = new byte[bytes.length + 1];
      random.nextBytes(randomTail);
      System.arraycopy(bytes, 0, randomTail, 0, index);
      for (byte[] input : List.of(changed, Arrays.copyOf(bytes, index), randomTail)) {
        assertThatThrownBy(() -> MemberCodec.decodeList(input)).isInstanceOf(NovaraException.class);
      }
    }
  }

  @Test
  void processAdoptsAndStoresOnlyANewerListOfItsOwnOperator() throws IOException {
    Path host = copyHost();
    KeyRing keyRing = loadCredentials(host, REPLICA).getKeyRing();
    Path otherCluster = root.resolve("other");
    KeyDirectory.create(otherCluster, 1, 1);
    MemberList first = rotateKey(operatorHost, SEQUENCER);
    MemberList second = rotateKey(operatorHost, SEQUENCER);

    keyRing.offerList(rotateKey(otherCluster, SEQUENCER));
    assertThat(keyRing.getPeerKeys().getMembers().getVersion()).isZero();
    List.of(second, first, rotateKey(otherCluster, Principal.OPERATOR)).forEach(keyRing::offerList);

    assertThat(keyRing.getPeerKeys().getMembers()).isSameAs(second);
    assertThat(loadCredentials(host, REPLICA).getMembers().getVersion())
        .isEqualTo(second.getVersion());
  }

  @Test
  void replicaAdoptsNoListThatItCannotStore() throws IOException {
    Path host = copyHost();
    Credentials replica = loadCredentials(host, REPLICA);
    Credentials lane = loadCredentials(host, Principal.ofLane(0));
    Files.createDirectory(host.resolve(".members.lock"));
    MemberList list = rotateKey(operatorHost, SEQUENCER);

    replica.getKeyRing().offerList(list);
    lane.getKeyRing().offerList(list);

    assertThat(replica.getMembers().getVersion()).isZero();
    assertThat(lane.getMembers()).isSameAs(list);
  }

  @Test
  void replacedReplicaStopsAlthoughItCannotStoreTheList() throws IOException {
    Path host = copyHost();
    Credentials replica = loadCredentials(host, REPLICA);
    var cause = new CompletableFuture<NovaraException>();
    replica.setReplacementHandler(cause::complete);
    Files.createDirectory(host.resolve(".members.lock"));

    replica.getKeyRing().offerList(replaceServer(REPLICA));

    assertThat(cause).isDone();
    assertThat(replica.getPairKey(SEQUENCER, 0)).isNull();
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void replicaKeepsAConfirmedListThatAnOlderFileOverwrites() throws IOException {
    byte[] oldList = rotateKey(operatorHost, SEQUENCER).getEncoding();
    Path host = copyHost();
    Path replicaDirectory = Files.createDirectory(root.resolve("replica"));
    var copy = new MemberListCopy(host, replicaDirectory);
    Credentials replica = loadCredentials(host, Principal.ofReplica(0));
    copy.followList(replica);
    MemberList list = replaceServer(REPLICA);
    replica.getKeyRing().offerList(list);
    while (!MemberFile.readList(replicaDirectory).equals(list)) {
      LockSupport.parkNanos(1_000_000);
    }

    Files.write(host.resolve("members"), oldList);
    copy.restoreList();

    assertThat(loadCredentials(host, Principal.ofReplica(0)).getMembers()).isEqualTo(list);
  }

  @Test
  void fileOfAnotherOperatorIsRefusedByEveryReader() throws IOException {
    Path otherCluster = root.resolve("other");
    KeyDirectory.create(otherCluster, 1, 1);
    KeyDirectory keys = KeyDirectory.open(operatorHost);
    keys.issueKeys(List.of(FIRM), 0);
    rotateKey(otherCluster, REPLICA);

    Files.copy(otherCluster.resolve("members"), operatorHost.resolve("members"));

    List<ThrowingCallable> readers =
        List.of(
            () -> keys.listLaterVerificationKeys(REPLICA.index()),
            () -> keys.loadCredentials(FIRM),
            () -> keys.loadCredentials(SEQUENCER),
            () -> KeyDirectory.readMembers(operatorHost),
            () -> rotateKey(operatorHost, SEQUENCER));
    readers.forEach(
        reader -> assertThatThrownBy(reader).hasMessageContaining("signer is not the operator"));
  }

  @Test
  void retiredOperatorKeySignsNothingThatIsAdoptedOrMerged() throws IOException {
    Path thief = copyHost();
    KeyRing keyRing = loadCredentials(copyHost(), REPLICA).getKeyRing();
    MemberList earlyList = rotateKey(thief, SEQUENCER);
    keyRing.offerList(earlyList);
    editList(operatorHost, editor -> editor.startRound(List.of(earlyList)));
    MemberList rotated = rotateKey(operatorHost, Principal.OPERATOR);

    keyRing.offerList(rotated);
    List<MemberList> lateLists =
        List.of(
            rotateKey(thief, SEQUENCER),
            rotateKey(thief, REPLICA),
            rotateKey(thief, Principal.OPERATOR),
            rotateKey(thief, Principal.OPERATOR));
    lateLists.forEach(keyRing::offerList);

    assertThat(keyRing.getPeerKeys().getMembers()).isSameAs(rotated);
    assertThat(
            rotated.includesChanges(editList(operatorHost, editor -> editor.startRound(lateLists))))
        .isTrue();
  }

  @Test
  void laterOperatorKeyTakesNoChangeBackAndItsRepetitionMergesThem() throws IOException {
    Path firstHost = copyHost();
    KeyRing keyRing = loadCredentials(copyHost(), Principal.ofReplica(0)).getKeyRing();
    MemberList rotated = interruptChange(firstHost, Principal.OPERATOR);
    MemberList replaced = replaceServer(REPLICA);

    List.of(replaced, rotated).forEach(keyRing::offerList);
    assertThat(keyRing.getPeerKeys().getMembers()).isSameAs(replaced);
    MemberList merged =
        editList(firstHost, editor -> editor.startRound(List.of(rotated, replaced)));

    assertThat(merged.supersedes(rotated) && merged.supersedes(replaced)).isTrue();
  }

  @Test
  void changeThatNoServerHasAdoptedIsNotStored() {
    for (Principal member : List.of(REPLICA, Principal.OPERATOR)) {
      interruptChange(operatorHost, member);

      assertThat(loadCredentials(operatorHost, Principal.OPERATOR).getMembers().getEntries())
          .isEmpty();
    }
  }

  @Test
  void replacementsWithOneVersionDifferAndTheirMergeHasAHigherId() throws IOException {
    Path secondHost = copyHost();
    Consumer<MemberEditor> change = editor -> editor.changeKey(REPLICA, true, List.of());
    MemberList first = editList(operatorHost, () -> NOW_MICROS, change);
    MemberList second = editList(secondHost, () -> NOW_MICROS, change);
    assertThat(second.getVersion()).isEqualTo(first.getVersion());
    assertThatThrownBy(() -> MemberFile.storeList(secondHost, first))
        .hasMessageContaining("another 'novara member' command");

    MemberList merged = editList(secondHost, editor -> editor.mergeLists(List.of(first)));

    assertThat(merged.supersedes(first) && merged.supersedes(second)).isTrue();
    assertThat(merged.getEntry(REPLICA).serverId()).isGreaterThan(first.getVersion());
  }

  @Test
  void rotationOnASlowClockKeepsEveryIssuedKey() {
    for (Principal changed : List.of(Principal.OPERATOR, REPLICA, Principal.OPERATOR)) {
      KeyDirectory keys = KeyDirectory.open(operatorHost);
      long keyStep = keys.readMembers().createKeyStep(NOW_MICROS + DAY_MICROS);
      keys.issueKeys(List.of(FIRM), keyStep);

      editList(
          operatorHost, () -> NOW_MICROS, editor -> editor.changeKey(changed, false, List.of()));

      assertThat(loadCredentials(operatorHost, REPLICA).getPairKey(FIRM, keyStep))
          .isEqualTo(loadCredentials(operatorHost, FIRM).getPairKey(REPLICA, 0));
    }
  }

  /** Release 0.6.0 gives a new key the list's version plus 1, which must cover no issued key. */
  @Test
  void listVersionExceedsEveryKeyStepOfItsRound() {
    for (Principal changed : List.of(REPLICA, Principal.OPERATOR)) {
      MemberList list =
          editList(
              operatorHost,
              () -> NOW_MICROS,
              editor -> editor.changeKey(changed, false, List.of()));

      assertThat(list.createKeyStep(NOW_MICROS + DAY_MICROS)).isLessThan(list.getVersion());
    }
  }

  @Test
  void keyStepExceedsAKeyVersionThatAnEarlierReleaseDerivedFromARound() {
    long keyVersion = MemberVersions.createNextRound(0, NOW_MICROS) + 2;

    assertThat(MemberVersions.createKeyStep(keyVersion, NOW_MICROS - DAY_MICROS) & ~1)
        .isGreaterThan(keyVersion);
  }

  @Test
  void formerIpv6AddressIsRedirectedInEveryNotation() {
    replaceServer(
        REPLICA,
        new MemberEntry.Address("fd00::1", List.of(1, 2)),
        new MemberEntry.Address("fd00::2", List.of(3, 4)));
    Credentials sequencer = loadCredentials(operatorHost, SEQUENCER);

    for (String host : List.of("fd00::1", "[FD00::1]", "fd00:0:0:0:0:0:0:1")) {
      assertThat(sequencer.findCurrentAddress(REPLICA, new InetSocketAddress(host, 2)))
          .isEqualTo(new InetSocketAddress("fd00::2", 4));
    }
  }

  @Test
  void refusalOfARotatedKeyBesideAnOldListNamesTheMembersFile() throws IOException {
    Path host = copyHost();
    rotateKey(operatorHost, REPLICA);
    Files.copy(
        operatorHost.resolve("replica2.key"),
        host.resolve("replica2.key"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> loadCredentials(host, REPLICA))
        .hasMessageContaining(host.resolve("members").toString());

    Files.copy(operatorHost.resolve("members"), host.resolve("members"));

    assertThat(loadCredentials(host, REPLICA).getPairKey(SEQUENCER, 0)).isNotNull();
  }

  @Test
  void keyStepExceedsAVersionOfAnEarlierReleaseThatIsInTheFuture() {
    assertThat(MemberVersions.createKeyStep(NOW_MICROS + DAY_MICROS, NOW_MICROS) & ~1)
        .isGreaterThan(NOW_MICROS + DAY_MICROS);
    assertThat(MemberVersions.createKeyStep(NOW_MICROS - DAY_MICROS, NOW_MICROS))
        .isEqualTo(NOW_MICROS);
  }

  @Test
  void changesOfTwoHostsRevertNothingAndAreMerged() throws IOException {
    Path secondHost = copyHost();
    KeyRing keyRing = loadCredentials(copyHost(), Principal.ofReplica(0)).getKeyRing();
    MemberList first = replaceServer(REPLICA);
    MemberList second = rotateKey(secondHost, SEQUENCER);

    List.of(first, second).forEach(keyRing::offerList);
    assertThat(keyRing.getPeerKeys().getMembers()).isSameAs(first);
    MemberList merged = editList(secondHost, editor -> editor.mergeLists(List.of(first)));
    keyRing.offerList(merged);

    assertThat(keyRing.getPeerKeys().getMembers()).isSameAs(merged);
    assertThat(merged.includesChanges(first) && merged.includesChanges(second)).isTrue();
  }

  @Test
  void issuedKeyOutlivesTheKeysOfItsReplicaAndTheOperator() throws IOException {
    List<Credentials> firmKeys = new ArrayList<>();
    for (Principal changed : List.of(REPLICA, Principal.OPERATOR, REPLICA, Principal.OPERATOR)) {
      KeyDirectory.open(operatorHost)
          .issueKeys(List.of(FIRM), KeyDirectory.open(operatorHost).readMembers().getVersion());
      firmKeys.add(loadCredentials(operatorHost, FIRM));
      rotateKey(operatorHost, changed);
    }

    Credentials replica = loadCredentials(operatorHost, REPLICA);
    for (Credentials firm : firmKeys) {
      assertThat(replica.getPairKey(FIRM, firm.getKeyStep()))
          .isNotNull()
          .isEqualTo(firm.getPairKey(REPLICA, 0));
      KeyDirectory.open(operatorHost).issueKeys(List.of(FIRM), firm.getKeyStep());
      assertThat(loadCredentials(operatorHost, FIRM).getPairKey(REPLICA, 0))
          .isEqualTo(firm.getPairKey(REPLICA, 0));
    }
  }

  @Test
  void retiredKeysDeriveNoKeyThatIsIssuedLaterOnASlowerClock() throws IOException {
    for (Principal stolen : List.of(REPLICA, Principal.OPERATOR)) {
      PeerKeys thief = loadCredentials(operatorHost, stolen).getKeyRing().getPeerKeys();
      long keyStep =
          editList(
                  operatorHost,
                  () -> NOW_MICROS + DAY_MICROS,
                  editor -> editor.changeKey(stolen, false, List.of()))
              .createKeyStep(NOW_MICROS);

      byte[] validKey = loadCredentials(operatorHost, REPLICA).getPairKey(FIRM, keyStep);

      assertThat(
              thief.deriveIssuedKey(
                  stolen.equals(REPLICA) ? Principal.OPERATOR : REPLICA, FIRM, keyStep))
          .isNotNull()
          .isNotEqualTo(validKey);
    }
  }

  /** {@code key replace} of release 0.6.0 uses the time as the key step. */
  @Test
  @ExpectedToFail(
      value = "a time is below the version of every key that a round has introduced",
      failure = "the thief's key")
  void retiredKeyDerivesNoKeyThatTheEarlierReleaseIssuesAfterARollback() {
    PeerKeys thief = loadCredentials(operatorHost, REPLICA).getKeyRing().getPeerKeys();
    editList(operatorHost, () -> NOW_MICROS, editor -> editor.changeKey(REPLICA, false, List.of()));
    long keyStep = NOW_MICROS + DAY_MICROS;

    assertThat(thief.deriveIssuedKey(Principal.OPERATOR, FIRM, keyStep))
        .as("the thief's key")
        .isNotEqualTo(loadCredentials(operatorHost, REPLICA).getPairKey(FIRM, keyStep));
  }

  @Test
  void newServersKeyIsWithheldUntilItsRelease() {
    editList(operatorHost, editor -> editor.changeKey(REPLICA, true, List.of()));
    assertThatThrownBy(() -> loadCredentials(operatorHost, REPLICA))
        .hasMessageContaining("is revoked");

    editList(
        operatorHost,
        editor -> {
          assertThat(editor.hasPendingKey(REPLICA)).isTrue();
          editor.releaseKey(REPLICA);
        });

    assertThat(loadCredentials(operatorHost, REPLICA).getPairKey(SEQUENCER, 0))
        .isEqualTo(loadCredentials(operatorHost, SEQUENCER).getPairKey(REPLICA, 0));
  }

  @Test
  void rotationOfTheOperatorsKeyIsCompletedAfterACrashBeforeOrAfterItsList() throws IOException {
    Path crashed = copyHost();
    MemberList list = rotateKey(operatorHost, Principal.OPERATOR);
    Files.copy(operatorHost.resolve("operator.key"), crashed.resolve("operator.key.new"));
    assertThat(editList(crashed, _ -> {}).getEntries()).isEmpty();

    Files.copy(
        operatorHost.resolve("members"),
        crashed.resolve("members"),
        StandardCopyOption.REPLACE_EXISTING);

    assertThat(rotateKey(crashed, SEQUENCER).supersedes(list)).isTrue();
  }

  @Test
  void publicFileOfAnEarlierReleaseNeedsTheOperatorsVerificationKey() throws IOException {
    Path publicFile = operatorHost.resolve("public.keys");
    Files.writeString(
        publicFile, Files.readString(publicFile).replaceFirst("operator.ed25519=.*\n", ""));
    Path host = copyHost();
    Credentials replica = loadCredentials(host, REPLICA);
    MemberList list = rotateKey(operatorHost, SEQUENCER);

    replica.getKeyRing().offerList(list);
    assertThat(replica.getMembers().getVersion()).isZero();
    Files.copy(publicFile, host.resolve("public.keys"), StandardCopyOption.REPLACE_EXISTING);
    replica.getKeyRing().offerList(list);

    assertThat(replica.getMembers()).isSameAs(list);
  }

  /** Returns the proposal of a command that is killed before any server has answered. */
  private static MemberList interruptChange(Path host, Principal member) {
    try (var editor = MemberEditor.open(host, () -> NOW_MICROS)) {
      editor.startRound(List.of());
      editor.changeKey(member, !member.equals(Principal.OPERATOR), List.of());
      return editor.getOfferedList();
    }
  }
}
