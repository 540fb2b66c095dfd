package dev.novara.book;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import java.util.SplittableRandom;

/**
 * Runs the paths that ordinary trading rarely takes, on a scratch book: orders that trade and rest,
 * amends, fill checks, uncached prices, splits, merges, a full book and steps that need a backlog.
 * Interpreted, each of them would lose its round. A second book is thin and wide, and its price
 * drifts into old orders. Their few steps hardly change the profile of the common paths.
 */
public final class BookWarmUp implements AutoCloseable {
  private static final int FIRM_COUNT = 4;
  private static final int BATCH_STEPS = 24;
  private static final int BATCHES_PER_PASS = 600;
  private static final int BATCHES_PER_PRICE_RANGE = 3;

  /** The wide book's orders lie up to this many ticks from its price. */
  private static final int WIDE_TICKS = 10_000;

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
  private final OrderBook wideBook = new OrderBook(new VenueSettings(1, FIRM_COUNT, 40_000), 1);
  private final SplittableRandom random = new SplittableRandom(1);
  private long lastOrderId;
  private int midPrice;

  /** Applies 28,800 steps. Six passes call each rare method often enough to compile it. */
  public void runPass() {
    for (int batch = 0; batch < BATCHES_PER_PASS; batch++) {
      if (batch % BATCHES_PER_PRICE_RANGE == 0) {
        midPrice = random.nextInt(1000, Integer.MAX_VALUE - 1000);
      }
      for (int index = 0; index < BATCH_STEPS; index++) {
        writeRequest(book.getRecords().getRecord(index));
        writeWideRequest(wideBook.getRecords().getRecord(index));
      }
      applyBatch(book);
      applyBatch(wideBook);
    }
  }

  @Override
  public void close() {
    book.close();
    wideBook.close();
  }

  private void applyBatch(OrderBook target) {
    target.prefetchMakers();
    target.applyRound(BATCH_STEPS, Integer.MAX_VALUE);
    if (random.nextInt(8) == 0) {
      target.rollback();
    }
    target.commit();
    for (target.getEvents().setCount(0); target.isPending(); target.getEvents().setCount(0)) {
      target.resume();
    }
  }

  /** Writes a {@code limit} order, a taker, or a {@code fok} that exceeds the whole side. */
  private void writeWideRequest(long record) {
    int draw = random.nextInt(32);
    int side = random.nextInt(2);
    int type = draw == 0 ? OrderType.FOK : draw < 8 ? OrderType.IOC : OrderType.LIMIT;
    int distance = type == OrderType.LIMIT ? random.nextInt(1, WIDE_TICKS) : -2 * WIDE_TICKS;
    int price = 4 * WIDE_TICKS + (int) (wideBook.getLastStep() / 16);
    StepRecords.setInput(
        record,
        StepBatch.packHeader(random.nextInt(FIRM_COUNT), type, side),
        ++lastOrderId,
        0,
        StepBatch.packPriceQuantity(
            price + (side == OrderFlags.BUY ? -distance : distance),
            type == OrderType.FOK ? Integer.MAX_VALUE : 1));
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
