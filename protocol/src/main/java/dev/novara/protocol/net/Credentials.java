package dev.novara.protocol.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.novara.protocol.net.Principal.Role;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** One principal's identity and its pair key with each peer. Thread-safe. */
public final class Credentials {
  private final Principal self;
  private final byte[] clusterId;
  private final long keyStep;
  private final Map<Principal, byte[]> pairKeys;
  private final SecureRandom random = new SecureRandom();

  Credentials(Principal self, byte[] clusterId, long keyStep, Map<Principal, byte[]> pairKeys) {
    this.self = self;
    this.clusterId = clusterId;
    this.keyStep = keyStep;
    this.pairKeys = Map.copyOf(pairKeys);
    // Seeds the generator and loads the algorithms now, outside the first handshake.
    byte[] scratchKey = createMac(clusterId).doFinal(generateNonce());
    new FrameCipher(scratchKey, scratchKey).computeNextTag(scratchKey);
  }

  public Principal getSelf() {
    return self;
  }

  /** Returns the credentials of the monitor that shares this sequencer's key. */
  public Credentials toMonitor() {
    return new Credentials(new Principal(Role.MONITOR, self.index()), clusterId, keyStep, pairKeys);
  }

  byte[] getClusterId() {
    return clusterId;
  }

  /** Returns the number that orders its holder's keys, which is 0 for a first key. */
  public long getKeyStep() {
    return keyStep;
  }

  /**
   * Returns the pair key with {@code peer}, or null if there is none. A replica derives the key
   * that the operator issued to a participant, so it needs no file that lists such keys.
   */
  byte @Nullable [] getPairKey(Principal peer, long peerKeyStep) {
    if (peerKeyStep == 0 && peer.role() != Role.FIRM) {
      return pairKeys.get(peer.role() == Role.MONITOR ? Principal.ofSequencer(peer.index()) : peer);
    }
    return self.role() == Role.REPLICA && peer.role().isParticipant()
        ? deriveIssuedKey(Principal.OPERATOR, peer, peerKeyStep)
        : null;
  }

  /** The operator and a replica each pass the other as {@code peer}, and get the same key. */
  byte @Nullable [] deriveIssuedKey(Principal peer, Principal holder, long holderKeyStep) {
    byte[] pairKey = pairKeys.get(peer);
    String label = "issued key of " + holder.getName() + " at step " + holderKeyStep;
    return pairKey == null ? null : createMac(pairKey).doFinal(label.getBytes(US_ASCII));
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
