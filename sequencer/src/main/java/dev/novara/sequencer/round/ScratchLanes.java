package dev.novara.sequencer.round;

import dev.novara.protocol.ResultDetail;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.lane.TailWord;
import java.lang.foreign.Arena;

/** A control block and lanes in private memory, so that a warm-up leaves no trace. */
final class ScratchLanes implements AutoCloseable {
  private static final int PAGE_BYTES = 4096;

  private final Arena arena = Arena.ofShared();
  private final ControlBlock control;
  private final long[] laneAddresses;
  private final long[] tailWords;

  ScratchLanes(LaneSettings settings, long nowNanos) {
    long address = arena.allocate(ControlBlock.SIZE_BYTES, PAGE_BYTES).address();
    control = ControlBlock.initialize(SharedMemory.DIRECT, address, settings, 0, 0, nowNanos);
    laneAddresses = LaneLayout.allocateLanes(arena, settings);
    tailWords = new long[laneAddresses.length];
  }

  ControlBlock getControl() {
    return control;
  }

  long[] getLaneAddresses() {
    return laneAddresses;
  }

  /** Enqueues a request for seat 0, and returns its slot. */
  long enqueue(
      int lane,
      long nowNanos,
      long header,
      long clientOrderId,
      long targetOrderId,
      long priceQuantity,
      int handle) {
    LaneSettings settings = control.getSettings();
    long sequence = tailWords[lane] & LaneLayout.TAG_MASK;
    long slot =
        laneAddresses[lane]
            + LaneLayout.getRingOffset(settings, 0)
            + (sequence & (settings.ringCapacity() - 1)) * LaneLayout.SLOT_BYTES;
    LaneLayout.writeRequest(
        SharedMemory.DIRECT,
        slot,
        LaneLayout.packHeader(header, 0, sequence),
        nowNanos,
        clientOrderId,
        targetOrderId,
        priceQuantity,
        handle);
    tailWords[lane] =
        TailWord.advance(
            tailWords[lane], header, nowNanos, TailWord.getStampShift(settings.boundNanos()));
    SharedMemory.DIRECT.putLongRelease(
        laneAddresses[lane] + LaneLayout.getTailOffset(lane), tailWords[lane]);
    return slot;
  }

  /** Returns the handle in the slot's response, or 0. */
  static int readHandle(long slot) {
    int code =
        LaneLayout.getResponseCode(SharedMemory.DIRECT.getLong(slot + LaneLayout.RESPONSE_OFFSET));
    return code == 0
        ? 0
        : ResultDetail.getHandle(
            code, SharedMemory.DIRECT.getLong(slot + LaneLayout.DETAIL_OFFSET));
  }

  @Override
  public void close() {
    arena.close();
  }
}
