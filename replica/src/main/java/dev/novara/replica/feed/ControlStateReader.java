package dev.novara.replica.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.book.OrderBook;
import dev.novara.book.VenueControls;
import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.Limits;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.feed.ControlState;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.TickSizeHistory;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Copies the part of a book's controls that a client may see. */
final class ControlStateReader {
  private ControlStateReader() {}

  static ControlState readState(OrderBook book, FirmAccess access) {
    VenueControls controls = book.getControls();
    return new ControlState(
        book.getLastStep(),
        controls.isHalted(),
        readLimits(controls::getVenueLimit),
        IntStream.range(0, Limits.MAX_FIRMS)
            .filter(firm -> controls.hasFirm(firm) && access.ownsFirm(firm))
            .mapToObj(
                firm ->
                    new ControlState.Firm(
                        firm,
                        controls.isSuspended(firm),
                        controls.getDisconnectTimeoutNanos(firm),
                        readLimits(limit -> controls.getFirmLimit(firm, limit))))
            .toList());
  }

  static byte[] encodeLaneOwners(OrderBook book, FirmAccess access) {
    byte[] bytes = new byte[Limits.MAX_LANES * Long.BYTES];
    ByteBuffer buffer = FeedMessages.wrapBytes(bytes);
    long visibleBits = access.administersLanes() ? -1 : LaneOwner.ALL_SEQUENCERS;
    for (int lane = 0; lane < Limits.MAX_LANES; lane++) {
      buffer.putLong(book.getControls().getLaneOwner(lane) & visibleBits);
    }
    return bytes;
  }

  static byte[] encodeTickSizes(OrderBook book, int firm) {
    return new TickSizeHistory(book.getLastStep(), book.getControls().listTickSizes(firm)).encode();
  }

  static byte[] encodeProtocolVersion(OrderBook book) {
    byte[] bytes = new byte[Long.BYTES];
    FeedMessages.wrapBytes(bytes).putLong(book.getControls().getProtocolVersion());
    return bytes;
  }

  private static Map<VenueLimit, Long> readLimits(ToLongFunction<VenueLimit> reader) {
    Map<VenueLimit, Long> values = new EnumMap<>(VenueLimit.class);
    for (VenueLimit limit : VenueLimit.values()) {
      if (reader.applyAsLong(limit) != VenueLimit.UNSET) {
        values.put(limit, reader.applyAsLong(limit));
      }
    }
    return values;
  }

  /** {@code firm} is -1 for all firms of the lanes. */
  static byte[] encodeFirstRecordStep(OrderBook book, long laneMask, int firm) {
    long firstStep =
        firm >= 0
            ? book.getControls().getFirstRecordStepOfFirm(firm)
            : IntStream.range(0, Limits.MAX_LANES)
                .filter(lane -> (laneMask >>> lane & 1) != 0)
                .mapToLong(book.getControls()::getFirstRecordStep)
                .filter(step -> step > 0)
                .min()
                .orElse(0);
    return ByteBuffer.allocate(Long.BYTES).order(LITTLE_ENDIAN).putLong(firstStep).array();
  }
}
