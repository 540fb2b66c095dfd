package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.feed.FeedRecord;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FeedRecordRingTest {
  private static final long EVENT_HEADER = 1L << 32;

  private final FeedRecordRing ring = new FeedRecordRing(64);

  @AfterEach
  void closeRing() {
    ring.close();
  }

  @Test
  void findsOnlyStepsWhoseFirstRecordIsRetained() {
    ring.restart(10);
    long start = ring.getEndPosition();
    assertThat(ring.findPosition(9, 0, 0)).isEqualTo(FeedRecordRing.NOT_FOUND);
    assertThat(ring.findPosition(10, 0, 0)).isEqualTo(start);
    appendStep(10, 40);
    appendStep(11, 40);
    assertThat(ring.findPosition(10, 0, 0)).isEqualTo(FeedRecordRing.NOT_FOUND);
    assertThat(ring.findPosition(11, 0, 0)).isEqualTo(start + 41);
    assertThat(ring.findPosition(99, 0, 0)).isEqualTo(start + 82);
  }

  @Test
  void findsARetainedRecordOfAStepWhoseStartIsOverwritten() {
    ring.restart(10);
    long start = ring.getEndPosition();
    assertThat(ring.findPosition(9, 5, 0)).isEqualTo(FeedRecordRing.NOT_FOUND);
    appendStep(10, 100);
    assertThat(ring.findPosition(10, 5, 0)).isEqualTo(FeedRecordRing.NOT_FOUND);
    assertThat(ring.findPosition(10, 90, 0)).isEqualTo(start + 90);
    assertThat(ring.findPosition(10, 101, 0)).isEqualTo(start + 101);
  }

  @Test
  void restartInvalidatesAReaderAtTheEnd() {
    ring.restart(1);
    appendStep(1, 0);
    long position = ring.getEndPosition();
    ring.restart(50);
    assertThat(ring.isIntact(position)).isFalse();
    assertThat(ring.findPosition(1, 0, 0)).isEqualTo(FeedRecordRing.NOT_FOUND);
    assertThat(ring.findPosition(49, 0, 0)).isEqualTo(FeedRecordRing.NOT_FOUND);
  }

  @Test
  void readerNeverAcceptsAnOverwrittenRecord() throws InterruptedException {
    ring.restart(1);
    long stepOffset = 1 - ring.getEndPosition();
    var isRunning = new AtomicBoolean(true);
    Thread writer =
        Thread.ofPlatform()
            .start(
                () -> {
                  for (long step = 1; isRunning.get(); step++) {
                    appendStep(step, 0);
                  }
                });
    int wrongCount = 0;
    for (int acceptedCount = 0, attempt = 0; acceptedCount < 200_000; attempt++) {
      long position = ring.getEndPosition() - 1 - attempt % 80;
      long firstWord = ring.getWord(position, FeedRecord.STEP_WORD);
      long lastWord = ring.getWord(position, FeedRecord.EPOCH_WORD);
      if (position + stepOffset >= 1 && ring.isIntact(position)) {
        acceptedCount++;
        wrongCount += firstWord == position + stepOffset && lastWord == firstWord ? 0 : 1;
      }
    }
    isRunning.set(false);
    writer.join();
    assertThat(wrongCount).isZero();
  }

  private void appendStep(long step, int eventCount) {
    for (int index = 0; index <= eventCount; index++) {
      ring.append(step, index == 0 ? 0 : EVENT_HEADER, 0, 0, 0, index, step, 0);
    }
    ring.publish(step);
  }
}
