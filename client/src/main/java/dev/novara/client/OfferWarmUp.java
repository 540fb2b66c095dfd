package dev.novara.client;

import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.FinalityRecord;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.concurrent.SystemNanoClock;

/**
 * Offers requests to a lane in private memory until the JVM compiles that code. Interpreted, an
 * offer takes longer from its timestamp to its publication than the venue waits.
 */
final class OfferWarmUp {
  /** Enough for the first compiler tier, and too few for one that speculates on this profile. */
  private static final int REQUEST_COUNT = 2048;

  private static final int BOUND_NANOS = 1_000_000_000;
  private static final int ALIGNMENT_BYTES = 128;
  private static final AtomicBoolean HAS_RUN = new AtomicBoolean();

  private OfferWarmUp() {}

  static void runOnce() {
    if (HAS_RUN.getAndSet(true)) {
      return;
    }
    var settings =
        new LaneSettings(new VenueSettings(1, 1, 1), 1, BOUND_NANOS, BOUND_NANOS, REQUEST_COUNT);
    var options = new LaneClientOptions().setOpenCapacity(REQUEST_COUNT);
    try (Arena arena = Arena.ofConfined();
        var client =
            new LaneClient(
                allocateMemory(arena, settings, options),
                SystemNanoClock.INSTANCE,
                _ -> {},
                options)) {
      var request = new OrderRequest();
      for (int id = 1; id <= REQUEST_COUNT; id++) {
        client.offer(request.setOrder(0, id, RequestType.LIMIT, Side.BUY, 1, 1));
      }
    }
  }

  private static LaneMemory allocateMemory(
      Arena arena, LaneSettings settings, LaneClientOptions options) {
    long nowNanos = System.nanoTime();
    long controlAddress = arena.allocate(ControlBlock.SIZE_BYTES, ALIGNMENT_BYTES).address();
    ControlBlock control =
        ControlBlock.initialize(SharedMemory.DIRECT, controlAddress, settings, 0, 0, nowNanos);
    EventFiles files = EventFiles.allocate(arena, new EventSettings(1, 1, 8, 8));
    FinalityRecord record = files.getFinalityRecord(0);
    record.appendEpoch(0, 1, 1);
    record.publishHeartbeat(nowNanos, true);
    long laneAddress = arena.allocate(LaneLayout.getSizeBytes(settings), ALIGNMENT_BYTES).address();
    MemorySegment state =
        arena.allocate(LaneMemory.getStateBytes(settings, options), ALIGNMENT_BYTES);
    return new LaneMemory(control, files, 0, laneAddress, state.address(), state.byteSize());
  }
}
