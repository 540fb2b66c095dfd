package dev.novara.sequencer.publish;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventRing;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.EventWords;
import dev.novara.protocol.lane.SharedMemory;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class EventPublisherTest {
  private final Arena arena = Arena.ofConfined();
  private final EventFiles files = EventFiles.allocate(arena, new EventSettings(2, 1, 16, 8));

  @AfterEach
  void freeMemory() {
    arena.close();
  }

  @Test
  void givesEachPartyItsOwnEventWithoutTheCounterparty() {
    var publisher = new EventPublisher(files, 0);
    publisher.startEpoch(3, 10);
    var events = new EventBatch(3);
    events.add(EventBatch.TRADE, 10, 5, 0x51, 2, 0x21, OrderFlags.SELL, 0x64, 7);
    events.add(EventBatch.CANCEL, 10, 5, 0x51, 5, 0x50, OrderFlags.SELL, 0x65, 1);
    events.add(EventBatch.COMPLETE, 10, 5, 0x51, 0, 0, 0, 7, 2);
    publisher.publish(events);

    assertThat(formatEntries(files.getRing(0, 0)))
        .containsExactly("300000000 9 0 0", "300110002 a 21 700000064");
    assertThat(formatEntries(files.getRing(1, 0)))
        .containsExactly(
            "300000000 9 0 0",
            "300020005 a 51 700000064",
            "300130005 a 50 100000065",
            "300040005 a 51 200000007");
  }

  @Test
  void publishesTheCompletionOfACloseToNoLane() {
    var publisher = new EventPublisher(files, 0);
    publisher.startEpoch(1, 1);
    try (var book = new OrderBook(new VenueSettings(2, 2, 10))) {
      long header = StepBatch.packHeader(0, OrderType.CONTROL, 0);
      book.apply(header, 0, 0, StepBatch.packPriceQuantity(ControlKind.CLOSE.getCode(), 0));
      book.commit();
      while (!book.resume()) {}
      assertThat(book.getEvents().getCount()).isOne();
      publisher.publish(book.getEvents());
    }

    assertThat(formatEntries(files.getRing(0, 0))).containsExactly("100000000 0 0 0");
    assertThat(formatEntries(files.getRing(1, 0))).containsExactly("100000000 0 0 0");
  }

  @Test
  void continuesAfterTheEntriesOfAnEarlierProcess() {
    new EventPublisher(files, 0).startEpoch(1, 1);
    new EventPublisher(files, 0).startEpoch(2, 5);
    assertThat(formatEntries(files.getRing(1, 0)))
        .containsExactly("100000000 0 0 0", "200000000 4 0 0");
  }

  @Test
  void leavesRetainedEntriesIntactAtEveryStoreOfABatchThatLapsTheRing() {
    EventRing ring = files.getRing(0, 0);
    var checkingMemory =
        new SharedMemory() {
          @Override
          public void putLongRelease(long address, long value) {
            super.putLongRelease(address, value);
            for (long index = 0; index < ring.getTail(); index++) {
              if (ring.isRetained(index)) {
                assertThat(ring.getWord(index, EventWords.STEP)).isEqualTo(index);
              }
            }
          }
        };
    var publisher = new EventPublisher(files.withMemory(checkingMemory), 0);
    publisher.startEpoch(1, 1);
    var events = new EventBatch(50);
    for (int step = 1; step <= 50; step++) {
      events.add(EventBatch.TRADE, step, 1, step, 0, step, OrderFlags.BUY, 100, 1);
    }
    publisher.publish(events);
    assertThat(ring.getTail()).isEqualTo(51);
  }

  private static List<String> formatEntries(EventRing ring) {
    List<String> entries = new ArrayList<>();
    for (long index = 0; index < ring.getTail(); index++) {
      entries.add(
          "%x %x %x %x"
              .formatted(
                  ring.getWord(index, 0),
                  ring.getWord(index, 1),
                  ring.getWord(index, 2),
                  ring.getWord(index, 3)));
    }
    return entries;
  }
}
