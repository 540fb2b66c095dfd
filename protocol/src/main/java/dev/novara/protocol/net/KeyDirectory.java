package dev.novara.protocol.net;

import static dev.novara.protocol.net.PublicKeys.AGREEMENT;
import static dev.novara.protocol.net.PublicKeys.KEY_BYTES;
import static dev.novara.protocol.net.PublicKeys.SIGNING;
import static java.util.Objects.requireNonNull;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.Principal.Role;
import dev.novara.protocol.runtime.AtomicFiles;
import dev.novara.protocol.runtime.PrivateDirectories;
import dev.novara.protocol.runtime.ProcessLock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The keys of one cluster. {@code public.keys} holds the cluster id, an X25519 key per principal
 * and an Ed25519 key per replica. {@code NAME.key} holds the private keys of one principal. A host
 * needs only the first file and its own key file. The key of a firm, and the replacement of a
 * lane's key, is instead issued by the operator, and consists of a pair key with each replica. The
 * file {@code members} holds the later changes of the servers' keys.
 */
public final class KeyDirectory {
  public static final String PUBLIC_FILE_NAME = "public.keys";

  private static final String PUBLIC_PERMISSIONS = "rw-r--r--";
  static final String PRIVATE_PERMISSIONS = "rw-------";

  /** Not {@code .lock}, which older releases left readable, and so lockable, by any user. */
  private static final String LOCK_FILE_NAME = ".public.lock";

  private static final int CLUSTER_ID_BYTES = 16;
  private static final String CLUSTER_ID = "cluster_id";
  private static final String CONFIRMED_INCARNATION = "confirmed_incarnation";
  private static final String KEY_STEP = ".key_step";
  private static final String OPERATOR_SIGNING = Principal.OPERATOR.getName() + SIGNING;

  private final Path directory;
  private final KeyFile publicFile;
  private final byte[] clusterId;

  private KeyDirectory(Path directory) {
    this.directory = directory;
    publicFile = KeyFile.read(directory.resolve(PUBLIC_FILE_NAME));
    clusterId = publicFile.getValue(CLUSTER_ID, CLUSTER_ID_BYTES);
  }

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve(PUBLIC_FILE_NAME));
  }

  /** Creates a new cluster id and all keys but those of the firms. Never overwrites a file. */
  public static KeyDirectory create(Path directory, int sequencerCount, int laneCount) {
    if (exists(directory)) {
      throw new NovaraException("key directory " + directory + " already holds a cluster's keys");
    }
    var random = new SecureRandom();
    var publicFile = new KeyFile(directory.resolve(PUBLIC_FILE_NAME), KeyFile.STATIC_VERSION);
    publicFile.putValue(CLUSTER_ID, generateBytes(random, CLUSTER_ID_BYTES));
    try {
      Path parent = directory.toAbsolutePath().resolve("..").normalize();
      Files.createDirectories(parent);
      PrivateDirectories.createDirectories(directory);
      for (Principal principal : listPrincipals(sequencerCount, laneCount)) {
        createKeys(directory, principal, publicFile, random);
      }
      publicFile.replaceDurably(PUBLIC_PERMISSIONS);
      for (Path path : List.of(directory, parent)) {
        AtomicFiles.flushPath(path);
      }
    } catch (IOException exception) {
      throw IoErrors.createException("cannot create keys in " + directory, exception);
    }
    return open(directory);
  }

  /**
   * Creates the key of each gateway below {@code gatewayCount} that the public file lacks, and
   * returns their principals. A key file without a public key is the residue of a killed call.
   */
  public List<Principal> addGatewayKeys(int gatewayCount) {
    List<Principal> added = new ArrayList<>();
    updatePublicFile(
        file -> {
          for (int index = 0; index < gatewayCount; index++) {
            Principal gateway = Principal.ofGateway(index);
            if (new PublicKeys(file, readMembers()).listAgreementKeys(gateway).isEmpty()) {
              try {
                Files.deleteIfExists(getKeyPath(gateway));
                createKeys(directory, gateway, file, new SecureRandom());
              } catch (IOException exception) {
                throw IoErrors.createException("cannot write " + getKeyPath(gateway), exception);
              }
              added.add(gateway);
            }
          }
        });
    return added;
  }

  /**
   * Returns whether a gateway has never had a key, as up to release 0.5.0. Only a member list
   * removes one.
   */
  public boolean lacksGatewayKeys(int gatewayCount) {
    return gatewayCount > 0
        && readMembers().getVersion() == 0
        && getPublicKeys(readMembers())
            .listAgreementKeys(Principal.ofGateway(gatewayCount - 1))
            .isEmpty();
  }

  /** Refuses a public file from before the cluster file had {@code gatewayCount} gateways. */
  public void checkHasGatewayKeys(int gatewayCount) {
    if (getPublicKeys(readMembers())
        .listAgreementKeys(Principal.ofGateway(gatewayCount - 1))
        .isEmpty()) {
      throw new NovaraException(
          "%s has no key of gateway%d: run 'novara key add-gateways' once, and copy that file to every host"
              .formatted(directory.resolve(PUBLIC_FILE_NAME), gatewayCount - 1));
    }
  }

  /** Reads the public keys. */
  public static KeyDirectory open(Path directory) {
    return new KeyDirectory(directory);
  }

  /** Returns the first 64 bits of the cluster id, which stored data and certificates carry. */
  public long getClusterId() {
    return ByteBuffer.wrap(clusterId).getLong();
  }

  /** Returns the Ed25519 public key that verifies the certificate votes of a replica. */
  public byte[] getVerificationKey(int replicaIndex) {
    return publicFile.getValue(Principal.ofReplica(replicaIndex).getName() + SIGNING, KEY_BYTES);
  }

  /**
   * Returns the keys that a replica has had since that of {@link #getVerificationKey}, also retired
   * ones.
   */
  public List<byte[]> listLaterVerificationKeys(int replicaIndex) {
    return readMembers().getEntry(Principal.ofReplica(replicaIndex)).keys().stream()
        .map(MemberEntry.Key::verificationKey)
        .toList();
  }

  /** Reads the {@code members} file, which running processes replace, and checks its signer. */
  public MemberList readMembers() {
    MemberList members = MemberFile.readList(directory);
    if (members.getVersion() != 0 && !isSignedByOperator(members)) {
      throw new NovaraException(
          "cannot use %s: its signer is not the operator of %s; copy it from a host of this cluster"
              .formatted(directory.resolve(MemberFile.NAME), directory.resolve(PUBLIC_FILE_NAME)));
    }
    return members;
  }

  /** For a caller that needs no key, and so may have no access to {@code directory}. */
  public static MemberList readMembers(Path directory) {
    return Files.isReadable(directory.resolve(MemberFile.NAME))
        ? open(directory).readMembers()
        : MemberList.EMPTY;
  }

  PublicKeys getPublicKeys(MemberList members) {
    return new PublicKeys(publicFile, members);
  }

  /** Adds the key that verifies member lists to a public file of release 0.5.0 or earlier. */
  void addOperatorVerificationKey() {
    if (!publicFile.hasValue(OPERATOR_SIGNING)) {
      byte[] key =
          MemberCodec.deriveVerificationKey(
              readCurrentKey(Principal.OPERATOR, MemberList.EMPTY).getSigningKey());
      updatePublicFile(file -> file.putValue(OPERATOR_SIGNING, key));
    }
  }

  /** Returns the key that has signed the first list, and has endorsed its successor. */
  byte[] getFirstOperatorKey() {
    Path path = directory.resolve(PUBLIC_FILE_NAME);
    KeyFile file = publicFile.hasValue(OPERATOR_SIGNING) ? publicFile : KeyFile.read(path);
    if (!file.hasValue(OPERATOR_SIGNING)) {
      throw new NovaraException(
          "%s has no %s, which verifies the member list; copy that file from the host that runs 'novara member'"
              .formatted(path, OPERATOR_SIGNING));
    }
    return file.getValue(OPERATOR_SIGNING, KEY_BYTES);
  }

  boolean isSignedByOperator(MemberList members) {
    return Arrays.equals(getFirstOperatorKey(), members.listOperatorKeys().getFirst());
  }

  /** Refuses a key file that lacks the key of {@code members}. */
  PrivateKeyFile readCurrentKey(Principal holder, MemberList members) {
    PrivateKeyFile key = readPrivateKey(holder).selectKey(members);
    checkIsCurrent(holder, key, members);
    return key;
  }

  PrivateKeyFile readPrivateKey(Principal holder) {
    return readPrivateKey(holder, getKeyPath(holder));
  }

  PrivateKeyFile readPrivateKey(Principal holder, Path path) {
    return new PrivateKeyFile(holder, KeyFile.read(path), clusterId);
  }

  private void checkIsCurrent(Principal holder, PrivateKeyFile key, MemberList members) {
    MemberEntry entry = members.getEntry(holder);
    if (entry.version() == 0) {
      if (!Arrays.equals(
          key.getPublicKey(), publicFile.getValue(holder.getName() + AGREEMENT, KEY_BYTES))) {
        throw new NovaraException(
            "%s; if 'novara member' has changed that key, copy the current list to %s"
                .formatted(describeMismatch(holder), directory.resolve(MemberFile.NAME)));
      }
    } else if (entry.isRemoved()) {
      throw new NovaraException(
          "the operator has removed " + holder.getName() + " from the cluster");
    } else if (!key.isCurrent(getPublicKeys(members))) {
      throw new NovaraException(
          "%s is revoked; copy the current one and members from the host that ran 'novara member', or repeat that command if it was interrupted"
              .formatted(getKeyPath(holder)));
    }
  }

  /** Reads the Ed25519 private key of a replica. */
  public byte[] loadSigningKey(int replicaIndex) {
    Principal replica = Principal.ofReplica(replicaIndex);
    return KeyFile.read(getKeyPath(replica)).getValue(replica.getName() + SIGNING, KEY_BYTES);
  }

  /**
   * Reads the private key of {@code self} and derives its secret with every possible peer, so that
   * a handshake needs no public-key operation. Load it once per process.
   */
  public Credentials loadCredentials(Principal self) {
    KeyFile file = KeyFile.read(getKeyPath(self));
    if (!self.role().isParticipant()) {
      protectKeyFiles();
      MemberTasks.startLauncher();
    }
    if (self.role() == Role.FIRM || file.hasValue(self.getName() + KEY_STEP)) {
      return readIssuedCredentials(self, file);
    }
    MemberList members = readMembers();
    PrivateKeyFile privateKey = readCurrentKey(self, members);
    return new Credentials(
        self,
        clusterId,
        0,
        new KeyRing(
            self, directory, privateKey, privateKey.derivePeerKeys(getPublicKeys(members))));
  }

  /**
   * Writes the key file of each firm or lane in {@code holders}, and replaces any existing one. It
   * needs the operator's key. The same arguments always give the same keys.
   *
   * @param keyStep that of the holder's last revocation, or 0 for a firm's first key
   */
  public void issueKeys(List<Principal> holders, long keyStep) {
    PeerKeys operator = loadCredentials(Principal.OPERATOR).getKeyRing().getPeerKeys();
    for (Principal holder : holders) {
      if (!holder.role().isParticipant() || (holder.role() == Role.LANE && keyStep == 0)) {
        throw new IllegalArgumentException(
            "cannot issue a key to " + holder.getName() + " with keyStep " + keyStep);
      }
      var file = new KeyFile(getKeyPath(holder), KeyFile.ISSUED_VERSION);
      file.putValue(CLUSTER_ID, clusterId);
      putKeyStep(file, holder, keyStep);
      for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
        Principal replica = Principal.ofReplica(index);
        file.putValue(
            getPairKeyName(holder, replica),
            requireNonNull(operator.deriveIssuedKey(replica, holder, keyStep)));
      }
      try {
        file.replaceDurably(PRIVATE_PERMISSIONS);
      } catch (IOException exception) {
        throw IoErrors.createException("cannot write " + getKeyPath(holder), exception);
      }
    }
  }

  /**
   * As {@link #issueKeys}, but keeps a later key that a concurrent command has written.
   *
   * @throws NovaraException if such a command has revoked the key, and has written no replacement
   */
  public void updateKey(Principal holder, long keyStep) {
    try (var _ = lockKeyFiles()) {
      long fileKeyStep = findKeyFileStep(holder).orElse(-1);
      if (Math.max(keyStep, fileKeyStep) < open(directory).findLastKeyStep(holder)) {
        throw new NovaraException(
            "%s is unchanged, because another command has already revoked the key of key step %d; repeat this one if %s needs a key"
                .formatted(getKeyPath(holder), keyStep, holder.getName()));
      }
      if (keyStep > fileKeyStep) {
        issueKeys(List.of(holder), keyStep);
      }
    }
  }

  /** Refuses a directory of another user, who could not use the files that this process writes. */
  public void checkOwnership() {
    try {
      PrivateDirectories.checkOwnership(directory);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot use " + directory, exception);
    }
  }

  /**
   * Refuses root in a cluster of another user. Call it before a replica directory is created. Root
   * can own the key directory of such a cluster, but the replica's key file is private.
   */
  public void checkRootIsOwner(int replicaIndex) {
    try {
      PrivateDirectories.checkRootIsOwner(directory);
      Path keyPath = getKeyPath(Principal.ofReplica(replicaIndex));
      if (Files.exists(keyPath)) {
        PrivateDirectories.checkRootIsOwner(keyPath);
      }
    } catch (IOException exception) {
      throw IoErrors.createException("cannot use " + directory, exception);
    }
  }

  /** A copied key file can have the default mode, and a lane's user may search the directory. */
  private void protectKeyFiles() {
    if (!Files.isWritable(directory)) {
      return;
    }
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*.key")) {
      for (Path path : paths) {
        if (Files.isRegularFile(path) && Files.isWritable(path)) {
          PrivateDirectories.removeOthersPermissions(path);
        }
      }
    } catch (IOException exception) {
      throw IoErrors.createException("cannot protect the key files in " + directory, exception);
    }
  }

  /** Returns the revocations that the public file had when this directory was opened. */
  public RevocationList getRevocations() {
    Map<Principal, Long> keySteps = new HashMap<>();
    for (Principal holder : listHolders()) {
      long keyStep = readKeyStep(publicFile, holder);
      if (keyStep != 0) {
        keySteps.put(holder, keyStep);
      }
    }
    return new RevocationList(readLong(publicFile, CONFIRMED_INCARNATION), keySteps);
  }

  /** Returns the highest key step of {@code holder} in the public file and in its key file. */
  public long findLastKeyStep(Principal holder) {
    return Math.max(readKeyStep(publicFile, holder), findKeyFileStep(holder).orElse(0));
  }

  /**
   * Returns the key step in the key file of {@code holder}, unless that file is missing or empty.
   * Releases before 0.5.0 did not flush an issued key, so a power loss could leave it empty.
   */
  public OptionalLong findKeyFileStep(Principal holder) {
    Path path = getKeyPath(holder);
    return path.toFile().length() > 0
        ? OptionalLong.of(readKeyStep(KeyFile.read(path), holder))
        : OptionalLong.empty();
  }

  /**
   * Records in the public file that the keys of {@code holder} below {@code keyStep} are revoked. A
   * restore can lose the step of a revocation, but not this record.
   */
  public void recordRevocation(Principal holder, long keyStep) {
    updatePublicFile(file -> raiseKeyStep(file, holder, keyStep));
  }

  /**
   * Adds to the public file the revocations that the key files and {@code publicFileCopies} show,
   * and records that it is complete for the last incarnation of {@code history}.
   */
  public void confirmRevocations(EpochHistory history, List<Path> publicFileCopies) {
    EpochHistory.Entry entry =
        history.getEntryOfFirstStep(Incarnations.getGeneration(history.getLastEpoch()));
    long incarnation = Incarnations.getId(entry.epoch(), entry.id());
    List<KeyFile> copies = new ArrayList<>();
    for (Path path : publicFileCopies) {
      KeyFile copy = KeyFile.read(path);
      if (!Arrays.equals(copy.getValue(CLUSTER_ID, CLUSTER_ID_BYTES), clusterId)) {
        throw new NovaraException(path + " belongs to another cluster than " + directory);
      }
      copies.add(copy);
    }
    updatePublicFile(
        file -> {
          for (Principal holder : listHolders()) {
            raiseKeyStep(file, holder, findLastKeyStep(holder));
            copies.forEach(copy -> raiseKeyStep(file, holder, readKeyStep(copy, holder)));
          }
          putLong(file, CONFIRMED_INCARNATION, incarnation);
        });
  }

  /** Removes the record that the revocations are complete, and keeps the revocations. */
  public void clearConfirmation() {
    updatePublicFile(file -> putLong(file, CONFIRMED_INCARNATION, 0));
  }

  private void updatePublicFile(Consumer<KeyFile> update) {
    Path path = directory.resolve(PUBLIC_FILE_NAME);
    try (var _ = lockKeyFiles()) {
      KeyFile file = KeyFile.read(path);
      update.accept(file);
      file.replaceDurably(PUBLIC_PERMISSIONS);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot update " + path, exception);
    }
  }

  private ProcessLock lockKeyFiles() {
    return ProcessLock.waitForLock(
        directory.resolve(LOCK_FILE_NAME), directory.resolve(PUBLIC_FILE_NAME).toString());
  }

  private static List<Principal> listHolders() {
    return Stream.concat(
            IntStream.range(0, Limits.MAX_LANES).mapToObj(Principal::ofLane),
            IntStream.range(0, Limits.MAX_FIRMS).mapToObj(Principal::ofFirm))
        .toList();
  }

  private static void raiseKeyStep(KeyFile file, Principal holder, long keyStep) {
    if (keyStep > readKeyStep(file, holder)) {
      putKeyStep(file, holder, keyStep);
    }
  }

  private static long readKeyStep(KeyFile file, Principal holder) {
    return readLong(file, holder.getName() + KEY_STEP);
  }

  private static void putKeyStep(KeyFile file, Principal holder, long keyStep) {
    putLong(file, holder.getName() + KEY_STEP, keyStep);
  }

  /** Returns 0 if {@code file} has no such value. */
  private static long readLong(KeyFile file, String name) {
    return file.hasValue(name) ? ByteBuffer.wrap(file.getValue(name, Long.BYTES)).getLong() : 0;
  }

  private static void putLong(KeyFile file, String name, long value) {
    file.putValue(name, ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }

  public Path getKeyPath(Principal principal) {
    return getKeyPath(directory, principal);
  }

  private Credentials readIssuedCredentials(Principal self, KeyFile file) {
    long keyStep = ByteBuffer.wrap(file.getValue(self.getName() + KEY_STEP, Long.BYTES)).getLong();
    if (!Arrays.equals(file.getValue(CLUSTER_ID, CLUSTER_ID_BYTES), clusterId)) {
      throw new NovaraException(describeMismatch(self));
    }
    Map<Principal, byte[]> pairKeys = new HashMap<>();
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      Principal replica = Principal.ofReplica(index);
      pairKeys.put(replica, file.getValue(getPairKeyName(self, replica), KEY_BYTES));
    }
    return new Credentials(
        self,
        clusterId,
        keyStep,
        new KeyRing(self, directory, null, new PeerKeys(readMembers(), pairKeys, Map.of())));
  }

  private static String getPairKeyName(Principal holder, Principal replica) {
    return holder.getName() + "." + replica.getName();
  }

  private String describeMismatch(Principal self) {
    return "%s does not match %s: the files belong to different clusters, or one is damaged"
        .formatted(getKeyPath(self), directory.resolve(PUBLIC_FILE_NAME));
  }

  private static void createKeys(
      Path directory, Principal principal, KeyFile publicFile, SecureRandom random)
      throws IOException {
    PrivateKeyFile keys =
        PrivateKeyFile.generateKeys(
            principal,
            getKeyPath(directory, principal),
            publicFile.getValue(CLUSTER_ID, CLUSTER_ID_BYTES),
            random);
    publicFile.putValue(principal.getName() + AGREEMENT, keys.getPublicKey());
    if (principal.role() == Role.REPLICA || principal.role() == Role.OPERATOR) {
      publicFile.putValue(
          principal.getName() + SIGNING, MemberCodec.deriveVerificationKey(keys.getSigningKey()));
    }
    keys.getFile().write(PRIVATE_PERMISSIONS);
  }

  private static List<Principal> listPrincipals(int sequencerCount, int laneCount) {
    List<Principal> principals = new ArrayList<>(List.of(Principal.OPERATOR));
    for (int index = 0; index < Limits.REPLICA_COUNT; index++) {
      principals.add(Principal.ofReplica(index));
    }
    for (int index = 0; index < sequencerCount; index++) {
      principals.add(Principal.ofSequencer(index));
    }
    for (int index = 0; index < laneCount; index++) {
      principals.add(Principal.ofLane(index));
    }
    return principals;
  }

  private static Path getKeyPath(Path directory, Principal principal) {
    return directory.resolve(principal.getName() + ".key");
  }

  private static byte[] generateBytes(SecureRandom random, int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
