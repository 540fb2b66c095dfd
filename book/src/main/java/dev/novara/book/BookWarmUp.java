package dev.novara.book;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import java.util.SplittableRandom;

/**
 * Runs the paths that ordinary trading rarely takes, on a scratch book: orders that trade and rest,
 * amends, fill checks, uncached prices, splits, merges, a full book and steps that need a backlog.
 * Interpreted, each of them would lose its round. Its few steps hardly change the profile of the
 * common paths.
 */
public final class BookWarmUp implements AutoCloseable {
  private static final int FIRM_COUNT = 4;
  private static final int BATCH_STEPS = 24;
  private static final int BATCHES_PER_PASS = 600;
  private static final int BATCHES_PER_PRICE_RANGE = 3;

  private static final int[] RARE_TYPES = {
    OrderType.LIMIT,
    OrderType.LIMIT,
    OrderType.FOK,
    OrderType.AMEND,
    OrderType.REDUCE,
    OrderType.REPLACE
  };

  private final OrderBook book =
      new OrderBook(
          new VenueSettings(1, FIRM_COUNT, 400), 1, new LinkPolicy.Parameters(0, 0, 1, 2, 24, 1));
  private final SplittableRandom random = new SplittableRandom(1);
  private long lastOrderId;
  private int midPrice;

  /** Applies 14,400 steps. Six passes call each rare method often enough to compile it. */
  public void runPass() {
    for (int batch = 0; batch < BATCHES_PER_PASS; batch++) {
      if (batch % BATCHES_PER_PRICE_RANGE == 0) {
        midPrice = random.nextInt(1000, Integer.MAX_VALUE - 1000);
      }
      for (int index = 0; index < BATCH_STEPS; index++) {
        writeRequest(book.getRecords().getRecord(index));
      }
      book.applyRound(BATCH_STEPS, Integer.MAX_VALUE);
      if (random.nextInt(8) == 0) {
        book.rollback();
      }
      book.commit();
      for (book.getEvents().setCount(0); book.isPending(); book.getEvents().setCount(0)) {
        book.resume();
      }
    }
  }

  @Override
  public void close() {
    book.close();
  }

  private void writeRequest(long record) {
    int firm = random.nextInt(FIRM_COUNT);
    boolean isRare = random.nextInt(3) == 0;
    int type = isRare ? RARE_TYPES[random.nextInt(RARE_TYPES.length)] : OrderType.LIMIT;
    if (random.nextInt(1000) == 0) {
      type = OrderType.MASS_CANCEL;
    }
    int flags = random.nextInt(16) & OrderFlags.getValidFlags(type);
    int distance = isRare ? random.nextInt(-100, 100) : random.nextInt(1, 8);
    int price = midPrice + ((flags & OrderFlags.SELL) == 0 ? -distance : distance);
    int quantity = OrderFlags.setsDayFlag(type, flags) ? 0 : random.nextInt(1, isRare ? 20 : 4);
    StepRecords.setInput(
        record,
        StepBatch.packHeader(firm, type, flags),
        ++lastOrderId,
        book.getNewestOrderId(firm),
        StepBatch.packPriceQuantity(price, quantity));
  }
}
