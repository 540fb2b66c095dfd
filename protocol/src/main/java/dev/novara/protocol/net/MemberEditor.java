package dev.novara.protocol.net;

import static java.util.Objects.requireNonNull;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.net.MemberEntry.Address;
import dev.novara.protocol.runtime.AtomicFiles;
import dev.novara.protocol.runtime.ProcessLock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.EpochMicroClock;

/**
 * Changes the member list of a key directory, with the operator's key. A change first writes the
 * new private key to {@code NAME.key.new}, and then stores the list. {@link #releaseKey} makes that
 * file the key file.
 */
public final class MemberEditor implements AutoCloseable {
  private final Path directory;
  private final EpochMicroClock clock;
  private final ProcessLock lock;
  private Credentials credentials;

  private MemberEditor(Path directory, EpochMicroClock clock, ProcessLock lock) {
    this.clock = clock;
    this.directory = directory;
    this.lock = lock;
    // An interrupted rotation can have revoked operator.key.
    releaseRotatedKeys();
    KeyDirectory.open(directory).addOperatorVerificationKey();
    credentials = KeyDirectory.open(directory).loadCredentials(Principal.OPERATOR);
  }

  /** Excludes other editors of {@code directory} until it is closed. */
  public static MemberEditor open(Path directory, EpochMicroClock clock) {
    KeyDirectory.open(directory).checkOwnership();
    ProcessLock lock =
        ProcessLock.waitForLock(directory.resolve(".member-command.lock"), "the member list");
    try {
      return new MemberEditor(directory, clock, lock);
    } catch (RuntimeException exception) {
      lock.close();
      throw exception;
    }
  }

  public Credentials getCredentials() {
    return credentials;
  }

  public MemberList getList() {
    return credentials.getMembers();
  }

  /**
   * Sends this list to the server, and returns the list that it then has. A newer one is adopted.
   */
  public MemberList exchangeLists(Principal server, InetSocketAddress address) throws IOException {
    return new MemberExchange(credentials)
        .exchangeLists(credentials.findCurrentAddress(server, address));
  }

  /** As {@link #exchangeLists}, with whichever server has {@code address}. */
  public void sendList(InetSocketAddress address) throws IOException {
    new MemberExchange(credentials).exchangeLists(address);
  }

  /**
   * Signs a list that every holder of one of {@code lists} adopts, unless this one is such a list.
   */
  public void mergeLists(Collection<MemberList> lists) {
    MemberList own = getList();
    List<MemberList> conflicts =
        lists.stream()
            .filter(
                list ->
                    list.getVersion() != own.getVersion()
                        && !own.supersedes(list)
                        && list.continuesOperatorKeys(own)
                        && own.continuesOperatorKeys(list))
            .toList();
    if (own.getVersion() == 0 || !conflicts.isEmpty()) {
      long minVersion = conflicts.stream().mapToLong(MemberList::getVersion).max().orElse(0);
      storeList(
          Math.max(createVersion(), minVersion + 1),
          conflicts.stream().flatMap(list -> list.getEntries().stream()).toList(),
          getOperatorKey());
    }
  }

  /**
   * Gives {@code member} a new key, and revokes its old one.
   *
   * @param isNewServer whether the process with the old key must stop, instead of loading the new
   *     one
   * @param addresses none, or the server's former address and its new one
   */
  public void changeKey(Principal member, boolean isNewServer, List<Address> addresses) {
    KeyDirectory keys = KeyDirectory.open(directory);
    PrivateKeyFile operatorKey = getOperatorKey();
    PrivateKeyFile newKey =
        PrivateKeyFile.generateKeys(
            member, getPendingPath(member), credentials.getClusterId(), new SecureRandom());
    newKey.inheritSecrets(operatorKey, keys.getPublicKeys(getList()));
    try {
      newKey.getFile().replaceDurably(KeyDirectory.PRIVATE_PERMISSIONS);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot write " + getPendingPath(member), exception);
    }
    boolean isOperator = member.equals(Principal.OPERATOR);
    byte[] verificationKey = MemberCodec.deriveVerificationKey(newKey.getSigningKey());
    byte[] endorsement =
        isOperator
            ? MemberCodec.signMessage(operatorKey.getSigningKey(), verificationKey)
            : new byte[MemberCodec.SIGNATURE_BYTES];
    var key =
        new MemberEntry.Key(createVersion(), newKey.getPublicKey(), verificationKey, endorsement);
    storeList(
        key.version(),
        List.of(getList().getEntry(member).withKey(key, isNewServer, addresses)),
        isOperator ? newKey : operatorKey);
  }

  /** Revokes the key of {@code member}, and gives it no other. */
  public void removeMember(Principal member) {
    long version = createVersion();
    storeList(version, List.of(getList().getEntry(member).withRemoval(version)), getOperatorKey());
  }

  /** Returns whether the list has a key of {@code member} that is still to be released. */
  public boolean hasPendingKey(Principal member) {
    return hasPendingKey(member, getList());
  }

  /** Returns whether the pending key of {@code member} is the first that it has ever had. */
  public boolean hasPendingFirstKey(Principal member) {
    return hasPendingKey(member)
        && KeyDirectory.open(directory).getPublicKeys(getList()).listAgreementKeys(member).size()
            == 1;
  }

  /** Makes the pending key that of {@code member}'s key file. */
  public void releaseKey(Principal member) {
    try {
      AtomicFiles.renameDurably(
          getPendingPath(member), KeyDirectory.open(directory).getKeyPath(member));
    } catch (IOException exception) {
      throw IoErrors.createException("cannot rename " + getPendingPath(member), exception);
    }
  }

  @Override
  public void close() {
    lock.close();
  }

  private boolean hasPendingKey(Principal member, MemberList list) {
    KeyDirectory keys = KeyDirectory.open(directory);
    return Files.exists(getPendingPath(member))
        && keys.readPrivateKey(member, getPendingPath(member)).isCurrent(keys.getPublicKeys(list));
  }

  /** Unlike that of a new server, such a key waits for no quorum. */
  private void releaseRotatedKeys() {
    MemberList list = MemberFile.readList(directory);
    list.getEntries().stream()
        .filter(entry -> !entry.isLastChangeOfServer() && hasPendingKey(entry.principal(), list))
        .forEach(entry -> releaseKey(entry.principal()));
  }

  private void storeList(long version, List<MemberEntry> changes, PrivateKeyFile signer) {
    MemberList own = getList();
    Map<Principal, MemberEntry> entries = new LinkedHashMap<>();
    for (List<MemberEntry> part : List.of(own.getEntries(), changes)) {
      part.forEach(
          entry ->
              entries.merge(
                  entry.principal(),
                  entry,
                  (first, second) ->
                      MemberEntry.AGE_ORDER.compare(first, second) >= 0 ? first : second));
    }
    byte[] firstKey =
        own.getVersion() == 0
            ? MemberCodec.deriveVerificationKey(getOperatorKey().getSigningKey())
            : own.listOperatorKeys().getFirst();
    MemberFile.storeList(
        directory,
        MemberCodec.signList(version, firstKey, entries.values(), signer.getSigningKey()));
    releaseRotatedKeys();
    credentials = KeyDirectory.open(directory).loadCredentials(Principal.OPERATOR);
  }

  private PrivateKeyFile getOperatorKey() {
    PrivateKeyFile key = requireNonNull(credentials.getKeyRing().getPrivateKey());
    KeyDirectory.open(directory).checkIsCurrent(Principal.OPERATOR, key, getList());
    return key;
  }

  private long createVersion() {
    return Math.max(getList().getVersion() + 1, clock.microTime());
  }

  private Path getPendingPath(Principal member) {
    return directory.resolve(member.getName() + ".key.new");
  }
}
