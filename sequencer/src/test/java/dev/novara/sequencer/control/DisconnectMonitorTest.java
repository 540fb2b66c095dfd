package dev.novara.sequencer.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.runtime.Counters;
import dev.novara.sequencer.round.RegistrationGate;
import java.lang.foreign.Arena;
import org.junit.jupiter.api.Test;

final class DisconnectMonitorTest {
  private static final VenueSettings VENUE = new VenueSettings(1, 2, 10);

  private int readCount;

  @Test
  void scanAfterAFirmWasAddedReadsOnlyTheFirmsThatExist() {
    var memory =
        new SharedMemory() {
          @Override
          public long getLongAcquire(long address) {
            readCount++;
            return super.getLongAcquire(address);
          }
        };
    try (var arena = Arena.ofConfined();
        var book = new OrderBook(VENUE)) {
      var control = ControlStep.create(ControlKind.ADD_FIRM, 2);
      book.apply(control.getHeader(), 0, control.value(), control.getPriceQuantity());
      book.commit();
      var monitor =
          new DisconnectMonitor(
              EventFiles.allocate(arena, new EventSettings(1, 1, 64, 8)).withMemory(memory),
              new LaneSettings(VENUE, 1, 5000, 10_000_000),
              book.getControls(),
              new RegistrationGate(),
              new ControlSubmitter(book.getControls(), _ -> false),
              null,
              Counters.createInMemory());

      monitor.poll(10_000_000, 0, 1);

      assertThat(book.getControls().getFirmCount()).isEqualTo(3);
      assertThat(readCount).isBetween(3, 20);
    }
  }
}
