package dev.novara.client.events;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventRing;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.EventWords;
import dev.novara.protocol.lane.SharedMemory;
import java.lang.foreign.Arena;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class RingEventSourceTest {
  private static final long HEADER = EventWords.packHeader(1, 0, EventWords.MAKER_FILL, 0);

  /** Lets the writer append a burst before each load of the reader in turn. */
  @Test
  void returnsTheRequestedEventOrNothingWhereverTheWriterInterleaves() {
    Set<Boolean> outcomes = new HashSet<>();
    for (int loadIndex = 0; loadIndex < 24; loadIndex++) {
      for (int burstSize = 0; burstSize < 40; burstSize++) {
        outcomes.add(readWithInterleavedBurst(loadIndex, burstSize));
      }
    }
    assertThat(outcomes).containsExactlyInAnyOrder(true, false);
  }

  private static boolean readWithInterleavedBurst(int loadIndex, int burstSize) {
    try (Arena arena = Arena.ofConfined()) {
      EventFiles files = EventFiles.allocate(arena, new EventSettings(1, 1, 16, 8));
      EventRing ring = files.getRing(0, 0);
      appendEntries(ring, 10);
      var memory =
          new SharedMemory() {
            private int loadCount;

            @Override
            public long getLongAcquire(long address) {
              if (loadCount++ == loadIndex) {
                appendEntries(ring, burstSize);
              }
              return super.getLongAcquire(address);
            }
          };
      var source = new RingEventSource(files.withMemory(memory), 0);
      long[] words = new long[EventWords.WORD_COUNT];
      boolean hasEvent = source.attach(1, 5, 0) && source.peekEvent(words);
      if (hasEvent) {
        assertThat(words).containsExactly(HEADER, 5, 5, 5);
      } else {
        assertThat(source.getDrainedStep(9)).isZero();
      }
      return hasEvent;
    }
  }

  private static void appendEntries(EventRing ring, int count) {
    for (long index = ring.getTail(), end = index + count; index < end; index++) {
      ring.putEntry(index, HEADER, index, index, index);
      ring.publishTail(index + 1);
    }
  }
}
