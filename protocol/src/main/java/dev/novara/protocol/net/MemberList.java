package dev.novara.protocol.net;

import dev.novara.protocol.Limits;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The signed content of a key directory's {@code members} file: the keys and addresses that differ
 * from those of the formatted cluster. It is outside the log, because reading the log needs it, and
 * a restore must not revert it. Two lists are equal only if all their bytes are. Immutable.
 */
public final class MemberList {
  /** The list of a cluster that the operator has never changed. */
  public static final MemberList EMPTY = new MemberList(0, new byte[0], List.of(), new byte[0]);

  private final long version;
  private final byte[] firstOperatorKey;
  private final Map<Principal, MemberEntry> entries = new LinkedHashMap<>();
  private final byte[] encoding;

  MemberList(
      long version, byte[] firstOperatorKey, Collection<MemberEntry> entries, byte[] encoding) {
    this.version = version;
    this.firstOperatorKey = firstOperatorKey;
    entries.forEach(entry -> this.entries.put(entry.principal(), entry));
    this.encoding = encoding;
  }

  /** See {@link MemberVersions}. Concurrent commands can sign different lists of one version. */
  public long getVersion() {
    return version;
  }

  public List<MemberEntry> getEntries() {
    return List.copyOf(entries.values());
  }

  /**
   * Returns the lowest key step for a new key of a firm or lane. Such a key derives from the
   * current keys of the operator and the replicas, also after a later change of those.
   */
  public long createKeyStep(long timeMicros) {
    long keyVersion =
        Stream.concat(
                Stream.of(Principal.OPERATOR),
                IntStream.range(0, Limits.REPLICA_COUNT).mapToObj(Principal::ofReplica))
            .flatMap(issuer -> getEntry(issuer).keys().stream())
            .mapToLong(MemberEntry.Key::version)
            .max()
            .orElse(0);
    return MemberVersions.createKeyStep(keyVersion, timeMicros);
  }

  /** A monitor has the entry of its sequencer. */
  public MemberEntry getEntry(Principal principal) {
    Principal holder =
        principal.role() == Principal.Role.MONITOR
            ? Principal.ofSequencer(principal.index())
            : principal;
    MemberEntry entry = entries.get(holder);
    return entry == null ? MemberEntry.createUnchanged(holder) : entry;
  }

  /** Resolves the gateways' hosts. */
  MemberState createState() {
    Map<Integer, List<InetSocketAddress>> ingressAddresses = new HashMap<>();
    for (MemberEntry entry : entries.values()) {
      if (entry.principal().role() == Principal.Role.GATEWAY
          && (entry.isRemoved() || !entry.addresses().isEmpty())) {
        ingressAddresses.put(
            entry.principal().index(),
            entry.isRemoved() ? List.of() : entry.addresses().getLast().resolvePorts());
      }
    }
    return new MemberState(
        version,
        IntStream.range(0, Limits.REPLICA_COUNT)
            .mapToObj(index -> getEntry(Principal.ofReplica(index)).serverId())
            .toList(),
        ingressAddresses);
  }

  byte[] getEncoding() {
    return encoding;
  }

  /** Returns the operator's verification keys from the first, each of which has signed the next. */
  List<byte[]> listOperatorKeys() {
    return Stream.concat(
            Stream.of(firstOperatorKey),
            getEntry(Principal.OPERATOR).keys().stream().map(MemberEntry.Key::verificationKey))
        .toList();
  }

  /** Returns whether this list's signer is that of {@code other}, or one of its successors. */
  boolean continuesOperatorKeys(MemberList other) {
    List<byte[]> ownKeys = listOperatorKeys();
    List<byte[]> otherKeys = other.listOperatorKeys();
    return ownKeys.size() >= otherKeys.size()
        && IntStream.range(0, otherKeys.size())
            .allMatch(index -> Arrays.equals(ownKeys.get(index), otherKeys.get(index)));
  }

  /**
   * Returns whether a holder of {@code other} may adopt this list. It must have a higher version,
   * and take back no change and no rotation of the operator's key.
   */
  boolean supersedes(MemberList other) {
    if (version == 0 || other.version == 0) {
      return version > other.version;
    }
    return version > other.version && continuesOperatorKeys(other) && includesChanges(other);
  }

  boolean isSameOrLater(MemberList other) {
    return equals(other) || supersedes(other);
  }

  boolean includesChanges(MemberList other) {
    return other.entries.values().stream()
        .allMatch(entry -> getEntry(entry.principal()).isSameOrLater(entry));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MemberList list && Arrays.equals(encoding, list.encoding);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoding);
  }
}
