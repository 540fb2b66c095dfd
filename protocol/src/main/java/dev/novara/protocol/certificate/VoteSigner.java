package dev.novara.protocol.certificate;

import dev.novara.protocol.net.KeyDirectory;
import java.util.function.Supplier;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Signs statements with one replica's Ed25519 key. */
public final class VoteSigner {
  private final long clusterId;
  private final int replicaIndex;
  private final Supplier<byte[]> privateKeySource;

  /** {@code privateKey} is the 32-byte seed of RFC 8032. */
  public VoteSigner(long clusterId, int replicaIndex, byte[] privateKey) {
    this(clusterId, replicaIndex, privateKey.clone()::clone);
  }

  /** Signs each statement with the key that {@code privateKeySource} then supplies. */
  public VoteSigner(long clusterId, int replicaIndex, Supplier<byte[]> privateKeySource) {
    this.clusterId = clusterId;
    this.replicaIndex = replicaIndex;
    this.privateKeySource = privateKeySource;
  }

  public static VoteSigner load(KeyDirectory keys, int replicaIndex) {
    return new VoteSigner(keys.getClusterId(), replicaIndex, keys.loadSigningKey(replicaIndex));
  }

  public long getClusterId() {
    return clusterId;
  }

  public Certificate.Vote signStatement(StepStatement statement) {
    byte[] message = statement.encode();
    byte[] signature = new byte[Certificate.SIGNATURE_BYTES];
    Ed25519.sign(privateKeySource.get(), 0, message, 0, message.length, signature, 0);
    return new Certificate.Vote(replicaIndex, signature);
  }
}
