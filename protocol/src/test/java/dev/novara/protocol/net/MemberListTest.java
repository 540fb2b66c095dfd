package dev.novara.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MemberListTest extends MemberFixture {
  private static final Principal FIRM = Principal.ofFirm(7);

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
  void retiredOperatorKeySignsNothingThatIsAdopted() throws IOException {
    Path thief = copyHost();
    KeyRing keyRing = loadCredentials(copyHost(), REPLICA).getKeyRing();
    MemberList rotated = rotateKey(operatorHost, Principal.OPERATOR);

    keyRing.offerList(rotateKey(thief, SEQUENCER));
    keyRing.offerList(rotated);
    keyRing.offerList(rotateKey(thief, SEQUENCER));
    keyRing.offerList(rotateKey(thief, Principal.OPERATOR));

    assertThat(keyRing.getPeerKeys().getMembers()).isSameAs(rotated);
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
  void retiredKeysDeriveNoKeyThatIsIssuedLater() throws IOException {
    for (Principal stolen : List.of(REPLICA, Principal.OPERATOR)) {
      PeerKeys thief = loadCredentials(operatorHost, stolen).getKeyRing().getPeerKeys();
      long keyStep = rotateKey(operatorHost, stolen).getVersion();

      byte[] validKey = loadCredentials(operatorHost, REPLICA).getPairKey(FIRM, keyStep);

      assertThat(
              thief.deriveIssuedKey(
                  stolen.equals(REPLICA) ? Principal.OPERATOR : REPLICA, FIRM, keyStep))
          .isNotNull()
          .isNotEqualTo(validKey);
    }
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
    assertThat(editList(crashed, _ -> {}).getVersion()).isZero();

    Files.copy(operatorHost.resolve("members"), crashed.resolve("members"));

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
}
