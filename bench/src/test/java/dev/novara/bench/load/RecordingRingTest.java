package dev.novara.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordingRingTest {
  @TempDir Path directory;

  @Test
  void aNewWriterContinuesAfterTheLastCommittedRecord() {
    Path path = directory.resolve("ring");
    RecordingRing.create(path, 10);
    try (RecordingRing killedWriter = RecordingRing.openForWriting(path)) {
      appendWord(killedWriter, 1);
      killedWriter.putWord(2);
    }
    try (RecordingRing writer = RecordingRing.openForWriting(path);
        RecordingRing reader = RecordingRing.openForReading(path)) {
      appendWord(writer, 3);

      assertThat(reader.readTail()).isEqualTo(2);
      assertThat(new long[] {reader.takeWord(), reader.takeWord()}).containsExactly(1, 3);
    }
  }

  @Test
  void aFullRingMakesTheWriterWaitAndLosesNothing() {
    Path path = directory.resolve("ring");
    RecordingRing.create(path, 101);
    try (RecordingRing writer = RecordingRing.openForWriting(path);
        RecordingRing reader = RecordingRing.openForReading(path)) {
      var writes =
          CompletableFuture.runAsync(
              () -> {
                for (long word = 0; word < 2000; word++) {
                  appendWord(writer, word);
                }
              });
      while (reader.getWriterWaitNanos() == 0) {
        Thread.onSpinWait();
      }
      assertThat(reader.getUsedFraction()).isEqualTo(1);
      for (long expected = 0; expected < 2000; expected++) {
        while (reader.readTail() == expected) {
          Thread.onSpinWait();
        }
        assertThat(reader.takeWord()).isEqualTo(expected);
        reader.commitReads();
      }
      writes.join();
    }
  }

  private static void appendWord(RecordingRing ring, long word) {
    ring.reserveWords(1);
    ring.putWord(word);
    ring.commitWrites();
  }
}
