package dev.novara.protocol.net;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyDirectoryTest {
  private static final Principal LANE = Principal.ofLane(1);
  private static final Principal REPLICA = Principal.ofReplica(4);

  @TempDir private Path root;
  private Path directory;
  private KeyDirectory keys;

  @BeforeEach
  void createKeys() {
    directory = root.resolve("cluster/keys");
    keys = KeyDirectory.create(directory, 1, 2);
  }

  @Test
  void venueProcessRemovesOthersPermissionsFromCopiedKeyFiles(@TempDir Path keyDirectory)
      throws IOException {
    KeyDirectory copiedKeys = KeyDirectory.create(keyDirectory, 1, 1);
    Path keyFile = copiedKeys.getKeyPath(Principal.OPERATOR);
    Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-r--r--"));

    copiedKeys.loadCredentials(Principal.ofSequencer(0));

    assertThat(Files.getPosixFilePermissions(keyFile))
        .isEqualTo(PosixFilePermissions.fromString("rw-r-----"));
  }

  @Test
  void addsOnlyTheMissingKeysOfGateways(@TempDir Path keyDirectory) throws IOException {
    KeyDirectory oldKeys = KeyDirectory.create(keyDirectory, 1, 1);
    assertThatThrownBy(() -> oldKeys.checkHasGatewayKeys(1))
        .hasMessageContaining("key add-gateways");
    oldKeys.addGatewayKeys(1);
    String firstKey = Files.readString(oldKeys.getKeyPath(Principal.ofGateway(0)));
    Files.writeString(
        oldKeys.getKeyPath(Principal.ofGateway(1)), "the residue of a killed command");

    assertThat(oldKeys.addGatewayKeys(2)).containsExactly(Principal.ofGateway(1));

    KeyDirectory newKeys = KeyDirectory.open(keyDirectory);
    newKeys.checkHasGatewayKeys(2);
    assertThat(newKeys.getKeyPath(Principal.ofGateway(0))).hasContent(firstKey);
    assertThat(
            newKeys.loadCredentials(Principal.ofGateway(1)).getPairKey(Principal.ofSequencer(0), 0))
        .isEqualTo(
            newKeys.loadCredentials(Principal.ofSequencer(0)).getPairKey(Principal.ofGateway(1), 0))
        .isNotNull();
  }

  @Test
  void keysArePrivateAndNeverOverwritten() throws IOException {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
        .isEqualTo("rwx------");
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(directory.resolve("lane1.key"))))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> KeyDirectory.create(directory, 1, 2))
        .hasMessageContaining("already holds");
  }

  @Test
  void noLockThatAnotherUserCanTakeBlocksARevocation() throws IOException {
    Path oldLockFile = Files.createFile(directory.resolve(".lock"));
    try (FileChannel channel = FileChannel.open(oldLockFile);
        var _ = channel.lock(0, Long.MAX_VALUE, true)) {
      keys.recordRevocation(LANE, 7);
    }

    assertThat(KeyDirectory.open(directory).findLastKeyStep(LANE)).isEqualTo(7);
    assertThat(Files.getPosixFilePermissions(directory.resolve(".public.lock")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void refusesToWriteADirectoryThatOtherUsersControl() throws IOException {
    keys.checkOwnership();
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    assertThatThrownBy(keys::checkOwnership).hasMessageContaining("every user may write");
  }

  @Test
  void hostNeedsOnlyItsOwnKeyAndThePublicKeys() throws IOException {
    Path host = Files.createDirectory(root.resolve("host"));
    Files.copy(directory.resolve("public.keys"), host.resolve("public.keys"));
    Files.copy(directory.resolve("lane1.key"), host.resolve("lane1.key"));
    KeyDirectory hostKeys = KeyDirectory.open(host);
    Credentials replica = keys.loadCredentials(REPLICA);
    assertThat(hostKeys.loadCredentials(LANE).getPairKey(REPLICA, 0))
        .isEqualTo(replica.getPairKey(LANE, 0))
        .isNotEqualTo(replica.getPairKey(Principal.ofLane(0), 0));
    assertThatThrownBy(() -> hostKeys.loadCredentials(REPLICA))
        .hasMessageContainingAll("cannot read key file", "replica4.key");
  }

  @Test
  void replicaDerivesEachIssuedKeyAndNoTwoAreEqual() throws IOException {
    Set<String> distinctKeys = new HashSet<>();
    for (long keyStep : new long[] {7, 8}) {
      List<Principal> holders = List.of(Principal.ofFirm(1), Principal.ofFirm(4095), LANE);
      keys.issueKeys(holders, keyStep);
      for (Principal holder : holders) {
        Credentials credentials = keys.loadCredentials(holder);
        assertThat(credentials.getKeyStep()).isEqualTo(keyStep);
        assertThat(Files.getPosixFilePermissions(keys.getKeyPath(holder)))
            .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        for (Principal replica : List.of(Principal.ofReplica(0), REPLICA)) {
          byte[] pairKey = credentials.getPairKey(replica, 0);
          assertThat(pairKey).isEqualTo(keys.loadCredentials(replica).getPairKey(holder, keyStep));
          distinctKeys.add(HexFormat.of().formatHex(pairKey));
        }
      }
    }
    assertThat(distinctKeys).hasSize(12);
    assertThat(keys.loadCredentials(REPLICA).getPairKey(Principal.OPERATOR, 7)).isNull();
    assertThat(keys.loadCredentials(Principal.ofSequencer(0)).getPairKey(Principal.ofFirm(1), 0))
        .isNull();
  }

  @Test
  void pausedReplacementKeepsTheKeyOfALaterOne() {
    keys.recordRevocation(LANE, 7);
    KeyDirectory otherCommandKeys = KeyDirectory.open(directory);
    otherCommandKeys.recordRevocation(LANE, 9);
    otherCommandKeys.updateKey(LANE, 9);

    keys.updateKey(LANE, 7);

    assertThat(keys.loadCredentials(LANE).getKeyStep()).isEqualTo(9);
  }

  @Test
  void pausedReplacementFailsIfALaterCommandHasOnlyRevokedItsKey() {
    keys.recordRevocation(LANE, 7);
    KeyDirectory.open(directory).recordRevocation(LANE, 9);

    assertThatThrownBy(() -> keys.updateKey(LANE, 7)).hasMessageContaining("already revoked");
    assertThat(keys.findKeyFileStep(LANE)).hasValue(0);
  }

  @Test
  void refusesIssuedKeyOfAnotherClusterOrFirm() throws IOException {
    Principal firm = Principal.ofFirm(1);
    KeyDirectory otherKeys = KeyDirectory.create(root.resolve("other"), 1, 2);
    otherKeys.issueKeys(List.of(firm), 0);
    Files.copy(otherKeys.getKeyPath(firm), keys.getKeyPath(firm));
    assertThatThrownBy(() -> keys.loadCredentials(firm)).hasMessageContaining("different clusters");
    Files.copy(otherKeys.getKeyPath(firm), otherKeys.getKeyPath(Principal.ofFirm(2)));
    assertThatThrownBy(() -> otherKeys.loadCredentials(Principal.ofFirm(2)))
        .hasMessageContaining("has no firm2.key_step");
  }

  @Test
  void refusesForeignDamagedAndNewerFiles() throws IOException {
    Path keyFile = directory.resolve("lane1.key");
    KeyDirectory.create(root.resolve("other"), 1, 2);
    Files.copy(root.resolve("other/lane1.key"), keyFile, REPLACE_EXISTING);
    assertThatThrownBy(() -> keys.loadCredentials(LANE)).hasMessageContaining("different clusters");
    Files.writeString(keyFile, "version=1\nlane1.x25519=12zz\n");
    assertThatThrownBy(() -> keys.loadCredentials(LANE))
        .hasMessageContaining("64 hexadecimal digits");
    Files.writeString(keyFile, "version=3\n");
    assertThatThrownBy(() -> keys.loadCredentials(LANE))
        .hasMessageContainingAll("version 3", "version 1 or 2");
  }

  @Test
  void ignoresTrailingSpacesOfAPastedFile() throws IOException {
    for (String name : List.of("public.keys", "lane1.key")) {
      Path file = directory.resolve(name);
      Files.writeString(file, Files.readString(file).replace("\n", "  \n"));
    }

    assertThat(KeyDirectory.open(directory).loadCredentials(LANE).getPairKey(REPLICA, 0))
        .isEqualTo(keys.loadCredentials(REPLICA).getPairKey(LANE, 0))
        .isNotNull();
  }

  @Test
  void readsVersion1FixtureWhosePairKeyComesFromOpenSsl() throws Exception {
    Path fixture = Path.of(KeyDirectoryTest.class.getResource("/keys-v1").toURI());
    byte[] pairKey =
        KeyDirectory.open(fixture)
            .loadCredentials(Principal.ofLane(0))
            .getPairKey(Principal.ofReplica(0), 0);
    assertThat(HexFormat.of().formatHex(pairKey))
        .isEqualTo("0a3b50744e568b435ef1ef37bef3a1632a72dd778de7a70ba98f8e11fe593baf");
  }
}
