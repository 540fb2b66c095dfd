package dev.novara.sequencer.lanefile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.runtime.AddressRange;
import dev.novara.protocol.runtime.DetachableMapping;
import dev.novara.sequencer.publish.RingDamage;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MappedLaneTest {
  private static final int FILE_BYTES = 8192;
  private static final int RESPONSE_OFFSET = 4096 + LaneLayout.RESPONSE_OFFSET;
  private static final int BOUND_NANOS = 1_000_000_000;

  @TempDir private Path directory;

  @Test
  void roundThatOverlapsADetachmentWritesItsResponseToTheFile() throws Exception {
    try (Arena arena = Arena.ofShared();
        DetachableMapping requests = mapFile("requests");
        DetachableMapping events = mapFile("events")) {
      EventFiles files = EventFiles.allocate(arena, new EventSettings(1, 1, 64, 8));
      var damage = new RingDamage(files.getFinalityRecord(0));
      var lane = new MappedLane(0, requests, events, damage, BOUND_NANOS);
      lane.attachFiles();
      long tailAddress = requests.getAddress();
      SharedMemory.DIRECT.putLong(tailAddress, 1);

      Thread monitor = Thread.ofPlatform().start(lane::detachFiles);
      while (monitor.isAlive() && SharedMemory.DIRECT.getLongAcquire(tailAddress) != 0) {
        Thread.onSpinWait();
      }
      SharedMemory.DIRECT.putLong(requests.getAddress() + RESPONSE_OFFSET, 7);
      monitor.join();

      assertThat(Files.readAllBytes(directory.resolve("requests"))[RESPONSE_OFFSET])
          .isEqualTo((byte) 7);
      assertThat(SharedMemory.DIRECT.getLong(requests.getAddress() + RESPONSE_OFFSET)).isZero();
    }
  }

  private DetachableMapping mapFile(String name) throws IOException {
    return new DetachableMapping(
        Files.write(directory.resolve(name), new byte[FILE_BYTES]),
        new AddressRange(1, FILE_BYTES).getPartAddress(0),
        FILE_BYTES);
  }
}
