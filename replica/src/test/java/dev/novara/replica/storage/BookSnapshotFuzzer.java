package dev.novara.replica.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A Jazzer target for the content of a snapshot. It is refused and leaves an empty book, or gives a
 * book that survives a round trip and whose every order can be traded or canceled.
 */
public final class BookSnapshotFuzzer {
  private static final VenueSettings VENUE = new VenueSettings(1, 3, 40);
  private static final OrderBook BOOK = new OrderBook(VENUE);

  private BookSnapshotFuzzer() {}

  /** Returns snapshots of books from empty to full, with adjacent and with distant prices. */
  public static List<byte[]> createSeeds() throws IOException {
    var random = new SplittableRandom(1);
    var seeds = new ArrayList<byte[]>();
    for (int orderCount : new int[] {0, 1, 3, 10, VENUE.bookCapacity()}) {
      for (int priceRange : new int[] {3, 1 << 29}) {
        var steps = new StepBatch(orderCount);
        for (int id = 1; id <= orderCount; id++) {
          int side = random.nextInt(2);
          int price = 1 + side * priceRange + random.nextInt(priceRange);
          steps.add(random.nextInt(VENUE.firmCount()), OrderType.LIMIT, side, id, price, id, 0);
        }
        BOOK.reset();
        BOOK.applyAll(steps);
        seeds.add(writeSnapshot());
      }
    }
    return seeds;
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    checkSnapshot(input);
  }

  /** Returns whether the input is a valid snapshot. */
  static boolean checkSnapshot(byte[] input) throws IOException {
    try {
      BOOK.readSnapshot(new ByteArrayInputStream(input));
    } catch (NovaraException exception) {
      assertThat(BOOK.getRestingOrderCount()).isZero();
      return false;
    }
    long expectedHash = BOOK.computeStateHash();
    byte[] rewritten = writeSnapshot();
    BOOK.readSnapshot(new ByteArrayInputStream(rewritten));
    assertThat(BOOK.computeStateHash()).isEqualTo(expectedHash);
    assertThat(writeSnapshot()).isEqualTo(rewritten);

    BOOK.readSnapshot(new ByteArrayInputStream(input));
    removeAllOrders();
    assertThat(BOOK.getRestingOrderCount()).isZero();
    assertThat(BOOK.getDepth(OrderFlags.BUY, 1)).isEmpty();
    assertThat(BOOK.getDepth(OrderFlags.SELL, 1)).isEmpty();
    return true;
  }

  private static void removeAllOrders() {
    var steps = new StepBatch(2 * VENUE.firmCount());
    for (int firm = 0; firm < VENUE.firmCount(); firm++) {
      long lastId = BOOK.getLastOrderId(firm);
      if (lastId < Long.MAX_VALUE) {
        steps.add(firm, OrderType.MARKET, firm % 2, lastId + 1, 0, 50, 0);
      }
      steps.add(firm, OrderType.DISCONNECT_CANCEL, 0, 0, 0, 0, 0);
    }
    BOOK.applyAll(steps);
  }

  private static byte[] writeSnapshot() throws IOException {
    var output = new ByteArrayOutputStream();
    BOOK.writeSnapshot(output);
    return output.toByteArray();
  }
}
