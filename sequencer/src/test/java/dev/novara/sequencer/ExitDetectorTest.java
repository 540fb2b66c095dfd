package dev.novara.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.platform.process.Counters;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.DecisionWord;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.sequencer.replication.ReplicationAgent;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A thread of this process represents the sequencer's replication thread. */
final class ExitDetectorTest {
  @Test
  @Timeout(60)
  void reportsTheEpochOfTheNamedSeatOnceAfterItsExit(@TempDir Path directory)
      throws InterruptedException {
    Counters.create(directory.resolve("seat1"));
    var start = new CompletableFuture<Boolean>();
    var exit = new CompletableFuture<Boolean>();
    Thread.ofPlatform()
        .name(ReplicationAgent.ROLE_NAME)
        .daemon()
        .start(
            () -> {
              start.complete(true);
              exit.join();
            });
    start.join();
    try (Arena arena = Arena.ofConfined()) {
      var settings = new LaneSettings(new VenueSettings(1, 1, 1), 2, 5000, 5000);
      long address = arena.allocate(ControlBlock.SIZE_BYTES, 64).address();
      ControlBlock control =
          ControlBlock.initialize(SharedMemory.DIRECT, address, settings, 1, 1, 0);
      var detector = new ExitDetector(control, seat -> directory.resolve("seat" + seat));
      assertThat(detector.pollExitedEpoch()).isZero();
      control.writeSeatEpoch(1, 7);
      control.writeNotification(DecisionWord.pack(0, 0, 1));
      assertThat(detector.pollExitedEpoch()).isZero();

      exit.complete(true);
      int exitedEpoch = 0;
      while (exitedEpoch == 0) {
        Thread.sleep(1);
        exitedEpoch = detector.pollExitedEpoch();
      }

      assertThat(exitedEpoch).isEqualTo(7);
      assertThat(detector.pollExitedEpoch()).isZero();
    }
  }
}
