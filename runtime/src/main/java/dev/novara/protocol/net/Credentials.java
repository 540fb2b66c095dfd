package dev.novara.protocol.net;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** One principal's identity and its pair key with each peer. Thread-safe. */
public final class Credentials {
  private final Principal self;
  private final byte[] clusterId;
  private final Map<Principal, byte[]> pairKeys = new HashMap<>();
  private final SecureRandom random = new SecureRandom();

  Credentials(Principal self, byte[] clusterId, Map<Principal, byte[]> secrets) {
    this.self = self;
    this.clusterId = clusterId;
    // HKDF-Extract (RFC 5869) with the cluster id as the salt.
    secrets.forEach((peer, secret) -> pairKeys.put(peer, createMac(clusterId).doFinal(secret)));
    // Seeds the generator now, outside the first handshake.
    generateNonce();
  }

  public Principal getSelf() {
    return self;
  }

  byte[] getClusterId() {
    return clusterId;
  }

  byte @Nullable [] getPairKey(Principal peer) {
    return pairKeys.get(peer);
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
