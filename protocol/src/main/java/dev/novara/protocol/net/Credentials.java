package dev.novara.protocol.net;

import static java.util.Objects.requireNonNull;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.Principal.Role;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.function.Consumer;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * One principal's identity and its pair key with each peer, which follow the member list.
 * Thread-safe.
 */
public final class Credentials {
  private final Principal self;
  private final byte[] clusterId;
  private final long keyStep;
  private final KeyRing keyRing;
  private final SecureRandom random = new SecureRandom();

  /** Creates credentials that never change. */
  Credentials(Principal self, byte[] clusterId, long keyStep, Map<Principal, byte[]> pairKeys) {
    this(
        self,
        clusterId,
        keyStep,
        new KeyRing(self, null, null, new PeerKeys(MemberList.EMPTY, pairKeys, Map.of())));
  }

  Credentials(Principal self, byte[] clusterId, long keyStep, KeyRing keyRing) {
    this.self = self;
    this.clusterId = clusterId;
    this.keyStep = keyStep;
    this.keyRing = keyRing;
    // Seeds the generator and loads the algorithms now, outside the first handshake.
    byte[] scratchKey = createMac(clusterId).doFinal(generateNonce());
    new FrameCipher(scratchKey, scratchKey).computeNextTag(scratchKey);
  }

  public Principal getSelf() {
    return self;
  }

  /** Returns the credentials of the monitor that shares this sequencer's key. */
  public Credentials toMonitor() {
    return new Credentials(new Principal(Role.MONITOR, self.index()), clusterId, keyStep, keyRing);
  }

  byte[] getClusterId() {
    return clusterId;
  }

  /** Returns the number that orders its holder's keys, which is 0 for a first key. */
  public long getKeyStep() {
    return keyStep;
  }

  /** Returns the newest member list that the key directory or a peer has supplied. */
  public MemberList getMembers() {
    return keyRing.getPeerKeys().getMembers();
  }

  /** Returns the highest version of the member list that a server has shown in a handshake. */
  public long getHighestServerVersion() {
    return keyRing.getHighestServerVersion();
  }

  /** Returns the current address if {@code address} is a former one, and else {@code address}. */
  public InetSocketAddress findCurrentAddress(Principal server, InetSocketAddress address) {
    return keyRing.getPeerKeys().findCurrentAddress(server, address);
  }

  /** Returns a replica's current Ed25519 private key. */
  public byte[] getSigningKey() {
    return requireNonNull(keyRing.getPrivateKey()).getSigningKey();
  }

  /**
   * {@code handler} runs on another thread, once the operator has replaced or removed this server.
   */
  public void setReplacementHandler(Consumer<NovaraException> handler) {
    keyRing.setReplacementHandler(handler);
  }

  KeyRing getKeyRing() {
    return keyRing;
  }

  /** Returns the pair key with {@code peer}, or null if there is none. */
  byte @Nullable [] getPairKey(Principal peer, long peerKeyStep) {
    return keyRing.getPeerKeys().getPairKey(self, peer, peerKeyStep);
  }

  byte[] generateNonce() {
    byte[] nonce = new byte[Handshake.NONCE_BYTES];
    random.nextBytes(nonce);
    return nonce;
  }

  static Mac createMac(byte[] key) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      return mac;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
