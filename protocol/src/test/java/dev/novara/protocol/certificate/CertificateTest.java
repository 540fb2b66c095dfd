package dev.novara.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.block.BlockHash;
import dev.novara.protocol.certificate.Certificate.Vote;
import dev.novara.protocol.net.KeyDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The fixture was written from the field tables and signed with OpenSSL, by replicas 0, 2 and 4.
 */
class CertificateTest {
  private static KeyDirectory keys;
  private static byte[] bytes;
  private static Certificate certificate;

  @BeforeAll
  static void readFixture() throws Exception {
    keys =
        KeyDirectory.open(
            Path.of(System.getProperty("novara.home"), "protocol/src/test/resources/keys-v1"));
    bytes =
        Files.readAllBytes(
            Path.of(CertificateTest.class.getResource("/certificate-v1.bin").toURI()));
    certificate = Certificate.decode(bytes);
  }

  @Test
  void verifiesVersion1WithPublicKeysAlone() {
    certificate.verify(keys);
    assertThat(certificate.statement())
        .isEqualTo(
            new StepStatement(
                0x0102030405060708L,
                3,
                17,
                new BlockHash(1, 2, 3, 4),
                1001,
                299,
                8,
                2,
                42,
                41,
                10_050,
                7));
    assertThat(certificate.encode()).isEqualTo(bytes);
  }

  @Test
  void everyAlteredByteFails() {
    for (int index = 0; index < bytes.length; index++) {
      byte[] altered = bytes.clone();
      altered[index] ^= (byte) (1 << (index % 8));
      assertThatThrownBy(() -> Certificate.decode(altered).verify(keys))
          .isInstanceOf(NovaraException.class);
    }
  }

  @Test
  void signaturesCoverTheTimeAndTheSubject(@TempDir Path directory) {
    KeyDirectory newKeys = KeyDirectory.create(directory, 1, 1);
    var fill =
        new StepStatement(
            newKeys.getClusterId(),
            3,
            17,
            BlockHash.ZERO,
            9,
            5,
            0,
            1,
            42,
            0,
            100,
            7,
            1L << 50,
            true);
    byte[] encoded =
        new Certificate(
                fill,
                IntStream.range(0, 3)
                    .mapToObj(index -> VoteSigner.load(newKeys, index).signStatement(fill))
                    .toList())
            .encode();
    Certificate.decode(encoded).verify(newKeys);
    assertThat(Certificate.decode(encoded).statement()).isEqualTo(fill);
    for (int bit = 0; bit < StepStatement.MAX_BYTES * Byte.SIZE; bit++) {
      byte[] altered = encoded.clone();
      altered[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThatThrownBy(() -> Certificate.decode(altered).verify(newKeys))
          .isInstanceOf(NovaraException.class);
    }
  }

  @Test
  void twoVotesFail() {
    assertInvalid(certificate.votes().subList(0, 2), "has 2 votes, but needs 3");
  }

  @Test
  void duplicateSignerFails() {
    List<Vote> votes = certificate.votes();
    assertInvalid(List.of(votes.get(0), votes.get(1), votes.get(0)), "two votes of replica0");
    assertInvalid(
        List.of(votes.get(0), votes.get(1), new Vote(1, votes.get(0).signature())),
        "signature of replica1");
  }

  @Test
  void forgedVoteFails() {
    Vote forged =
        new VoteSigner(keys.getClusterId(), 4, new byte[32]).signStatement(certificate.statement());
    assertInvalid(
        List.of(certificate.votes().get(0), certificate.votes().get(1), forged),
        "signature of replica4");
  }

  @Test
  void anotherClustersKeysFail(@TempDir Path directory) {
    assertThatThrownBy(() -> certificate.verify(KeyDirectory.create(directory, 1, 1)))
        .hasMessageContaining("is for cluster 0102030405060708");
  }

  @Test
  void truncatedAndNewerFilesAreRefused() {
    assertThatThrownBy(() -> Certificate.decode(Arrays.copyOf(bytes, bytes.length - 1)))
        .isInstanceOf(MalformedDataException.class);
    byte[] newer = bytes.clone();
    newer[8] = 3;
    assertThatThrownBy(() -> Certificate.decode(newer))
        .hasMessageContainingAll("version 3", "version 2");
  }

  private static void assertInvalid(List<Vote> votes, String reason) {
    assertThatThrownBy(() -> new Certificate(certificate.statement(), votes).verify(keys))
        .isInstanceOf(InvalidCertificateException.class)
        .hasMessageContaining(reason);
  }
}
