package dev.novara.protocol.certificate;

import dev.novara.protocol.Limits;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.net.KeyDirectory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * A statement and the replicas' votes for it. The encoding is the statement, then per vote a
 * replica index (u8) and an Ed25519 signature of the statement's encoding.
 */
public record Certificate(StepStatement statement, List<Vote> votes) {
  static final int SIGNATURE_BYTES = 64;
  private static final int VOTE_BYTES = 1 + SIGNATURE_BYTES;
  public static final int MAX_BYTES = StepStatement.MAX_BYTES + Limits.REPLICA_COUNT * VOTE_BYTES;

  /** One replica's signature. */
  @SuppressWarnings("ArrayRecordComponent") // Votes are never compared.
  public record Vote(int replicaIndex, byte[] signature) {
    public Vote {
      if (replicaIndex < 0 || replicaIndex >= Limits.REPLICA_COUNT) {
        throw new MalformedDataException("vote has the invalid replica index " + replicaIndex);
      }
      if (signature.length != SIGNATURE_BYTES) {
        throw new MalformedDataException("vote has a signature of " + signature.length + " bytes");
      }
    }
  }

  public Certificate {
    votes = List.copyOf(votes);
  }

  /** Decodes untrusted input without verifying it. */
  public static Certificate decode(byte[] bytes) {
    return FeedMessages.decodeFully(
        "certificate",
        bytes,
        buffer -> new Certificate(StepStatement.decode(buffer), getVotes(buffer)));
  }

  public byte[] encode() {
    byte[] message = statement.encode();
    byte[] bytes = new byte[message.length + votes.size() * VOTE_BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(bytes).put(message);
    votes.forEach(vote -> buffer.put((byte) vote.replicaIndex).put(vote.signature));
    return bytes;
  }

  /**
   * Checks that a quorum of distinct replicas signed the statement. It reads only public keys.
   *
   * @throws InvalidCertificateException with the reason
   */
  public void verify(KeyDirectory keys) {
    verifySignatures(keys);
    if (votes.size() < Limits.QUORUM_SIZE) {
      throw new InvalidCertificateException(
          "it has " + votes.size() + " votes, but needs " + Limits.QUORUM_SIZE);
    }
  }

  /** Checks all that {@link #verify} does, except the count of votes. */
  public void verifySignatures(KeyDirectory keys) {
    if (statement.clusterId() != keys.getClusterId()) {
      throw new InvalidCertificateException(
          "it is for cluster %016x, but the keys are for cluster %016x"
              .formatted(statement.clusterId(), keys.getClusterId()));
    }
    byte[] message = statement.encode();
    var signers = new BitSet();
    for (Vote vote : votes) {
      if (signers.get(vote.replicaIndex)) {
        throw new InvalidCertificateException("it has two votes of replica" + vote.replicaIndex);
      }
      signers.set(vote.replicaIndex);
      Predicate<byte[]> isSigner =
          key -> Ed25519.verify(vote.signature, 0, key, 0, message, 0, message.length);
      if (!isSigner.test(keys.getVerificationKey(vote.replicaIndex))
          && keys.listLaterVerificationKeys(vote.replicaIndex).stream().noneMatch(isSigner)) {
        throw new InvalidCertificateException(
            "the signature of replica" + vote.replicaIndex + " does not match its content");
      }
    }
  }

  private static List<Vote> getVotes(ByteBuffer buffer) {
    List<Vote> votes = new ArrayList<>();
    while (buffer.hasRemaining() && votes.size() < Limits.REPLICA_COUNT) {
      int replicaIndex = Byte.toUnsignedInt(buffer.get());
      byte[] signature = new byte[SIGNATURE_BYTES];
      buffer.get(signature);
      votes.add(new Vote(replicaIndex, signature));
    }
    return votes;
  }
}
