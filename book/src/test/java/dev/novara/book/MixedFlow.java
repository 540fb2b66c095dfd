package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.collections.LongArrayList;

/**
 * A seeded flow of every request type, long enough for orders to leave the nursery, with the trace
 * of a book that applies one step at a time. It compiles against earlier books too.
 */
final class MixedFlow {
  private static final int FIRM_COUNT = 6;
  private static final VenueLimit[] LIMITS = VenueLimit.values();
  private static final int[] CAPACITIES = {5, 40, 700, 700, 6000, 30_000};
  private static final int[] MID_PRICES = {3, 100_000, 1 << 20, 1 << 30, Integer.MAX_VALUE - 3};
  private static final int[] SPREADS = {2, 30, 30, 300, 20_000, 1 << 23, Integer.MAX_VALUE};
  private static final int[] EXTREME_VALUES = {
    0, -1, -100_000, Integer.MIN_VALUE, Integer.MAX_VALUE
  };
  private static final int[] TAKER_TYPES = {
    OrderType.IOC,
    OrderType.MARKET,
    OrderType.FOK,
    OrderType.FOK,
    OrderType.LIMIT,
    OrderType.POST_ONLY
  };
  private static final int[] MODIFYING_TYPES = {
    OrderType.REDUCE, OrderType.AMEND, OrderType.REPLACE, OrderType.REPLACE, OrderType.REPLACE
  };
  private static final ControlKind[] CONTROL_KINDS = {
    ControlKind.HALT,
    ControlKind.CLOSE,
    ControlKind.ADD_FIRM,
    ControlKind.SUSPEND_FIRM,
    ControlKind.CANCEL_ALL,
    ControlKind.RESET_IDS,
    ControlKind.SET_FIRM_LIMIT,
    ControlKind.SET_FIRM_LIMIT,
    ControlKind.SET_VENUE_LIMIT,
    ControlKind.SET_VENUE_LIMIT
  };

  final VenueSettings settings;
  final StepBatch steps;

  /** For each step: what {@link #addStepToTrace} and {@link #addEventsToTrace} add. */
  final LongArrayList trace = new LongArrayList();

  /** For each step: the price from which it removed quantity, or 0. */
  final int[] removedPrices;

  final byte[] snapshot;

  private final SplittableRandom random;
  private final OrderBook book;
  private final LongArrayList[] orderIds = new LongArrayList[FIRM_COUNT + 1];
  private final int spread;
  private final int maxQuantity;
  private final long idStride;
  private final double takerShare;
  private final double irregularShare;
  private final double removalShare;
  private final double recentShare;
  private long midPrice;

  MixedFlow(long seed, int stepCount) throws IOException {
    random = new SplittableRandom(seed);
    settings = new VenueSettings(2, FIRM_COUNT, choose(CAPACITIES));
    steps = new StepBatch(stepCount);
    removedPrices = new int[stepCount];
    Arrays.setAll(orderIds, _ -> new LongArrayList());
    midPrice = choose(MID_PRICES);
    spread = choose(SPREADS);
    maxQuantity = choose(new int[] {2, 100, 100, Integer.MAX_VALUE});
    idStride = 1L << choose(new int[] {0, 0, 10, 32});
    takerShare = Math.pow(10, -random.nextDouble(0.7, 2.7));
    irregularShare = Math.pow(10, -random.nextDouble(1.3, 3));
    removalShare = random.nextDouble(0.25, 0.55);
    recentShare = random.nextDouble();
    try (var stepBook = new OrderBook(settings)) {
      book = stepBook;
      while (steps.getCount() < stepCount) {
        addStep(createStep());
      }
      var output = new ByteArrayOutputStream();
      book.writeSnapshot(output);
      snapshot = output.toByteArray();
    }
  }

  /** Adds the input as it is logged, and the first response. */
  static void addStepToTrace(LongArrayList trace, OrderBook book, int index) {
    long[] words = new long[StepBatch.WORDS_PER_STEP];
    book.getRecords().copyToWords(index, 1, words, 0);
    Arrays.stream(words).forEach(trace::addLong);
    trace.addLong(StepRecords.getResultCode(book.getRecords().getRecord(index)));
  }

  /** Adds the events of {@code step} and their count. */
  static void addEventsToTrace(LongArrayList trace, EventBatch events, long step) {
    int count = 0;
    for (int index = 0; index < events.getCount(); index++) {
      for (int word = 0;
          word < EventBatch.WORDS_PER_EVENT && events.getStep(index) == step;
          word++) {
        trace.addLong(events.getWords()[index * EventBatch.WORDS_PER_EVENT + word]);
        count++;
      }
    }
    trace.addLong(count);
  }

  /** Commits, and adds each part of a long order. */
  static void completeStep(LongArrayList trace, OrderBook book) {
    book.commit();
    for (book.getEvents().setCount(0); book.isPending(); book.getEvents().setCount(0)) {
      book.resume();
      addEventsToTrace(trace, book.getEvents(), book.getLastStep());
    }
  }

  /** Returns a hash of the trace, the removed prices, and the snapshot without its version. */
  long computeDigest() {
    long digest = Arrays.hashCode(removedPrices);
    for (long word : trace.toLongArray()) {
      digest = Long.rotateLeft(digest ^ word, 29) * 0x9E37_79B9_7F4A_7C15L + 1;
    }
    return digest + Arrays.hashCode(Arrays.copyOfRange(snapshot, 8, snapshot.length));
  }

  private void addStep(Step step) {
    int code = step.applyTo(book);
    removedPrices[steps.getCount()] = book.getRemovedPrice();
    step.addTo(steps);
    addStepToTrace(trace, book, 0);
    trace.addLong(book.getResultDetail());
    addEventsToTrace(trace, book.getEvents(), book.getLastStep());
    completeStep(trace, book);
    if (code == ResultCode.RESTING || code == ResultCode.PENDING) {
      orderIds[step.firm()].addLong(step.id());
    }
  }

  private Step createStep() {
    int firm = Math.min(random.nextInt(FIRM_COUNT + 1), random.nextInt(2 * FIRM_COUNT));
    int flags = random.nextInt(OrderFlags.ALL + 1);
    long id = chooseId(firm, flags & SELL);
    VenueControls controls = book.getControls();
    if (controls.isBlocked(firm) && random.nextInt(10) == 0) {
      ControlKind kind = controls.isHalted() ? ControlKind.RESUME : ControlKind.RESUME_FIRM;
      return Step.createControl(kind, kind.hasFirm() ? firm : 0, 0, 0);
    }
    if (random.nextDouble() < irregularShare) {
      return createIrregularStep(firm, id, flags);
    }
    if (random.nextDouble() < takerShare) {
      return createTaker(firm, id, flags);
    }
    if (random.nextDouble() < removalShare) {
      return Step.createCancel(firm, id, chooseTarget(firm, true));
    }
    if (random.nextInt(4) == 0) {
      return createModification(firm);
    }
    flags |= random.nextInt(4) == 0 ? OrderFlags.DAY : 0;
    int type = random.nextInt(4) == 0 ? OrderType.POST_ONLY : OrderType.LIMIT;
    return new Step(firm, type, flags, id, choosePrice(flags & SELL), chooseQuantity(), 0);
  }

  private Step createTaker(int firm, long id, int flags) {
    int type = choose(TAKER_TYPES);
    int makerSide = ~flags & SELL;
    int price = choosePrice(makerSide);
    long quantity = chooseQuantity() * (random.nextInt(8) == 0 ? 30L : 1);
    if (type == OrderType.FOK && random.nextBoolean()) {
      // About all that can trade, where an error in a total changes the result.
      quantity = random.nextInt(8) == 0 ? 0 : 1;
      for (PriceLevel level : book.getDepth(makerSide, 300)) {
        boolean isCrossed = makerSide == SELL ? level.price() <= price : level.price() >= price;
        quantity += isCrossed ? level.quantity() : 0;
      }
    }
    return new Step(firm, type, flags, id, price, Math.clamp(quantity, 1, Integer.MAX_VALUE), 0);
  }

  private Step createModification(int firm) {
    int type = choose(MODIFYING_TYPES);
    int flags = random.nextInt(16) & OrderFlags.getValidFlags(type);
    long targetId = chooseTarget(firm, type != OrderType.REDUCE);
    // A price of the other side crosses the book.
    int side = (int) (targetId / idStride) & SELL;
    long id = chooseId(firm, side);
    side ^= random.nextDouble() < takerShare ? SELL : 0;
    int quantity = OrderFlags.setsDayFlag(type, flags) ? 0 : chooseQuantity();
    quantity *= type == OrderType.AMEND && random.nextBoolean() ? -1 : 1;
    return new Step(firm, type, flags, id, choosePrice(side), quantity, targetId);
  }

  private Step createIrregularStep(int firm, long id, int flags) {
    int type = choose(random.nextBoolean() ? TAKER_TYPES : MODIFYING_TYPES);
    int price = choosePrice(random.nextInt(2));
    long targetId = chooseTarget(firm, false);
    return switch (random.nextInt(12)) {
      case 0, 1 ->
          new Step(firm, type, flags, id - 2 * idStride, price, chooseQuantity(), targetId);
      case 2, 3 -> new Step(firm, type, flags, id, choose(EXTREME_VALUES), 1, targetId);
      case 4, 5 -> new Step(firm, type, flags, id, price, choose(EXTREME_VALUES), targetId);
      case 6 -> new Step(0, OrderType.MALFORMED, 0, id, 0, ResultCode.RATE_LIMIT, 0);
      case 7 -> Step.createCancel(firm, id, id + idStride * random.nextInt(3));
      case 8 -> Step.createLimit(firm + (4096 << random.nextInt(4)), id, flags, price, 1);
      case 9 -> {
        midPrice =
            Math.clamp(midPrice + random.nextLong(-spread, spread) / 8, 1, Integer.MAX_VALUE);
        yield new Step(firm, random.nextInt(13, 16), flags, id, price, 1, 0);
      }
      default ->
          random.nextDouble() < irregularShare * 10
              ? new Step(firm, OrderType.MASS_CANCEL + random.nextInt(2), 0, id, 0, 0, 0)
              : createControl(firm);
    };
  }

  private Step createControl(int firm) {
    ControlKind kind = CONTROL_KINDS[random.nextInt(CONTROL_KINDS.length)];
    VenueLimit limit = LIMITS[random.nextInt(LIMITS.length)];
    long value =
        switch (limit) {
          case MAX_QUANTITY -> maxQuantity - maxQuantity / 10;
          case MAX_NOTIONAL -> midPrice * maxQuantity;
          case MAX_RESTING_ORDERS -> 1 + random.nextLong(1 + book.getRestingOrderCount() / 2);
          case MIN_PRICE -> Math.min(choosePrice(BUY), choosePrice(BUY));
          case MAX_PRICE -> Math.max(choosePrice(SELL), choosePrice(SELL));
          case PRICE_BAND_BPS -> Math.clamp(random.nextLong(5000) * spread / midPrice, 1, 10_000);
          case MAX_REQUEST_RATE, BOOK_RESERVE_PERCENT -> random.nextInt(101);
        };
    boolean isLimit = kind == ControlKind.SET_FIRM_LIMIT || kind == ControlKind.SET_VENUE_LIMIT;
    return Step.createControl(
        kind,
        kind.hasFirm() ? firm : 0,
        isLimit ? limit.getCode() : 0,
        isLimit && random.nextInt(3) == 0 ? value : VenueLimit.NONE);
  }

  /** The parity of the id's multiple of the stride is the side, so that a target tells its side. */
  private long chooseId(int firm, int side) {
    long multiple = book.getLastOrderId(firm) / idStride + 1;
    return (multiple + ((multiple ^ side) & 1)) * idStride;
  }

  /** Returns an id that has rested, and may have been removed since. */
  private long chooseTarget(int firm, boolean forgetsTarget) {
    LongArrayList ids = orderIds[firm];
    if (ids.isEmpty()) {
      return random.nextLong(-1, 5);
    }
    int firstIndex = random.nextDouble() < recentShare ? Math.max(0, ids.size() - 4) : 0;
    int index = random.nextInt(firstIndex, ids.size());
    long id = ids.getLong(index);
    if (forgetsTarget && random.nextInt(30) != 0) {
      ids.fastUnorderedRemove(index);
    }
    return id;
  }

  private int choosePrice(int side) {
    long distance = (long) (spread * Math.pow(random.nextDouble(), 3));
    return Math.clamp(
        side == BUY ? midPrice - distance - 1 : midPrice + distance, 1, Integer.MAX_VALUE);
  }

  private int chooseQuantity() {
    return 1 + random.nextInt(maxQuantity);
  }

  private int choose(int[] values) {
    return values[random.nextInt(values.length)];
  }
}
