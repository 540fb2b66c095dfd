package dev.novara.sequencer.round;

import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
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
      long priceQuantity) {
    LaneSettings settings = control.getSettings();
    long sequence = tailWords[lane] & LaneLayout.TAG_MASK;
    long slot =
        laneAddresses[lane]
            + LaneLayout.getRingOffset(settings, 0)
            + LaneLayout.getSlotOffset(settings, sequence);
    LaneLayout.writeRequest(
        SharedMemory.DIRECT,
        slot,
        LaneLayout.packHeader(header, 0, sequence),
        nowNanos,
        clientOrderId,
        targetOrderId,
        priceQuantity);
    tailWords[lane] =
        TailWord.advance(
            tailWords[lane], 1, nowNanos, TailWord.getStampShift(settings.boundNanos()));
    long tailAddress = laneAddresses[lane] + LaneLayout.getTailOffset(lane);
    long flagsAddress = tailAddress + LaneLayout.CANCEL_FLAGS_OFFSET;
    SharedMemory.DIRECT.putLong(
        flagsAddress,
        LaneLayout.replaceCancelFlag(
            SharedMemory.DIRECT.getLong(flagsAddress), sequence, StepBatch.unpackType(header)));
    SharedMemory.DIRECT.putLongRelease(tailAddress, tailWords[lane]);
    return slot;
  }

  /** Returns whether the slot's response says that its order rests. */
  static boolean isResting(long slot) {
    long response = SharedMemory.DIRECT.getLong(slot + LaneLayout.RESPONSE_OFFSET);
    return LaneLayout.getResponseCode(response) == ResultCode.RESTING;
  }

  @Override
  public void close() {
    arena.close();
  }
}
