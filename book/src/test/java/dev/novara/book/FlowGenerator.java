package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.collections.LongArrayList;

/**
 * Generates steps as the sequencer applies them under overload: in rounds grouped by lane, with
 * about half of each firm's ids missing. It applies them to a book of its own, so that every cancel
 * and replace names a resting order.
 */
final class FlowGenerator implements AutoCloseable {
  static final int ROUND_STEPS = 40;

  private static final int LANE_COUNT = 49;
  private static final int FIRM_COUNT = 300;
  private static final int RECENT_COUNT = 16;
  private static final double AGGRESSIVE_SHARE = 0.03;

  private final FlowShape shape;
  private final SplittableRandom random = new SplittableRandom(1);
  private final OrderBook book;
  private final double[] cumulativeWeights = new double[FIRM_COUNT];
  private final LongArrayList[] orderIds = new LongArrayList[FIRM_COUNT];
  private final StepBatch singleStep = new StepBatch(1);

  FlowGenerator(FlowShape shape) {
    this.shape = shape;
    book = new OrderBook(new VenueSettings(LANE_COUNT, FIRM_COUNT, shape.capacity()));
    Arrays.setAll(cumulativeWeights, firm -> Math.pow(firm + 1, -shape.firmZipf()));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    Arrays.setAll(orderIds, firm -> new LongArrayList());
  }

  /** Returns the book with every generated step applied. */
  OrderBook getBook() {
    return book;
  }

  StepBatch generatePreload() {
    var steps = new StepBatch(shape.restingCount());
    while (steps.getCount() < steps.getCapacity()) {
      addStep(steps, createLimit(chooseFirm()));
    }
    return steps;
  }

  StepBatch generateRounds(int roundCount) {
    var steps = new StepBatch(roundCount * ROUND_STEPS);
    int[] sortKeys = new int[ROUND_STEPS];
    for (int round = 0; round < roundCount; round++) {
      for (int index = 0; index < ROUND_STEPS; index++) {
        int firm = chooseFirm();
        sortKeys[index] = (firm % LANE_COUNT * ROUND_STEPS + index) * FIRM_COUNT + firm;
      }
      Arrays.sort(sortKeys);
      for (int sortKey : sortKeys) {
        addStep(steps, createStep(sortKey % FIRM_COUNT));
      }
    }
    return steps;
  }

  @Override
  public void close() {
    book.close();
  }

  private void addStep(StepBatch steps, Step step) {
    step.addTo(steps);
    singleStep.setCount(0);
    step.addTo(singleStep);
    book.applyAll(singleStep);
    if (findOrder(step.firm(), step.id()) != Layout.NULL) {
      orderIds[step.firm()].addLong(step.id());
    }
  }

  private Step createStep(int firm) {
    double draw = random.nextDouble();
    if (draw < AGGRESSIVE_SHARE) {
      int side = random.nextInt(2);
      int type = draw < AGGRESSIVE_SHARE / 10 ? OrderType.MARKET : OrderType.IOC;
      int quantity = 1 + (int) (random.nextExponential() * 0.75 * shape.maxQuantity());
      return new Step(
          firm, type, side, chooseId(firm), side == BUY ? Integer.MAX_VALUE : 1, quantity, 0);
    }
    // Feedback on the share of limits holds the book near its depth.
    double shortfall = 1 - (double) book.getRestingOrderCount() / shape.restingCount();
    boolean isReplace = draw < AGGRESSIVE_SHARE + shape.replaceShare();
    boolean isLimit = !isReplace && random.nextDouble() < 0.525 + 2 * shortfall;
    long target = isLimit ? Layout.NULL : takeTarget(firm);
    if (target == Layout.NULL) {
      return createLimit(firm);
    }
    if (!isReplace) {
      return Step.createCancel(firm, chooseId(firm), book.getSearch().getId(target));
    }
    int price = choosePrice(book.getSearch().getSide(target));
    return new Step(
        firm,
        OrderType.REPLACE,
        0,
        chooseId(firm),
        price,
        chooseQuantity(),
        book.getSearch().getId(target));
  }

  private Step createLimit(int firm) {
    int side = random.nextInt(2);
    return Step.createLimit(firm, chooseId(firm), side, choosePrice(side), chooseQuantity());
  }

  /** Removes a resting order from the firm's list and returns it, or NULL if it has none. */
  private long takeTarget(int firm) {
    LongArrayList ids = orderIds[firm];
    boolean isRecent = random.nextDouble() < shape.recentShare();
    long order = Layout.NULL;
    while (order == Layout.NULL && !ids.isEmpty()) {
      int recentStart = Math.max(0, ids.size() - RECENT_COUNT);
      int index = random.nextInt(isRecent ? recentStart : 0, ids.size());
      order = findOrder(firm, ids.getLong(index));
      if (index < recentStart) {
        // Only the newest ids need to stay in order, which keeps the removal O(1).
        ids.setLong(index, ids.getLong(recentStart - 1));
        index = recentStart - 1;
      }
      ids.removeAt(index);
    }
    return order;
  }

  private long findOrder(int firm, long id) {
    return book.findOrder(firm, id);
  }

  private int chooseFirm() {
    double weight = random.nextDouble() * cumulativeWeights[FIRM_COUNT - 1];
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index >= 0 ? index : -index - 1;
  }

  private long chooseId(int firm) {
    int shedCount = random.nextInt(4) == 0 ? random.nextInt(1, 8) : 0;
    return book.getLastOrderId(firm) + (1 + shedCount) * shape.idStride();
  }

  private int choosePrice(int side) {
    long stepCount = Math.max(0, book.getLastStep() - shape.restingCount());
    long midPrice = shape.midPrice() + (long) (stepCount * shape.driftTicksPerStep());
    long distance = 1 + (long) (random.nextExponential() * shape.spreadTicks());
    return Math.clamp(
        side == BUY ? midPrice - distance : midPrice + distance, 1, Integer.MAX_VALUE);
  }

  private int chooseQuantity() {
    return 1 + random.nextInt(shape.maxQuantity());
  }
}
