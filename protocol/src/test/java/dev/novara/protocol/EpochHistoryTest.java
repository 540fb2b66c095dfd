package dev.novara.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

final class EpochHistoryTest {
  // Epoch 3 applied no step.
  private static final EpochHistory HISTORY =
      EpochHistory.EMPTY.withEpoch(1, 1, 1).withEpoch(3, 50, 10).withEpoch(4, 50, 11);

  @Test
  void findsTheEpochOfBlocks() {
    assertThat(LongStream.of(0, 9, 10, 11).mapToInt(HISTORY::getEpochOfBlock))
        .containsExactly(0, 1, 3, 4);
  }

  @Test
  void findsWhereLogsDiverge() {
    EpochHistory other = HISTORY.getPrefix(9).withEpoch(2, 70, 14);
    assertThat(HISTORY.findLastCommonBlock(20, other, 30)).isEqualTo(9);
    assertThat(other.findLastCommonBlock(30, HISTORY, 20)).isEqualTo(9);
    assertThat(HISTORY.findLastCommonBlock(20, HISTORY, 15)).isEqualTo(15);
    assertThat(HISTORY.findLastCommonBlock(20, HISTORY.getPrefix(5), 5)).isEqualTo(5);
    assertThat(HISTORY.findLastCommonBlock(20, EpochHistory.EMPTY.withEpoch(2, 1, 1), 20)).isZero();
  }

  @Test
  void decodesOnlyCompleteAndOrderedInput() {
    var buffer = new UnsafeBuffer(new byte[HISTORY.getEncodedLength()]);
    int length = HISTORY.encode(buffer, 0);
    assertThat(EpochHistory.decode(buffer, 0, length)).isEqualTo(HISTORY);
    assertThatThrownBy(() -> EpochHistory.decode(buffer, 0, length - 1))
        .isInstanceOf(MalformedDataException.class);
    buffer.putByte(4, (byte) 3);
    assertThatThrownBy(() -> EpochHistory.decode(buffer, 0, length))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void epochsThatDifferOnlyInTheirIdShareNoBlock() {
    EpochHistory original = HISTORY.withEntry(new EpochHistory.Entry(5, 60, 15, -7));
    EpochHistory restored = HISTORY.withEntry(new EpochHistory.Entry(5, 60, 15, 8));
    assertThat(original.findLastCommonBlock(20, restored, 20)).isEqualTo(14);
    var buffer = new UnsafeBuffer(new byte[original.getEncodedLength()]);
    assertThat(EpochHistory.decode(buffer, 0, original.encode(buffer, 0))).isEqualTo(original);
  }

  @Test
  void extendingAPrefixChangesNoOtherHistory() {
    EpochHistory longer = HISTORY.withEpoch(5, 60, 20).withEpoch(6, 60, 21);
    EpochHistory branch = longer.getPrefix(20).withEpoch(9, 70, 30);

    assertThat(longer.entries())
        .extracting(EpochHistory.Entry::epoch)
        .containsExactly(1, 3, 4, 5, 6);
    assertThat(branch.entries())
        .extracting(EpochHistory.Entry::epoch)
        .containsExactly(1, 3, 4, 5, 9);
    assertThat(branch.countCommonEntries(longer)).isEqualTo(4);
  }
}
