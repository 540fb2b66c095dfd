package dev.novara.protocol.net;

import dev.novara.protocol.NovaraException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.spec.NamedParameterSpec;
import java.security.spec.XECPrivateKeySpec;
import java.security.spec.XECPublicKeySpec;
import javax.crypto.KeyAgreement;

/** The JDK's X25519 on raw 32-byte keys. */
final class KeyAgreements {
  private static final BigInteger BASE_POINT = BigInteger.valueOf(9);

  private KeyAgreements() {}

  static byte[] derivePublicKey(byte[] privateKey) {
    return multiplyPoint(privateKey, BASE_POINT);
  }

  static byte[] deriveSecret(byte[] privateKey, byte[] publicKey) {
    byte[] bigEndian = new byte[publicKey.length];
    for (int index = 0; index < bigEndian.length; index++) {
      bigEndian[index] = publicKey[publicKey.length - 1 - index];
    }
    return multiplyPoint(privateKey, new BigInteger(1, bigEndian));
  }

  private static byte[] multiplyPoint(byte[] scalar, BigInteger point) {
    try {
      KeyFactory factory = KeyFactory.getInstance("X25519");
      KeyAgreement agreement = KeyAgreement.getInstance("X25519");
      agreement.init(
          factory.generatePrivate(new XECPrivateKeySpec(NamedParameterSpec.X25519, scalar)));
      agreement.doPhase(
          factory.generatePublic(new XECPublicKeySpec(NamedParameterSpec.X25519, point)), true);
      return agreement.generateSecret();
    } catch (GeneralSecurityException exception) {
      throw new NovaraException("invalid X25519 key: " + exception, exception);
    }
  }
}
