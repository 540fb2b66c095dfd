package dev.novara.bench.workload;

import static dev.novara.protocol.runtime.UncheckedArrays.getLong;
import static dev.novara.protocol.runtime.UncheckedArrays.putLong;
import static java.util.Objects.requireNonNull;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Generates the requests of one lane's firms, and tracks their live orders from the responses.
 *
 * <p>Shedding changes the applied mix, so the depth is regulated: the further the lane's live
 * orders fall below their share of the depth, the more cancels and aggressive orders become limit
 * orders, and the further they rise above it, the more limit orders become cancels.
 */
public final class OrderFlow {
  /** A batch's requests are tracked in the bits of one word. */
  private static final int MAX_COUNT = Long.SIZE;

  private static final int HINT_MASK = (1 << 10) - 1;

  /** No request is converted while the depth is within this fraction of its target. */
  private static final double DEPTH_TOLERANCE = 0.02;

  /** Beyond the tolerance by this fraction, every eligible request is converted. */
  private static final double DEPTH_RANGE = 0.08;

  /** The limit price of an aggressive order, in mean passive distances from the mid. */
  private static final int AGGRESSIVE_DISTANCE = 8;

  /** A drift of this many mean passive distances in a second is fast. */
  private static final int FAST_DRIFT = 10;

  private final Workload.Book book;
  private final SplittableRandom random;
  private final int lane;
  private final long idRange;
  private final long[] templates;
  private final long[] lastIds;
  private final LiveOrders[] liveOrders;
  private final short[] firmIndexByFirm;
  private final int[] targetHints = new int[HINT_MASK + 1];
  private final long aggressiveDistance;
  private final long maxAggressiveQuantity;
  private final boolean isDriftFast;
  private final int targetDepth;
  private final int depthTolerance;
  private final double conversionScale;
  private int templateOffset;
  private int depth;
  private long midPrice;

  public OrderFlow(Workload workload, int lane) {
    this.lane = lane;
    book = workload.book();
    random = new SplittableRandom(workload.seed() * 131 + lane).split();
    idRange = 2 * workload.idGap() - 1;
    midPrice = book.midPrice();
    isDriftFast = Math.abs(book.driftTicksPerSecond()) >= FAST_DRIFT * book.priceSpreadTicks();
    aggressiveDistance = (long) (AGGRESSIVE_DISTANCE * book.priceSpreadTicks());
    maxAggressiveQuantity =
        clampPositive(Math.round(workload.mix().sweepOrders() * (book.maxQuantity() + 1.0)) - 1);

    double[] firmShares = workload.computeFirmShares();
    lastIds = new long[Math.ceilDiv(workload.firmCount() - lane, workload.laneCount())];
    liveOrders = new LiveOrders[lastIds.length];
    firmIndexByFirm = new short[workload.firmCount()];
    for (int firmIndex = 0; firmIndex < lastIds.length; firmIndex++) {
      int firm = lane + firmIndex * workload.laneCount();
      firmIndexByFirm[firm] = (short) firmIndex;
      liveOrders[firmIndex] = new LiveOrders((int) (firmShares[firm] * book.restingOrders()));
    }

    // Rounding the cumulative shares makes the targets of all lanes sum to restingOrders.
    double[] laneShares = workload.computeLaneShares();
    targetDepth =
        (int)
            (Math.round(Arrays.stream(laneShares, 0, lane + 1).sum() * book.restingOrders())
                - Math.round(Arrays.stream(laneShares, 0, lane).sum() * book.restingOrders()));
    depthTolerance = (int) (targetDepth * DEPTH_TOLERANCE) + 2;
    conversionScale =
        RequestTemplates.CONVERSION_RANGE / (targetDepth * DEPTH_RANGE + LiveOrders.RECENT_COUNT);
    templates = RequestTemplates.createTemplates(workload, lane, targetDepth, random);
  }

  /** Returns how many live orders the lane lacks. The result is negative if it has too many. */
  public int getDepthDeficit() {
    return targetDepth - depth;
  }

  /** Moves the mid price to where the drift puts it {@code elapsedNanos} into the first phase. */
  public void setElapsedNanos(long elapsedNanos) {
    long drifted =
        book.midPrice() + (long) (book.driftTicksPerSecond() * 1e-9 * (double) elapsedNanos);
    midPrice = Math.clamp(drifted, 2, Integer.MAX_VALUE - 1);
  }

  /** Forgets every live order. */
  public void clearLiveOrders() {
    for (LiveOrders orders : liveOrders) {
      orders.clearOrders();
    }
    depth = 0;
  }

  /** Makes the later ids of {@code firm} exceed {@code lastId}. */
  public void continueIds(int firm, long lastId) {
    lastIds[firmIndexByFirm[firm]] = Math.max(lastIds[firmIndexByFirm[firm]], lastId);
  }

  /**
   * Fills {@code batch} with {@code count} requests of the workload's mix, at most 64.
   *
   * @param answeredSequence the sequence of the lane's oldest unanswered request
   * @param batchSequence the sequence that the first request of {@code batch} will have
   */
  public void generateRequests(
      StepBatch batch, int count, long answeredSequence, long batchSequence) {
    int firstOffset = generatePassiveOrders(batch, count);
    int deviation = depth - targetDepth;
    int conversionThreshold = (int) ((Math.abs(deviation) - depthTolerance) * conversionScale);
    if (isDriftFast && deviation < 0 && conversionThreshold > RequestTemplates.CONVERSION_RANGE) {
      moveToTrailingSide(
          batch, firstOffset, conversionThreshold - RequestTemplates.CONVERSION_RANGE);
    }
    for (long mask = findRewrites(firstOffset, count, deviation, conversionThreshold);
        mask != 0;
        mask &= mask - 1) {
      int index = Long.numberOfTrailingZeros(mask);
      int offset = firstOffset + 2 * index;
      int type = RequestTemplates.getType(templates[offset]);
      if (type < OrderType.CANCEL) {
        makeAggressive(batch, index, type);
      } else {
        assignTarget(batch, index, offset, answeredSequence, batchSequence + index);
      }
    }
  }

  /** Fills {@code batch} with {@code count} limit orders that rest, at most 64. */
  public void generatePreload(StepBatch batch, int count) {
    int unused = generatePassiveOrders(batch, count);
  }

  /**
   * Fills {@code batch} with a market order whose quantity is that of {@code makerCount} orders.
   */
  public void generateSweep(StepBatch batch, int makerCount) {
    int quantity = clampPositive(makerCount * (book.maxQuantity() + 1L) / 2);
    batch.setCount(0);
    batch.add(
        lane, OrderType.MARKET, random.nextInt() & OrderFlags.SELL, drawId(0), 0, quantity, 0);
  }

  /** Updates the live orders from the first response to an applied request. */
  public void onApplied(long sequence, long header, long id, long targetId, int restingQuantity) {
    int firm = StepBatch.unpackFirm(header);
    if (targetId != 0) {
      reduceOrder(firm, targetId, Integer.MAX_VALUE, targetHints[(int) sequence & HINT_MASK]);
    }
    if (restingQuantity > 0) {
      addLiveOrder(
          firm, id, StepBatch.unpackFlags(header) & OrderFlags.SELL, restingQuantity, sequence);
    }
  }

  /** Tracks an order. Each firm's orders must arrive by ascending id. */
  public void addLiveOrder(int firm, long id, int side, int quantity, long answeredSequence) {
    liveOrders[firmIndexByFirm[firm]].addOrder(id, side, quantity, answeredSequence);
    depth++;
  }

  /** Subtracts {@code quantity} from a live order. An unknown {@code id} is ignored. */
  public void reduceOrder(int firm, long id, int quantity) {
    reduceOrder(firm, id, quantity, Integer.MAX_VALUE);
  }

  private void reduceOrder(int firm, long id, int quantity, int hint) {
    LiveOrders orders = liveOrders[firmIndexByFirm[firm]];
    int index = orders.findOrder(id, hint);
    if (index != LiveOrders.NOT_FOUND && orders.reduceOrder(index, quantity)) {
      depth--;
    }
  }

  /**
   * Returns a bit for each request that is not a limit order. A branch on the type would be
   * mispredicted for every second request.
   */
  private long findRewrites(int firstOffset, int count, int deviation, int conversionThreshold) {
    int drawShift =
        deviation > 0 ? RequestTemplates.SURPLUS_DRAW_SHIFT : RequestTemplates.DEFICIT_DRAW_SHIFT;
    long threshold = Math.min(conversionThreshold, RequestTemplates.CONVERSION_RANGE);
    long[] source = requireNonNull(templates);
    long mask = 0;
    for (long offset = firstOffset + 2L * count - 2; offset >= firstOffset; offset -= 2) {
      mask =
          2 * mask + RequestTemplates.getRewriteBit(getLong(source, offset), drawShift, threshold);
    }
    return mask;
  }

  /** Returns the offset of the first of the consecutive templates that it used. */
  private int generatePassiveOrders(StepBatch batch, int count) {
    if (templateOffset + 2 * MAX_COUNT > templates.length) {
      templateOffset = 2 * random.nextInt(MAX_COUNT);
    }
    // With these checks, the indexes of the unchecked loops over the batch are in range.
    Objects.checkIndex(count, Math.min(MAX_COUNT, batch.getCapacity()) + 1);
    int firstOffset = templateOffset;
    writeLimitOrders(batch.getWords(), firstOffset, count);
    if (idRange > 1) {
      assignSparseIds(batch.getWords(), firstOffset, count);
    } else {
      assignNextIds(batch.getWords(), firstOffset, count);
    }
    batch.setCount(count);
    templateOffset += 2 * count;
    return firstOffset;
  }

  private void writeLimitOrders(long[] words, int firstOffset, int count) {
    // Without deoptimization the compiler moves no load out of a loop, so these are locals.
    long[] source = requireNonNull(templates);
    long mid = midPrice;
    long offset = 0;
    for (long next = firstOffset, end = next + 2L * count; next != end; next += 2) {
      long distanceQuantity = getLong(source, next + 1);
      putLong(words, offset, RequestTemplates.getLimitHeader(getLong(source, next)));
      putLong(words, offset + StepBatch.TARGET_ORDER_ID_WORD, 0);
      putLong(
          words,
          offset + StepBatch.PRICE_QUANTITY_WORD,
          (distanceQuantity & -1L << 32) | clampPositive(mid + (int) distanceQuantity));
      offset += StepBatch.WORDS_PER_STEP;
    }
  }

  private void assignNextIds(long[] words, int firstOffset, int count) {
    long[] source = requireNonNull(templates);
    long[] ids = requireNonNull(lastIds);
    long offset = StepBatch.CLIENT_ORDER_ID_WORD;
    for (long next = firstOffset, end = next + 2L * count; next != end; next += 2) {
      int firmIndex = RequestTemplates.getFirmIndex(getLong(source, next));
      long id = getLong(ids, firmIndex) + 1;
      putLong(ids, firmIndex, id);
      putLong(words, offset, id);
      offset += StepBatch.WORDS_PER_STEP;
    }
  }

  private void assignSparseIds(long[] words, int firstOffset, int count) {
    for (int index = 0; index < count; index++) {
      int firmIndex = RequestTemplates.getFirmIndex(templates[firstOffset + 2 * index]);
      words[index * StepBatch.WORDS_PER_STEP + StepBatch.CLIENT_ORDER_ID_WORD] = drawId(firmIndex);
    }
  }

  /**
   * A fast price runs into the orders on its leading side, so an even flow of limit orders trades
   * with itself and adds no depth. This moves the orders whose draw is below {@code threshold} to
   * the side that the price leaves behind.
   */
  private void moveToTrailingSide(StepBatch batch, int firstOffset, int threshold) {
    int side = book.driftTicksPerSecond() > 0 ? OrderFlags.BUY : OrderFlags.SELL;
    for (int index = 0; index < batch.getCount(); index++) {
      int offset = firstOffset + 2 * index;
      if (RequestTemplates.getConversionDraw(templates[offset]) < threshold) {
        rewriteRequest(batch, index, OrderType.LIMIT, side, 0, computePriceQuantity(side, offset));
      }
    }
  }

  /** Turns a limit order into an IOC, market or FOK order. */
  private void makeAggressive(StepBatch batch, int index, int type) {
    int side = batch.getFlags(index);
    // The price of a FOK reaches every level, and no side holds its quantity unless orders are
    // huge.
    boolean isFok = type == OrderType.FOK;
    int price =
        type == OrderType.MARKET
            ? 0
            : computePrice(side, isFok ? -Integer.MAX_VALUE : -aggressiveDistance);
    int quantity = isFok ? Integer.MAX_VALUE : (int) drawUniform(maxAggressiveQuantity);
    rewriteRequest(batch, index, type, side, 0, StepBatch.packPriceQuantity(price, quantity));
  }

  /** Turns a limit order into a cancel or a replace, unless its firm has no order to target. */
  private void assignTarget(
      StepBatch batch, int index, int offset, long answeredSequence, long sequence) {
    long template = templates[offset];
    LiveOrders orders = liveOrders[RequestTemplates.getFirmIndex(template)];
    int target =
        orders.claimTarget(RequestTemplates.isRecent(template), random, answeredSequence, sequence);
    if (target != LiveOrders.NOT_FOUND) {
      targetHints[(int) sequence & HINT_MASK] = target;
      int side = orders.getSide(target);
      int type = RequestTemplates.getType(template);
      boolean isReplace = type == OrderType.REPLACE;
      rewriteRequest(
          batch,
          index,
          type,
          side,
          orders.getId(target),
          isReplace ? computePriceQuantity(side, offset) : 0);
    }
  }

  private static void rewriteRequest(
      StepBatch batch, int index, int type, int side, long targetId, long priceQuantity) {
    long[] words = batch.getWords();
    int offset = index * StepBatch.WORDS_PER_STEP;
    words[offset] = StepBatch.packHeader(StepBatch.unpackFirm(words[offset]), type, side);
    words[offset + StepBatch.TARGET_ORDER_ID_WORD] = targetId;
    words[offset + StepBatch.PRICE_QUANTITY_WORD] = priceQuantity;
  }

  /** Returns the price and quantity of the template at {@code offset}, moved to {@code side}. */
  private long computePriceQuantity(int side, int offset) {
    long distanceQuantity = templates[offset + 1];
    return StepBatch.packPriceQuantity(
        computePrice(side, Math.abs((int) distanceQuantity)), (int) (distanceQuantity >>> 32));
  }

  /** A positive {@code distance} from the mid leads away from the opposite side. */
  private int computePrice(int side, long distance) {
    return clampPositive(midPrice + (2L * side - 1) * distance);
  }

  private long drawId(int firmIndex) {
    lastIds[firmIndex] += drawUniform(idRange);
    return lastIds[firmIndex];
  }

  /** Returns a number from 1 to {@code maximum}, which is below 2^32. */
  private long drawUniform(long maximum) {
    return 1 + (((random.nextLong() >>> 32) * maximum) >>> 32);
  }

  private static int clampPositive(long value) {
    return value < 1 ? 1 : value > Integer.MAX_VALUE ? Integer.MAX_VALUE : (int) value;
  }
}
