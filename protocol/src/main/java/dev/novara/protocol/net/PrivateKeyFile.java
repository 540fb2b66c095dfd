package dev.novara.protocol.net;

import static dev.novara.protocol.net.PublicKeys.AGREEMENT;
import static dev.novara.protocol.net.PublicKeys.KEY_BYTES;
import static dev.novara.protocol.net.PublicKeys.SIGNING;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.novara.protocol.net.Principal.Role;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The key file of a server, of the operator, or of a lane's first key.
 *
 * <p>A key that the operator has issued derives from an <i>issuing secret</i> for each replica: the
 * pair key that the two had at its key step. An issued key therefore outlives their keys, and its
 * replacement depends on no retired one. For that, the operator's file keeps its retired keys, and
 * a replica's file the secrets of its predecessors.
 */
final class PrivateKeyFile {
  private final Principal holder;
  private final KeyFile file;
  private final byte[] clusterId;
  private final byte[] agreementKey;
  private final byte[] publicKey;

  PrivateKeyFile(Principal holder, KeyFile file, byte[] clusterId) {
    this(holder, file, clusterId, file.getValue(holder.getName() + AGREEMENT, KEY_BYTES));
  }

  private PrivateKeyFile(Principal holder, KeyFile file, byte[] clusterId, byte[] agreementKey) {
    this.holder = holder;
    this.file = file;
    this.clusterId = clusterId;
    this.agreementKey = agreementKey;
    publicKey = KeyAgreements.derivePublicKey(agreementKey);
  }

  /** Returns new keys, which are not written yet. */
  static PrivateKeyFile generateKeys(
      Principal holder, Path path, byte[] clusterId, SecureRandom random) {
    var file = new KeyFile(path, KeyFile.STATIC_VERSION);
    for (String suffix :
        holder.role() == Role.REPLICA
            ? new String[] {AGREEMENT, SIGNING}
            : new String[] {AGREEMENT}) {
      byte[] key = new byte[KEY_BYTES];
      random.nextBytes(key);
      file.putValue(holder.getName() + suffix, key);
    }
    return new PrivateKeyFile(holder, file, clusterId);
  }

  KeyFile getFile() {
    return file;
  }

  byte[] getPublicKey() {
    return publicKey;
  }

  /**
   * A replica's signs its votes. The operator's signs the member list, and follows from its X25519
   * key.
   */
  byte[] getSigningKey() {
    return holder.role() == Role.REPLICA
        ? file.getValue(holder.getName() + SIGNING, KEY_BYTES)
        : Credentials.createMac(agreementKey).doFinal("signing key".getBytes(US_ASCII));
  }

  boolean isCurrent(PublicKeys keys) {
    return Arrays.equals(publicKey, keys.findAgreementKey(holder));
  }

  /** Returns whether this key is the current one, or a retired one. */
  boolean isListed(PublicKeys keys) {
    return keys.listAgreementKeys(holder).values().stream()
        .anyMatch(key -> Arrays.equals(publicKey, key));
  }

  /**
   * The operator's file has its retired keys too, so it works with a list that lacks the newest.
   */
  PrivateKeyFile selectKey(MemberList members) {
    if (holder.role() != Role.OPERATOR) {
      return this;
    }
    List<MemberEntry.Key> keys = members.getEntry(holder).keys();
    long version = keys.isEmpty() ? 0 : keys.getLast().version();
    return new PrivateKeyFile(holder, file, clusterId, getOperatorKey(version));
  }

  /**
   * Derives the secret with every possible peer, so that a handshake needs no public-key operation.
   */
  PeerKeys derivePeerKeys(PublicKeys keys) {
    Map<Principal, byte[]> pairKeys = new HashMap<>();
    Map<Principal, NavigableMap<Long, byte[]>> issuingSecrets = new HashMap<>();
    for (Principal peer :
        Stream.of(Role.values())
            .filter(this::canConnect)
            .flatMap(role -> keys.listPrincipals(role).stream())
            .toList()) {
      byte[] peerKey = keys.findAgreementKey(peer);
      if (peerKey != null) {
        pairKeys.put(peer, derivePairKey(agreementKey, peerKey));
      }
      if (holder.role() == Role.OPERATOR && peer.role() == Role.REPLICA) {
        issuingSecrets.put(peer, deriveIssuingSecrets(keys, peer));
      } else if (holder.role() == Role.REPLICA && peer.role() == Role.OPERATOR) {
        issuingSecrets.put(peer, deriveIssuingSecrets(keys, holder));
      }
    }
    return new PeerKeys(keys.members(), pairKeys, issuingSecrets);
  }

  /** Adds to this new file what it needs of its predecessors, which {@code operator} knows. */
  void inheritSecrets(PrivateKeyFile operator, PublicKeys keys) {
    if (holder.role() == Role.OPERATOR) {
      keys.listAgreementKeys(holder)
          .keySet()
          .forEach(
              version ->
                  file.putValue(getRetiredKeyName(version), operator.getOperatorKey(version)));
    } else if (holder.role() == Role.REPLICA) {
      operator
          .deriveIssuingSecrets(keys, holder)
          .forEach((keyStep, secret) -> file.putValue(getSecretName(keyStep), secret));
    }
  }

  /** Versions and key steps have one order; see {@link MemberVersions}. */
  private NavigableMap<Long, byte[]> deriveIssuingSecrets(PublicKeys keys, Principal replica) {
    NavigableMap<Long, byte[]> operatorKeys = keys.listAgreementKeys(Principal.OPERATOR);
    NavigableMap<Long, byte[]> replicaKeys = keys.listAgreementKeys(replica);
    NavigableMap<Long, byte[]> secrets = new TreeMap<>();
    for (long keyStep :
        Stream.concat(operatorKeys.keySet().stream(), replicaKeys.keySet().stream())
            .distinct()
            .toList()) {
      if (holder.role() == Role.OPERATOR) {
        secrets.put(
            keyStep,
            derivePairKey(
                getOperatorKey(operatorKeys.floorKey(keyStep)),
                replicaKeys.floorEntry(keyStep).getValue()));
      } else if (keyStep >= replicaKeys.lastKey()) {
        secrets.put(
            keyStep, derivePairKey(agreementKey, operatorKeys.floorEntry(keyStep).getValue()));
      } else if (file.hasValue(getSecretName(keyStep))) {
        secrets.put(keyStep, file.getValue(getSecretName(keyStep), KEY_BYTES));
      }
    }
    return secrets;
  }

  private byte[] getOperatorKey(long version) {
    String name = getRetiredKeyName(version);
    return file.getValue(file.hasValue(name) ? name : holder.getName() + AGREEMENT, KEY_BYTES);
  }

  private String getRetiredKeyName(long version) {
    return holder.getName() + AGREEMENT + "." + version;
  }

  private String getSecretName(long keyStep) {
    return holder.getName() + ".issuing_secret." + keyStep;
  }

  /** HKDF-Extract (RFC 5869), with the cluster id as the salt. */
  private byte[] derivePairKey(byte[] privateKey, byte[] peerKey) {
    return Credentials.createMac(clusterId)
        .doFinal(KeyAgreements.deriveSecret(privateKey, peerKey));
  }

  private boolean canConnect(Role role) {
    return (!holder.role().isParticipant() && !role.isParticipant())
        || holder.role() == Role.REPLICA
        || role == Role.REPLICA;
  }
}
