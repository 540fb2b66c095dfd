package dev.novara.protocol.net;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the operator has changed about one server, or about the operator's own key, since the
 * cluster was formatted.
 *
 * @param serverId the version that last replaced or removed the server, or 0
 * @param version the version of the list that last changed this entry
 * @param keys the keys that followed the one in {@code public.keys}, from the oldest
 * @param addresses the server's addresses from the oldest, or none if it has never moved
 */
public record MemberEntry(
    Principal principal,
    long serverId,
    long version,
    boolean isRemoved,
    List<Key> keys,
    List<Address> addresses) {
  /** Orders the entries of one principal, so that all processes resolve a conflict alike. */
  private static final Comparator<MemberEntry> AGE_ORDER =
      Comparator.comparingLong(MemberEntry::serverId).thenComparingLong(MemberEntry::version);

  /**
   * The public keys of one key file.
   *
   * @param version the lowest key step that they cover, in the round of the list that introduced
   *     them
   * @param endorsement for the operator, the previous key's signature of {@code verificationKey}
   */
  @SuppressWarnings("ArrayRecordComponent") // Keys are compared by their parts.
  public record Key(
      long version, byte[] agreementKey, byte[] verificationKey, byte[] endorsement) {}

  /** A replica's ports are its port and feed port, and a gateway's are its ingress ports. */
  public record Address(String host, List<Integer> ports) {
    public Address {
      ports = List.copyOf(ports);
    }

    List<InetSocketAddress> resolvePorts() {
      return ports.stream().map(port -> new InetSocketAddress(host, port)).toList();
    }
  }

  public MemberEntry {
    keys = List.copyOf(keys);
    addresses = List.copyOf(addresses);
  }

  static MemberEntry createUnchanged(Principal principal) {
    return new MemberEntry(principal, 0, 0, false, List.of(), List.of());
  }

  /** Returns whether the last change was a replacement, an addition or a removal. */
  public boolean isLastChangeOfServer() {
    return serverId == version;
  }

  /** Returns whether both entries have the same current key, or both have none. */
  boolean hasSameKey(MemberEntry other) {
    return isRemoved == other.isRemoved
        && (isRemoved || Arrays.equals(getLastAgreementKey(), other.getLastAgreementKey()));
  }

  private byte[] getLastAgreementKey() {
    return keys.isEmpty() ? new byte[0] : keys.getLast().agreementKey;
  }

  boolean isSameOrLater(MemberEntry other) {
    int order = AGE_ORDER.compare(this, other);
    return order > 0 || (order == 0 && hasSameKey(other));
  }

  /** Of two different changes with one version, this one stays, and gets {@code listVersion}. */
  MemberEntry mergeWith(MemberEntry other, long listVersion) {
    if (isSameOrLater(other)) {
      return this;
    }
    if (other.isSameOrLater(this)) {
      return other;
    }
    long newId = isLastChangeOfServer() ? listVersion : serverId;
    return new MemberEntry(principal, newId, listVersion, isRemoved, keys, addresses);
  }

  /** {@code newAddresses} become the newest addresses. */
  MemberEntry withKey(long newVersion, Key key, boolean isNewServer, List<Address> newAddresses) {
    List<Address> allAddresses = new ArrayList<>(addresses);
    for (Address address : newAddresses) {
      allAddresses.remove(address);
      allAddresses.add(address);
    }
    return new MemberEntry(
        principal,
        isNewServer ? newVersion : serverId,
        newVersion,
        false,
        Stream.concat(keys.stream(), Stream.of(key)).toList(),
        allAddresses);
  }

  MemberEntry withRemoval(long newVersion) {
    return new MemberEntry(principal, newVersion, newVersion, true, keys, addresses);
  }
}
