package dev.novara.protocol.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.novara.protocol.net.Principal.Role;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** A principal's keys with its peers, and their addresses, under one member list. Immutable. */
final class PeerKeys {
  private record Endpoint(Principal server, String host, int port) {
    /** An IPv6 address has several notations. A host name is not resolved. */
    Endpoint {
      try {
        host = InetAddress.ofLiteral(host).getHostAddress();
      } catch (IllegalArgumentException _) {
        // The host is a name.
      }
    }
  }

  private final MemberList members;
  private final MemberState state;
  private final Map<Principal, byte[]> pairKeys;
  private final Map<Principal, NavigableMap<Long, byte[]>> issuingSecrets;
  private final Map<Endpoint, InetSocketAddress> newAddresses = new HashMap<>();

  /**
   * Resolves the current address of each server that has moved.
   *
   * @param pairKeys is empty while the principal lacks its current key
   * @param issuingSecrets for a replica or the operator: those that it shares with the other, by
   *     the first key step that each covers
   */
  PeerKeys(
      MemberList members,
      Map<Principal, byte[]> pairKeys,
      Map<Principal, NavigableMap<Long, byte[]>> issuingSecrets) {
    this.members = members;
    this.pairKeys = Map.copyOf(pairKeys);
    this.issuingSecrets = Map.copyOf(issuingSecrets);
    state = members.createState();
    for (MemberEntry entry : members.getEntries()) {
      entry
          .addresses()
          .forEach(address -> addMove(entry.principal(), address, entry.addresses().getLast()));
    }
  }

  private void addMove(Principal server, MemberEntry.Address former, MemberEntry.Address current) {
    for (int index = 0; index < Math.min(former.ports().size(), current.ports().size()); index++) {
      newAddresses.put(
          new Endpoint(server, former.host(), former.ports().get(index)),
          new InetSocketAddress(current.host(), current.ports().get(index)));
    }
  }

  MemberList getMembers() {
    return members;
  }

  MemberState getState() {
    return state;
  }

  boolean hasOwnKey() {
    return !pairKeys.isEmpty();
  }

  PeerKeys withMembers(MemberList newMembers) {
    return new PeerKeys(newMembers, pairKeys, issuingSecrets);
  }

  /** Returns the current address if {@code address} is a former one, and else {@code address}. */
  InetSocketAddress findCurrentAddress(Principal server, InetSocketAddress address) {
    return newAddresses.isEmpty()
        ? address
        : newAddresses.getOrDefault(
            new Endpoint(server, address.getHostString(), address.getPort()), address);
  }

  /** Returns whether the key of {@code principal} is another one than in {@code other}. */
  boolean hasChanged(Principal principal, PeerKeys other) {
    return members.getEntry(principal).version() != other.members.getEntry(principal).version();
  }

  /**
   * Returns the pair key of {@code self} with {@code peer}, or null if there is none. A replica
   * derives the key that the operator issued to a participant, so it needs no file that lists such
   * keys.
   */
  byte @Nullable [] getPairKey(Principal self, Principal peer, long peerKeyStep) {
    if (peerKeyStep == 0 && peer.role() != Role.FIRM) {
      return pairKeys.get(peer.role() == Role.MONITOR ? Principal.ofSequencer(peer.index()) : peer);
    }
    return self.role() == Role.REPLICA && peer.role().isParticipant()
        ? deriveIssuedKey(Principal.OPERATOR, peer, peerKeyStep)
        : null;
  }

  /** The operator and a replica each pass the other as {@code peer}, and get the same key. */
  byte @Nullable [] deriveIssuedKey(Principal peer, Principal holder, long holderKeyStep) {
    NavigableMap<Long, byte[]> secrets = issuingSecrets.get(peer);
    Map.Entry<Long, byte[]> secret = secrets == null ? null : secrets.floorEntry(holderKeyStep);
    String label = "issued key of " + holder.getName() + " at step " + holderKeyStep;
    return secret == null
        ? null
        : Credentials.createMac(secret.getValue()).doFinal(label.getBytes(US_ASCII));
  }
}
