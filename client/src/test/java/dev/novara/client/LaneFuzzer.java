package dev.novara.client;

import static dev.novara.client.ScriptedVenue.FIRM_COUNT;
import static dev.novara.client.ScriptedVenue.LANE_COUNT;
import static dev.novara.client.ScriptedVenue.SEAT_COUNT;
import static dev.novara.client.ScriptedVenue.SETTINGS;
import static dev.novara.client.ScriptedVenue.VENUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.ReferenceLog.Result;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.BlockDecoder;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SessionRecord;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.protocol.lane.SlotChecksum;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A Jazzer target for everything that a client can write and a sequencer reads. The input is a list
 * of actions: a kind byte, a 16-bit index and a 64-bit value. Lane 0 offers requests and then
 * changes any word of its files. Lane 1 is correct, and its callbacks must match the log. The steps
 * must give the same results after they have passed through a block.
 */
public final class LaneFuzzer {
  private static final int ACTION_BYTES = 1 + Short.BYTES + Long.BYTES;
  private static final int MAX_ACTION_COUNT = 200;
  private static final int EVENT_CAPACITY = 2048;
  private static final int MAX_DRAIN_TICKS = 2000;
  private static final int FAULTY_LANE = 0;
  private static final int CORRECT_LANE = 1;

  private final ScriptedVenue venue;
  private final RecordedClient correctClient;
  private final LaneClientOptions faultyOptions = new LaneClientOptions().setOpenCapacity(4);
  private final MemorySegment faultyState;
  private final OrderRequest request = new OrderRequest();
  private long lastOrderId;

  private LaneFuzzer(ScriptedVenue venue) {
    this.venue = venue;
    correctClient =
        new RecordedClient(venue, CORRECT_LANE, new LaneClientOptions().setOpenCapacity(1024));
    faultyState = venue.allocateState(faultyOptions);
  }

  public static List<byte[]> createSeeds() {
    var random = new SplittableRandom(1);
    return IntStream.range(0, 20)
        .mapToObj(
            index -> {
              byte[] input = new byte[(index + 1) * 10 * ACTION_BYTES];
              random.nextBytes(input);
              return input;
            })
        .toList();
  }

  /** Loads the classes, so that their instrumentation counts toward no input's timeout. */
  public static void fuzzerInitialize() {
    checkLanes(new byte[0]);
  }

  public static void fuzzerTestOneInput(byte[] input) {
    checkLanes(input);
  }

  /** Returns the results of the log. */
  static List<Result> checkLanes(byte[] input) {
    try (var venue = new ScriptedVenue(EVENT_CAPACITY)) {
      var fuzzer = new LaneFuzzer(venue);
      var actions =
          ByteBuffer.wrap(input, 0, Math.min(input.length, MAX_ACTION_COUNT * ACTION_BYTES));
      while (actions.remaining() >= ACTION_BYTES) {
        fuzzer.runAction(actions.get() & 15, actions.getChar(), actions.getLong());
      }
      fuzzer.drainCorrectLane();
      checkBlockRoundTrip(venue.log);
      return venue.log.getResults();
    }
  }

  private void runAction(int kind, int index, long value) {
    switch (kind) {
      case 0, 1, 2, 3 -> offerOnFaultyLane(createRequest(FAULTY_LANE, index, value));
      case 4, 5 -> correctClient.offer(createRequest(CORRECT_LANE, index, value));
      case 6, 7, 8, 9 -> flipRingBits(index, value);
      case 10 ->
          flipBits(
              LaneLayout.getTailOffset(FAULTY_LANE)
                  + (index % 4 == 0 ? LaneLayout.CANCEL_FLAGS_OFFSET : 0),
              value);
      case 11 -> writeEventFile(index, value);
      case 12 -> {
        if (index % 4 == 0) {
          long lastStep = Math.max(venue.getFinalStep(), venue.log.getLastStep() - (value & 7));
          venue.failOver(0, index / 4 % SEAT_COUNT, lastStep);
        }
        venue.finalizeAll();
      }
      default -> {
        venue.tick();
        correctClient.poll(Integer.MAX_VALUE);
      }
    }
  }

  /** A new client sends each request, so that none depends on the words that were changed. */
  private void offerOnFaultyLane(OrderRequest faultyRequest) {
    faultyState.fill((byte) 0);
    venue
        .openClient(
            0, FAULTY_LANE, faultyState, new CallbackChecker(venue.log, FAULTY_LANE), faultyOptions)
        .offer(faultyRequest);
  }

  private OrderRequest createRequest(int lane, int index, long value) {
    int firm = lane + LANE_COUNT * (index % (FIRM_COUNT / LANE_COUNT));
    long orderId = ++lastOrderId;
    if ((index & 0x30) == 0) {
      return request.setCancel(firm, orderId, Math.max(1, orderId - (value & 15)));
    }
    Side side = value < 0 ? Side.SELL : Side.BUY;
    return request.setOrder(
        firm, orderId, RequestType.LIMIT, side, 100 + ((int) value & 7), 1 + (index >> 12));
  }

  /** An even index selects a word of the newest request's slot, which is probably unread. */
  private void flipRingBits(int index, long mask) {
    long ringOffset = LaneLayout.getRingOffset(SETTINGS, venue.getActiveSeat());
    long tailWord = SharedMemory.DIRECT.getLong(getAddress(LaneLayout.getTailOffset(FAULTY_LANE)));
    long slotOffset =
        ringOffset + LaneLayout.getSlotOffset(SETTINGS, index % 2 == 0 ? tailWord - 1 : index >> 8);
    int wordOffset = index / 2 * Long.BYTES % LaneLayout.SLOT_BYTES;
    // A random mask would nearly always change the tag.
    flipBits(slotOffset + wordOffset, (index & 0x80) == 0 ? 1L << mask : mask);
    if ((index & 0x60) != 0) {
      // A malicious client corrects the checksum, so that a changed request reaches the book.
      long slot = getAddress(slotOffset);
      SharedMemory memory = SharedMemory.DIRECT;
      memory.putLong(
          slot + LaneLayout.CHECKSUM_OFFSET,
          SlotChecksum.hashRequest(
              memory.getLong(slot + LaneLayout.HEADER_OFFSET),
              memory.getLong(slot + LaneLayout.CLIENT_ORDER_ID_OFFSET),
              memory.getLong(slot + LaneLayout.TARGET_ORDER_ID_OFFSET),
              memory.getLong(slot + LaneLayout.PRICE_QUANTITY_OFFSET),
              memory.getLong(slot + LaneLayout.TIMESTAMP_OFFSET)));
    }
  }

  private void flipBits(long offset, long mask) {
    long address = getAddress(offset);
    SharedMemory.DIRECT.putLong(address, SharedMemory.DIRECT.getLong(address) ^ mask);
  }

  private long getAddress(long offset) {
    return venue.getLaneAddress(FAULTY_LANE) + offset;
  }

  private void writeEventFile(int index, long value) {
    SessionRecord session = venue.getEventFiles().getSessionRecord(FAULTY_LANE);
    switch (index % 5) {
      case 0 -> session.publishHeartbeat(value);
      case 1 -> session.publishDisconnectTimeout(value >> (index >> 10));
      case 2 -> session.publishEventStep(value);
      case 3 -> session.setCancelOnDisconnect((int) value & 7, true);
      default -> venue.getEventFiles().getRing(FAULTY_LANE, index % SEAT_COUNT).publishTail(value);
    }
  }

  private void drainCorrectLane() {
    for (int tick = 0; tick < 20 || !correctClient.isDrained(); tick++) {
      assertThat(tick).as("ticks until drained").isLessThan(MAX_DRAIN_TICKS);
      venue.tick();
      venue.finalizeAll();
      correctClient.poll(Integer.MAX_VALUE);
    }
    correctClient.verifyAgainstLog();
  }

  private static void checkBlockRoundTrip(ReferenceLog log) {
    StepBatch steps = log.getSteps();
    var encoder = new BlockEncoder(Math.max(1, steps.getCount()), LANE_COUNT);
    var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(steps.getCount())]);
    encoder.encodeEpochStart(1, VENUE, buffer, 0);
    encoder.encodeSteps(steps, 0, steps.getCount(), buffer, 0);
    new BlockDecoder().decodeSteps(new BlockHeader().wrap(buffer, 0), steps);
    try (var replay = new ReferenceLog(VENUE)) {
      replay.append(1, steps);
      assertThat(listOutcomes(replay)).isEqualTo(listOutcomes(log));
    }
  }

  private static List<List<Long>> listOutcomes(ReferenceLog log) {
    return log.getResults().stream()
        .map(result -> List.of((long) result.code(), result.detail()))
        .toList();
  }
}
