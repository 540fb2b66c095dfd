package dev.novara.gateway.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.gateway.link.FirmBinding;
import dev.novara.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CommitCodecTest {
  private final CommitCodec codec = new CommitCodec();
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4000, 4050, 4100, 100_000})
  void aCommitOfAnySizeSurvivesItsRecords(int minValueBytes) {
    for (int valueBytes = minValueBytes; valueBytes < minValueBytes + 50; valueBytes++) {
      Commit commit = createCommit(valueBytes);
      List<byte[]> records = codec.encodeCommit(commit);
      assertThat(records)
          .allMatch(record -> record.length <= FirmBinding.MAX_RECORD_BYTES)
          .allMatch(CommitCodec::isCommitRecord);
      assertThat(records)
          .filteredOn(CommitCodec::isFirstRecord)
          .containsExactly(records.getFirst());
      assertThat(records).filteredOn(CommitCodec::isLastRecord).containsExactly(records.getLast());
      assertThat(codec.decodeCommit(records))
          .usingRecursiveComparison()
          .withEqualsForType(Arrays::equals, byte[].class)
          .isEqualTo(commit);
    }
  }

  /** It refers to both ends of the dictionary. */
  @Test
  void readsARecordOfFormatVersion1() {
    Commit commit =
        codec.decodeCommit(
            List.of(
                HexFormat.of()
                    .parseHex(
                        "0001030000007e638000f6ff10f003cae784d25ccc0c425835311a323388c32c432b63807a990c8d381898190faf04b2b9e1f9deb896156acfffffbf41360000")));
    assertThat(commit).usingRecursiveComparison().isEqualTo(createCommit(0));
  }

  @Test
  void skipsOtherStreamsAndRefusesALaterVersion() {
    assertThat(CommitCodec.isCommitRecord(new byte[] {1, 9, 3, 0})).isFalse();
    assertThatThrownBy(() -> CommitCodec.isCommitRecord(new byte[] {0, 2, 3, 0}))
        .hasMessageContaining("format version 2");
  }

  @Test
  void aMutatedRecordIsACommitOrMalformed() {
    byte[] original = codec.encodeCommit(createCommit(10)).getFirst();
    for (int count = 0; count < 50_000; count++) {
      byte[] record = Arrays.copyOf(original, random.nextInt(4, original.length + 4));
      record[random.nextInt(3, record.length)] = (byte) random.nextInt();
      try {
        assertThat(codec.decodeCommit(List.of(record))).isNotNull();
      } catch (MalformedDataException _) {
        // No other exception may occur.
      }
    }
  }

  private Commit createCommit(int valueBytes) {
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    return new Commit(
        7,
        -8,
        9,
        10,
        Map.of(
            new Key(Table.COUNTER, "first_unconfirmed_index"), "12".getBytes(UTF_8),
            new Key(Table.COUNTER, "applied_part_count"), "1".getBytes(UTF_8),
            new Key(Table.HISTORY, "\u0001é"), "{\"index\":3}".getBytes(UTF_8),
            new Key(Table.UNSENT_MESSAGE, -5L), value));
  }
}
