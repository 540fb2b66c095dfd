package dev.novara.bench.workload;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.BitUtil;

/**
 * The random choices of one lane's requests, drawn before the run. A template has two words:
 *
 * <pre>
 * word 0  bits 0-23 the StepBatch header of a limit order, 24-27 the type that replaces the limit
 *         order, 28-39 the firm's index in the lane, 40-50 the deficit draw, 51-61 the surplus draw,
 *         62 whether a target is a recent order, 63 whether the drawn type is not a limit order
 * word 1  bits 0-31 the signed distance from the mid, 32-63 the quantity
 * </pre>
 *
 * <p>Both draws are one random number. A type that cannot be converted at a deficit, or at a
 * surplus, has {@link #CONVERSION_RANGE} added to that draw, so one comparison decides a
 * conversion.
 */
final class RequestTemplates {
  /** The conversion draw is uniform from 0 to below this. */
  static final int CONVERSION_RANGE = 1 << 10;

  static final int DEFICIT_DRAW_SHIFT = 40;
  static final int SURPLUS_DRAW_SHIFT = 51;

  private static final int MIN_COUNT = 1 << 13;
  private static final int MAX_COUNT = 1 << 17;

  private RequestTemplates() {}

  /** Returns several templates for each of {@code expectedDepth} orders, up to a maximum. */
  static long[] createTemplates(
      Workload workload, int lane, int expectedDepth, SplittableRandom random) {
    int count =
        BitUtil.findNextPositivePowerOfTwo(Math.clamp(4L * expectedDepth, MIN_COUNT, MAX_COUNT));
    double[] allShares = workload.computeFirmShares();
    double[] firmShares =
        new double[Math.ceilDiv(workload.firmCount() - lane, workload.laneCount())];
    Arrays.setAll(firmShares, index -> allShares[lane + index * workload.laneCount()]);
    Workload.Mix mix = workload.mix();
    int[] types = {
      OrderType.LIMIT,
      OrderType.CANCEL,
      OrderType.REPLACE,
      OrderType.IOC,
      OrderType.MARKET,
      OrderType.FOK
    };
    double[] typeShares = {
      mix.limit(), mix.cancel(), mix.replace(), mix.ioc(), mix.market(), mix.unfillableFok()
    };
    int[] typeIndexes = drawIndexes(typeShares, count, random);
    int[] firmIndexes = drawIndexes(firmShares, count, random);
    int[] sides = drawIndexes(new double[] {1, 1}, count, random);
    // The floor of an exponential variable with this mean, plus 1, is geometric with the spread as
    // its mean.
    double distanceScale = -1 / Math.log1p(-1 / workload.book().priceSpreadTicks());

    long[] templates = new long[2 * count];
    for (int index = 0; index < count; index++) {
      int firm = lane + firmIndexes[index] * workload.laneCount();
      templates[2 * index] =
          StepBatch.packHeader(firm, OrderType.LIMIT, sides[index])
              | (long) firmIndexes[index] << 28
              | packType(types[typeIndexes[index]], random.nextInt(CONVERSION_RANGE))
              | (random.nextDouble() < mix.cancelRecent() ? 1L << 62 : 0);
      int distance = (int) (1 + random.nextExponential() * distanceScale);
      templates[2 * index + 1] =
          StepBatch.packPriceQuantity(
              (2 * sides[index] - 1) * distance, 1 + random.nextInt(workload.book().maxQuantity()));
    }
    return templates;
  }

  static long getLimitHeader(long template) {
    return template & 0xFF_FFFF;
  }

  /** Returns the type of a request that does not stay a limit order. */
  static int getType(long template) {
    return (int) (template >>> 24) & 0xF;
  }

  static int getFirmIndex(long template) {
    return (int) (template >>> 28) & 0xFFF;
  }

  static int getConversionDraw(long template) {
    return (int) (template >>> DEFICIT_DRAW_SHIFT) & (CONVERSION_RANGE - 1);
  }

  /**
   * Returns 0 if the request is a limit order, and otherwise 1. It is converted if its draw at
   * {@code drawShift} is below {@code threshold}, which is at most {@link #CONVERSION_RANGE}.
   */
  static long getRewriteBit(long template, int drawShift, long threshold) {
    return (template ^ ((template >>> drawShift & (2 * CONVERSION_RANGE - 1)) - threshold)) >>> 63;
  }

  static boolean isRecent(long template) {
    return (template >>> 62 & 1) != 0;
  }

  /**
   * A deficit turns removing requests into limit orders, and a surplus limit orders into cancels.
   */
  private static long packType(int type, long draw) {
    boolean isLimit = type == OrderType.LIMIT;
    boolean isRemoving =
        type == OrderType.CANCEL || type == OrderType.IOC || type == OrderType.MARKET;
    return (long) (isLimit ? OrderType.CANCEL : type) << 24
        | (isRemoving ? draw : draw + CONVERSION_RANGE) << DEFICIT_DRAW_SHIFT
        | (isLimit ? draw : draw + CONVERSION_RANGE) << SURPLUS_DRAW_SHIFT
        | (isLimit ? 0 : 1L << 63);
  }

  /** Returns {@code count} indexes of {@code weights} in random order and in their proportions. */
  private static int[] drawIndexes(double[] weights, int count, SplittableRandom random) {
    double total = Arrays.stream(weights).sum();
    // A random offset keeps a weight below total / count from being rounded away on every lane.
    double offset = random.nextDouble();
    int[] indexes = new int[count];
    int weightIndex = 0;
    double cumulativeWeight = weights[0];
    for (int position = 0; position < count; position++) {
      while (weightIndex < weights.length - 1
          && (position + offset) / count * total >= cumulativeWeight) {
        cumulativeWeight += weights[++weightIndex];
      }
      int other = random.nextInt(position + 1);
      indexes[position] = indexes[other];
      indexes[other] = weightIndex;
    }
    return indexes;
  }
}
