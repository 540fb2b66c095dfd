package dev.novara.sequencer.round;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The check in the loop of a round passes only what {@link FirmGate#checkRequest} permits. */
final class PermitCheckTest {
  private static final VenueSettings VENUE = new VenueSettings(64, 64, 16);
  private static final int BOUND_NANOS = 5000;
  private static final int FIRM = 21;
  private static final int LANE = VENUE.getLane(FIRM);
  private static final int SEQUENCE = 0xABCDEF;
  private static final long ORDER_ID = 2;
  private static final long HEADER = packHeader(OrderType.LIMIT, 0);
  private static final long REQUEST =
      RequestWord.packRing(LANE, 4096) + RequestWord.packPosition(SEQUENCE, 64);

  private final OrderBook book = new OrderBook(VENUE);
  private final RoundMemory tables = new RoundMemory(new LaneSettings(VENUE, 1, BOUND_NANOS, 1));
  private final FirmGate gate = new FirmGate(book.getControls(), tables, BOUND_NANOS);

  @BeforeEach
  void grantPermits() {
    assertThat(tryUsePermit(HEADER, ORDER_ID, REQUEST)).isFalse();
    assertThat(gate.checkRequest(HEADER, ORDER_ID, LANE, 0)).isEqualTo(FirmGate.PERMITTED);
    assertThat(tryUsePermit(HEADER, ORDER_ID, REQUEST)).isTrue();
  }

  @AfterEach
  void closeBook() {
    book.close();
  }

  @Test
  void passesEachValidOperationThatNoPenaltyCanShed() {
    for (int type = 0; type < 16; type++) {
      for (int flags = 0; flags < 16; flags++) {
        long header = packHeader(type, flags);
        boolean canBeShed =
            type == OrderType.FOK && (flags & OrderFlags.SELF_TRADE_PREVENTION) != 0;

        assertThat(tryUsePermit(header, ORDER_ID, REQUEST))
            .as("type %d, flags %d", type, flags)
            .isEqualTo(
                !canBeShed && gate.checkRequest(header, ORDER_ID, LANE, 0) == FirmGate.PERMITTED);
      }
    }
  }

  @Test
  void refusesAnotherFirmASlackOrAnotherTag() {
    for (int bit = 0; bit < Long.SIZE; bit = bit == 15 ? 24 : bit + 1) {
      assertThat(tryUsePermit(HEADER ^ 1L << bit, ORDER_ID, REQUEST)).as("bit %d", bit).isFalse();
    }
  }

  /** The lane of a request word has the same bit positions as a part of a header's slack. */
  @Test
  void refusesAnotherLaneWhateverItsSlack() {
    for (long difference = 1L << 32; difference < 1L << 40; difference += 1L << 32) {
      assertThat(tryUsePermit(HEADER, ORDER_ID, REQUEST ^ difference)).isFalse();
      assertThat(tryUsePermit(HEADER ^ difference, ORDER_ID, REQUEST ^ difference)).isFalse();
    }
  }

  @Test
  void refusesTheMarkerIdAndInvalidIds() {
    for (long orderId : new long[] {1, 0, -1, Long.MIN_VALUE}) {
      assertThat(tryUsePermit(HEADER, orderId, REQUEST)).as("id %d", orderId).isFalse();
    }
  }

  private static long packHeader(int type, int flags) {
    return LaneLayout.packHeader(StepBatch.packHeader(FIRM, type, flags), 0, SEQUENCE);
  }

  private boolean tryUsePermit(long header, long orderId, long request) {
    return FirmGate.tryUsePermit(tables.getBase(), header, orderId, request);
  }
}
