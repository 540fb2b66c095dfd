package dev.novara.protocol.net;

import static java.util.Objects.requireNonNull;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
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
import java.util.stream.Stream;
import org.agrona.concurrent.EpochMicroClock;
import org.jspecify.annotations.Nullable;

/**
 * Changes the member list of a key directory, with the operator's key. See model/members.pml.
 *
 * <ol>
 *   <li>{@link #startRound} signs the servers' entries with a higher version. Once a quorum has
 *       that list, each later command reads it, and so signs a higher version than this one's.
 *   <li>{@link #changeKey} writes the new private key to {@code NAME.key.new}, and signs a
 *       <i>proposal</i>. The {@code members} file gets it only from a server that has adopted it.
 *   <li>{@link #releaseKey} makes that file the key file.
 * </ol>
 */
public final class MemberEditor implements AutoCloseable {
  private record Proposal(Principal member, MemberList list) {}

  private final Path directory;
  private final EpochMicroClock clock;
  private final ProcessLock lock;
  private final KeyDirectory keys;
  private Credentials credentials;

  /** The last list that {@link #startRound} has signed. */
  private MemberList roundList = MemberList.EMPTY;

  private @Nullable Proposal proposal;

  private MemberEditor(Path directory, EpochMicroClock clock, ProcessLock lock) {
    this.clock = clock;
    this.directory = directory;
    this.lock = lock;
    KeyDirectory.open(directory).addOperatorVerificationKey();
    keys = KeyDirectory.open(directory);
    if (hasPendingKey(Principal.OPERATOR, keys.readMembers())) {
      // Release 0.6.0 stored the list before operator.key.
      writeKeyFile(
          keys.readPrivateKey(Principal.OPERATOR, getPendingPath(Principal.OPERATOR)),
          keys.getKeyPath(Principal.OPERATOR));
    }
    releaseRotatedKeys();
    credentials = keys.loadCredentials(Principal.OPERATOR);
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

  /** Returns the stored list, which lacks a proposal that no server has adopted. */
  public MemberList getList() {
    return credentials.getMembers();
  }

  /** Returns the list that the servers are to adopt. */
  public MemberList getOfferedList() {
    return proposal != null && proposal.list.supersedes(getList()) ? proposal.list : getList();
  }

  /** Sends the offered list, and returns the server's untrusted one. Any thread may call it. */
  public MemberList exchangeLists(Principal server, InetSocketAddress address) throws IOException {
    return sendList(credentials.findCurrentAddress(server, address));
  }

  /** As {@link #exchangeLists}, with whichever server has {@code address}. */
  public MemberList sendList(InetSocketAddress address) throws IOException {
    return new MemberExchange(credentials).sendList(address, getOfferedList());
  }

  /** Signs and stores a list that has the changes of the servers' {@code lists}, and no other. */
  public void startRound(Collection<MemberList> lists) {
    adoptLists(lists);
    signMergedList(selectMergeableLists(lists));
  }

  /**
   * Adopts the servers' {@code lists}, and starts a round if one conflicts with the result.
   *
   * @throws NovaraException if the proposal can no longer take effect
   */
  public void mergeLists(Collection<MemberList> lists) {
    adoptLists(lists);
    List<MemberList> mergeableLists = selectMergeableLists(lists);
    if (!mergeableLists.stream().allMatch(getList()::isSameOrLater)) {
      signMergedList(mergeableLists);
    }
    if (proposal != null
        && !getOfferedList()
            .getEntry(proposal.member)
            .hasSameKey(proposal.list.getEntry(proposal.member))) {
      throw new NovaraException(
          "another 'novara member' command has changed the member list meanwhile; repeat yours");
    }
  }

  /** Returns whether no other command's list has followed that of the last round. */
  public boolean ownsRound() {
    return roundList.getVersion() != 0 && getList().equals(roundList);
  }

  /** Returns whether the signer of {@code list} is revoked, so that no command merges it. */
  public boolean isSignerRetired(MemberList list) {
    return list.getVersion() != 0 && list.listOperatorKeys().size() < getMinKeyCount(getList());
  }

  /**
   * Proposes a new key of {@code member}, which revokes its old one. A quorum must have the list of
   * this editor's round.
   *
   * @param isNewServer whether the process with the old key must stop, instead of loading the new
   *     one
   * @param addresses none, or the server's former address and its new one
   */
  public void changeKey(Principal member, boolean isNewServer, List<Address> addresses) {
    boolean isOperator = member.equals(Principal.OPERATOR);
    PrivateKeyFile operatorKey = getOperatorKey();
    // A server can have the key of an interrupted rotation, and then accepts no other successor.
    PrivateKeyFile newKey =
        isOperator && hasUnpublishedOperatorKey()
            ? keys.readPrivateKey(member, getPendingPath(member))
            : PrivateKeyFile.generateKeys(
                member, getPendingPath(member), credentials.getClusterId(), new SecureRandom());
    newKey.inheritSecrets(operatorKey, keys.getPublicKeys(getList()));
    writeKeyFile(newKey, getPendingPath(member));
    if (isOperator) {
      // It has the old key too, so this host's commands work with either list.
      writeKeyFile(newKey, keys.getKeyPath(member));
    }
    byte[] verificationKey = MemberCodec.deriveVerificationKey(newKey.getSigningKey());
    byte[] endorsement =
        isOperator
            ? MemberCodec.signMessage(operatorKey.getSigningKey(), verificationKey)
            : new byte[MemberCodec.SIGNATURE_BYTES];
    long version = getChangeVersion();
    var key =
        new MemberEntry.Key(
            MemberVersions.createKeyVersion(version),
            newKey.getPublicKey(),
            verificationKey,
            endorsement);
    proposeChange(
        getList().getEntry(member).withKey(version, key, isNewServer, addresses),
        isOperator ? newKey : operatorKey);
  }

  /** As {@link #changeKey}, but gives {@code member} no other key. */
  public void removeMember(Principal member) {
    proposeChange(getList().getEntry(member).withRemoval(getChangeVersion()), getOperatorKey());
  }

  /** Returns whether the list has a key of {@code member} that is still to be released. */
  public boolean hasPendingKey(Principal member) {
    return hasPendingKey(member, getList());
  }

  /** Returns whether the pending key of {@code member} is the first that it has ever had. */
  public boolean hasPendingFirstKey(Principal member) {
    return hasPendingKey(member)
        && keys.getPublicKeys(getList()).listAgreementKeys(member).size() == 1;
  }

  /** Returns whether the list lacks the key of an interrupted rotation of the operator's key. */
  public boolean hasUnpublishedOperatorKey() {
    Path path = getPendingPath(Principal.OPERATOR);
    return Files.exists(path)
        && !keys.readPrivateKey(Principal.OPERATOR, path).isListed(keys.getPublicKeys(getList()));
  }

  /** Call it once a quorum has the list. It completes a rotation of the operator's key. */
  public void onListConfirmed() {
    proposal = null;
    if (hasPendingKey(Principal.OPERATOR)) {
      releaseKey(Principal.OPERATOR);
    }
  }

  /** Makes the pending key that of {@code member}'s key file. */
  public void releaseKey(Principal member) {
    try {
      AtomicFiles.renameDurably(getPendingPath(member), keys.getKeyPath(member));
    } catch (IOException exception) {
      throw IoErrors.createException("cannot rename " + getPendingPath(member), exception);
    }
  }

  @Override
  public void close() {
    lock.close();
  }

  private boolean hasPendingKey(Principal member, MemberList list) {
    return Files.exists(getPendingPath(member))
        && keys.readPrivateKey(member, getPendingPath(member)).isCurrent(keys.getPublicKeys(list));
  }

  /** Unlike that of a new server or of the operator, such a key waits for no quorum. */
  private void releaseRotatedKeys() {
    MemberList list = keys.readMembers();
    list.getEntries().stream()
        .filter(entry -> !entry.isLastChangeOfServer())
        .map(MemberEntry::principal)
        .filter(member -> !member.equals(Principal.OPERATOR) && hasPendingKey(member, list))
        .forEach(this::releaseKey);
  }

  /** The other processes of this host store lists too. */
  private void adoptLists(Collection<MemberList> lists) {
    MemberList newest = keys.readMembers();
    for (MemberList list : lists) {
      if (list.supersedes(newest) && keys.isSignedByOperator(list)) {
        newest = list;
      }
    }
    if (newest.supersedes(getList())) {
      storeList(newest);
    }
  }

  /** The first result has the newest operator key that this host has. */
  private List<MemberList> selectMergeableLists(Collection<MemberList> lists) {
    PrivateKeyFile newestKey = keys.readPrivateKey(Principal.OPERATOR);
    MemberList own = getList();
    MemberList base =
        lists.stream()
            .filter(list -> list.continuesOperatorKeys(own) && !own.continuesOperatorKeys(list))
            .filter(list -> newestKey.isCurrent(keys.getPublicKeys(list)))
            .findFirst()
            .orElse(own);
    int minKeyCount = getMinKeyCount(base);
    return Stream.concat(
            Stream.of(base, own),
            lists.stream()
                .filter(base::continuesOperatorKeys)
                .filter(list -> list.listOperatorKeys().size() >= minKeyCount))
        .toList();
  }

  /** Until a quorum has a rotation, the former key can have signed changes that are complete. */
  private int getMinKeyCount(MemberList list) {
    return list.listOperatorKeys().size() - (hasPendingKey(Principal.OPERATOR, list) ? 1 : 0);
  }

  private void signMergedList(List<MemberList> lists) {
    long highestVersion = lists.stream().mapToLong(MemberList::getVersion).max().orElseThrow();
    long version = MemberVersions.createNextRound(highestVersion, clock.microTime());
    roundList =
        signList(
            version,
            lists.stream().flatMap(list -> list.getEntries().stream()),
            keys.readCurrentKey(Principal.OPERATOR, lists.getFirst()));
    storeList(roundList);
  }

  private void proposeChange(MemberEntry change, PrivateKeyFile signer) {
    Stream<MemberEntry> entries = Stream.concat(getList().getEntries().stream(), Stream.of(change));
    proposal = new Proposal(change.principal(), signList(change.version(), entries, signer));
  }

  private MemberList signList(long version, Stream<MemberEntry> entries, PrivateKeyFile signer) {
    Map<Principal, MemberEntry> newestEntries = new LinkedHashMap<>();
    entries.forEach(
        entry ->
            newestEntries.merge(
                entry.principal(), entry, (first, second) -> first.mergeWith(second, version)));
    return MemberCodec.signList(
        version, keys.getFirstOperatorKey(), newestEntries.values(), signer.getSigningKey());
  }

  private void storeList(MemberList list) {
    MemberFile.storeList(directory, list);
    releaseRotatedKeys();
    credentials = keys.loadCredentials(Principal.OPERATOR);
  }

  private static void writeKeyFile(PrivateKeyFile key, Path path) {
    try {
      key.getFile().replaceDurably(path, KeyDirectory.PRIVATE_PERMISSIONS);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot write " + path, exception);
    }
  }

  private PrivateKeyFile getOperatorKey() {
    return requireNonNull(credentials.getKeyRing().getPrivateKey());
  }

  private long getChangeVersion() {
    if (!ownsRound()) {
      throw new IllegalStateException("a change needs a round of this editor");
    }
    return roundList.getVersion() + 1;
  }

  private Path getPendingPath(Principal member) {
    return directory.resolve(member.getName() + ".key.new");
  }
}
