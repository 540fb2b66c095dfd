package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELF_TRADE_PREVENTION;
import static dev.novara.protocol.OrderFlags.SELL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class OrderBookPropertyTest {
  private static final int[] CAPACITIES = {1, 7, 60, 400, 400, 3000};
  private static final int[] CHECK_INTERVALS = {2, 5, 20, 60, 1000};
  private static final int STEP_COUNT = 1500;

  @Property(tries = 300, seed = "20270106", shrinking = ShrinkingMode.OFF)
  void matchesReferenceAcrossRollbacksAndSnapshots(@ForAll long seed) throws IOException {
    int capacity = CAPACITIES[Math.floorMod(seed, CAPACITIES.length)];
    compareWithReference(seed, capacity, new ReferenceBook(capacity));
  }

  @Example
  void comparisonDetectsFokThatCountsOwnOrders() {
    ReferenceBook faultyReference =
        new ReferenceBook(400) {
          @Override
          StepResult apply(Step step) {
            int flags =
                step.type() == OrderType.FOK ? step.flags() & ~SELF_TRADE_PREVENTION : step.flags();
            return super.apply(
                new Step(
                    step.firm(),
                    step.type(),
                    flags,
                    step.id(),
                    step.price(),
                    step.quantity(),
                    step.targetId()));
          }
        };
    assertThatThrownBy(() -> compareWithReference(1, 400, faultyReference))
        .isInstanceOf(AssertionError.class);
  }

  @Example
  void randomStepsReachEveryRejectionOfTheBook() {
    Set<Integer> codes = new HashSet<>();
    for (int seed = 0; seed < 30; seed++) {
      var reference = new ReferenceBook(60);
      var generator = new RandomSteps(new SplittableRandom(seed), reference);
      for (int index = 0; index < STEP_COUNT; index++) {
        codes.add(reference.apply(generator.createStep()).code());
      }
    }
    assertThat(codes)
        .contains(
            ResultCode.WOULD_CROSS,
            ResultCode.BOOK_FULL,
            ResultCode.HALTED,
            ResultCode.FIRM_SUSPENDED,
            ResultCode.QUANTITY_LIMIT,
            ResultCode.NOTIONAL_LIMIT,
            ResultCode.RESTING_ORDER_LIMIT,
            ResultCode.PRICE_BAND);
  }

  @Example
  void comparisonDetectsSkippedRollback() {
    ReferenceBook faultyReference =
        new ReferenceBook(400) {
          @Override
          void rollback() {}
        };
    assertThatThrownBy(() -> compareWithReference(1, 400, faultyReference))
        .isInstanceOf(AssertionError.class);
  }

  private static void compareWithReference(long seed, int capacity, ReferenceBook reference)
      throws IOException {
    var settings =
        new VenueSettings(ReferenceControls.LANE_COUNT, RandomSteps.FIRM_COUNT, capacity);
    var random = new SplittableRandom(seed);
    var generator = new RandomSteps(random, reference);
    List<Step> steps = new ArrayList<>();
    List<StepResult> firstResponses = new ArrayList<>();
    try (var book = new OrderBook(settings, seed)) {
      int checkInterval = CHECK_INTERVALS[random.nextInt(CHECK_INTERVALS.length)];
      for (int index = 0; index < STEP_COUNT; index++) {
        Step step = generator.createStep();
        StepResult expected = reference.apply(step);
        StepResult firstResponse = StepResult.startStep(book, step);
        if (random.nextInt(book.isPending() || step.type() == OrderType.CONTROL ? 3 : 10) == 0) {
          book.rollback();
          reference.rollback();
        } else {
          steps.add(step);
          firstResponses.add(firstResponse);
          assertThat(firstResponse.completeStep(book, step)).as("%s", step).isEqualTo(expected);
        }
        book.commit();
        reference.commit();
        if (random.nextInt(checkInterval) == 0) {
          if (random.nextInt(10) == 0) {
            assertSameState(book, reference);
          }
          if (random.nextInt(30) == 0) {
            book.readSnapshot(new ByteArrayInputStream(writeSnapshot(book)));
          }
        }
      }
      assertSameState(book, reference);
      assertBulkReplayAgrees(book, steps, firstResponses);
    }
  }

  private static void assertSameState(OrderBook book, ReferenceBook reference) {
    assertThat(book.getLastStep()).isEqualTo(reference.getLastStep());
    assertThat(book.getRestingOrderCount()).isEqualTo(reference.getOrders().size());
    assertThat(book.getDepth(BUY, Integer.MAX_VALUE)).isEqualTo(reference.getDepth(BUY));
    assertThat(book.getDepth(SELL, Integer.MAX_VALUE)).isEqualTo(reference.getDepth(SELL));
    VenueControls controls = book.getControls();
    ReferenceControls expected = reference.getControls();
    assertThat(controls.getFirmCount()).isEqualTo(expected.firms.size());
    long lastKeyStep = 0;
    for (int lane = 0; lane < ReferenceControls.LANE_COUNT; lane++) {
      assertThat(LaneOwner.decode(controls.getLaneOwner(lane)))
          .isEqualTo(expected.laneOwners.getOrDefault(lane, LaneOwner.decode(0)));
      assertThat(controls.getLaneKeyStep(lane))
          .isEqualTo(expected.laneKeySteps.getOrDefault(lane, 0L));
      lastKeyStep = Math.max(lastKeyStep, controls.getLaneKeyStep(lane));
    }
    for (int firm : expected.firms) {
      assertThat(controls.getLane(firm)).isEqualTo(firm % ReferenceControls.LANE_COUNT);
      assertThat(controls.getMaxRequestRate(firm))
          .isEqualTo(expected.getMaximum(firm, VenueLimit.MAX_REQUEST_RATE));
      assertThat(controls.getDisconnectTimeoutNanos(firm))
          .isEqualTo(expected.disconnectTimeouts.getOrDefault(firm, 0L));
      assertThat(controls.getFirmKeyStep(firm))
          .isEqualTo(expected.firmKeySteps.getOrDefault(firm, 0L));
      lastKeyStep = Math.max(lastKeyStep, controls.getFirmKeyStep(firm));
      assertThat(book.getLastOrderId(firm)).isEqualTo(reference.getLastId(firm));
      assertThat(book.getOpenOrders(firm)).isEqualTo(reference.getOpenOrders(firm));
    }
    assertThat(controls.getLastKeyStep()).isEqualTo(lastKeyStep);
  }

  /**
   * A replica has another hash seed and other round boundaries, and sees no rollback or snapshot.
   * Its first responses must still be equal, including which are PENDING and with what quantities.
   */
  private static void assertBulkReplayAgrees(
      OrderBook book, List<Step> steps, List<StepResult> firstResponses) throws IOException {
    var batch = new StepBatch(steps.size());
    steps.forEach(step -> step.addTo(batch));
    try (var replica = new OrderBook(book.getSettings(), 0)) {
      replica.applyAll(
          batch,
          (index, code, detail) -> {
            int removedPrice = replica.getRemovedPrice();
            assertThat(new StepResult(code, detail, removedPrice, StepResult.drainEvents(replica)))
                .isEqualTo(firstResponses.get(index));
          });
      assertThat(replica.computeStateHash()).isEqualTo(book.computeStateHash());
      assertThat(writeSnapshot(replica)).isEqualTo(writeSnapshot(book));
    }
  }

  static byte[] writeSnapshot(OrderBook book) throws IOException {
    var output = new ByteArrayOutputStream();
    book.writeSnapshot(output);
    return output.toByteArray();
  }
}
