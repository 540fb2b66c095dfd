package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.book.OrderBook;
import dev.novara.book.PriceLevel;
import dev.novara.client.DepthBook;
import dev.novara.client.Side;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.Depth;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.feed.GeneratedLog.StepRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DepthBookTest extends FeedFixture {
  private static final Principal READER = Principal.ofLane(1);

  private final OrderBook expectedBook = new OrderBook(GeneratedLog.VENUE);
  private int rowIndex;

  @AfterEach
  void closeBook() {
    expectedBook.close();
  }

  @Test
  void joinsPagesOfDifferentStepsAndFollowsTheLogThroughAReplicaFailure() {
    log.addRandomBlocks(10);
    applyLog();
    Runnable addSteps =
        () -> {
          log.addRandomBlocks(1);
          finalizeLog();
          runCycles(1);
        };
    var book =
        new DepthBook(openQueries(READER, addSteps), 2, listener -> openClient(READER, listener));
    assertThat(book.isLoaded()).isFalse();
    runUntil(() -> book.poll(0) >= 0 && book.isLoaded());

    Map<Side, Map<Integer, Long>> copies =
        Map.of(
            Side.BUY,
            new HashMap<>(book.getLevels(Side.BUY)),
            Side.SELL,
            new HashMap<>(book.getLevels(Side.SELL)));
    book.setListener(
        (step, side, price, quantity) -> {
          assertThat(book.getStep()).isGreaterThanOrEqualTo(step);
          assertEqualToLog(book);
          copies.get(side).compute(price, (_, _) -> quantity == 0 ? null : quantity);
        });
    for (int round = 0; round < 20; round++) {
      log.addRandomBlocks(3);
      if (round == 10) {
        log.addSweep(3000);
        log.startEpoch();
      }
      finalizeLog();
      runCycles(2);
      book.poll(0);
      if (round == 10) {
        replicas.getFirst().stop();
      }
    }
    followLog(book);
    copies.forEach((side, copy) -> assertThat(copy).isEqualTo(book.getLevels(side)));
  }

  @Test
  void holdsMoreLevelsThanOneQueryReturnsAndTheExtremePrices() {
    int levelCount = 2 * Depth.MAX_LEVEL_COUNT;
    for (int index = 0; index < levelCount; index++) {
      log.addStep(2, OrderType.LIMIT, OrderFlags.BUY, index + 1, index + 1, Integer.MAX_VALUE, 0);
      log.addStep(3, OrderType.LIMIT, OrderFlags.SELL, index + 1, Integer.MAX_VALUE - index, 1, 0);
    }
    log.addStep(5, OrderType.LIMIT, OrderFlags.BUY, 1, 1, Integer.MAX_VALUE, 0);
    log.sealBlock();
    applyLog();
    DepthBook book = openBook();
    followLog(book);
    assertThat(book.getLevels(Side.SELL)).hasSize(levelCount);
    assertThat(book.getLevels(Side.BUY)).containsEntry(1, 2L * Integer.MAX_VALUE);
    assertThat(book.getBestPrice(Side.BUY, 0)).isEqualTo(levelCount);
  }

  @Test
  void losesNoStepWhenItsListenerThrows() {
    applyLog();
    DepthBook book = openBook();
    assertThat(book.getBestPrice(Side.SELL, 7)).isEqualTo(7);
    var callCount = new AtomicInteger();
    book.setListener(
        (_, _, _, _) -> {
          if (callCount.incrementAndGet() == 20) {
            throw new IllegalStateException("call 20 fails");
          }
        });
    log.addRandomBlocks(10);
    applyLog();
    assertThatThrownBy(() -> followLog(book)).hasMessage("call 20 fails");
    followLog(book);
  }

  @Test
  void reportsEveryLevelOfAStepWhoseFirstCallbackThrew() {
    applyLog();
    DepthBook book = openBook();
    for (int price = 101; price <= 103; price++) {
      log.addStep(2, OrderType.LIMIT, OrderFlags.SELL, price, price, 1, 0);
    }
    log.sealBlock();
    applyLog();
    followLog(book);
    List<Integer> prices = new ArrayList<>();
    book.setListener(
        (_, _, price, _) -> {
          prices.add(price);
          if (prices.size() == 1) {
            throw new IllegalStateException("call 1 fails");
          }
        });
    log.addStep(3, OrderType.IOC, OrderFlags.BUY, 1, 103, 3, 0);
    log.sealBlock();
    applyLog();
    assertThatThrownBy(() -> followLog(book)).hasMessage("call 1 fails");
    book.poll(0);
    assertThat(prices).containsExactly(101, 101, 102, 103);
  }

  @Test
  void nestedPollIsRefusedAndRepeatsNoLevel() {
    applyLog();
    DepthBook book = openBook();
    List<Integer> prices = new ArrayList<>();
    book.setListener(
        (_, _, price, _) -> {
          prices.add(price);
          if (prices.size() == 1) {
            assertThatThrownBy(() -> book.poll(0)).hasMessage("a callback must not call poll");
          }
        });
    log.addStep(2, OrderType.LIMIT, OrderFlags.SELL, 1, 101, 1, 0);
    log.addStep(2, OrderType.LIMIT, OrderFlags.SELL, 2, 102, 1, 0);
    log.sealBlock();
    applyLog();

    followLog(book);

    assertThat(prices).containsExactly(101, 102);
  }

  @Test
  void listenerMayCloseTheBook() {
    applyLog();
    DepthBook book = openBook();
    followLog(book);
    var callCount = new AtomicInteger();
    book.setListener(
        (_, _, _, _) -> {
          callCount.incrementAndGet();
          book.close();
        });
    log.addStep(2, OrderType.LIMIT, OrderFlags.SELL, 1, 101, 1, 0);
    log.sealBlock();
    applyLog();

    runUntil(() -> book.poll(0) > 0 && callCount.get() > 0);

    assertThat(callCount).hasValue(1);
  }

  @Test
  void listenerThatClosesTheBookInARepeatGetsNoFurtherLevel() {
    log.addStep(2, OrderType.LIMIT, OrderFlags.SELL, 1, 101, 1, 0);
    log.addStep(2, OrderType.LIMIT, OrderFlags.SELL, 2, 102, 1, 0);
    log.sealBlock();
    applyLog();
    DepthBook book = openBook();
    followLog(book);
    var callCount = new AtomicInteger();
    book.setListener(
        (_, _, _, _) -> {
          if (callCount.incrementAndGet() == 1) {
            throw new IllegalStateException("the first call fails");
          }
          book.close();
        });
    log.addStep(2, OrderType.MASS_CANCEL, 0, 3, 0, 0, 0);
    log.sealBlock();
    applyLog();
    assertThatThrownBy(() -> runUntil(() -> book.poll(0) < 0)).hasMessage("the first call fails");

    book.poll(0);

    assertThat(callCount).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noticesARestoreOfItsSnapshotBeforeItsFirstPoll(boolean isFirstPageKept) {
    log.addRandomBlocks(10);
    applyLog();
    Runnable addSteps =
        () -> {
          log.addRandomBlocks(1);
          finalizeLog();
          runCycles(1);
        };
    var book =
        new DepthBook(openQueries(READER, addSteps), 1, listener -> openClient(READER, listener));
    try (var restored = new GeneratedLog(1)) {
      while (restored.getLastStep() < (isFirstPageKept ? book.getStep() : 1)) {
        restored.addRandomBlocks(1);
      }
      restored.startIncarnation();
      restored.addRestingOrders(1, (int) log.getLastStep());
      replaceReplicas(restored);
    }

    assertThatThrownBy(() -> runUntil(() -> book.poll(0) >= 0 && book.isCurrent()))
        .isInstanceOf(HistoryDivergedException.class);
    assertThatThrownBy(() -> book.poll(0)).isInstanceOf(HistoryDivergedException.class);
    assertThat(book.isCurrent()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void followsRestoresThatKeepItsSnapshot(int restoredBlockCount) {
    log.addRandomBlocks(3);
    log.startIncarnation();
    log.addRandomBlocks(restoredBlockCount);
    applyLog();
    DepthBook book = openBook();
    log.startIncarnation();
    log.addRandomBlocks(3);
    applyLog();

    followLog(book);
  }

  private void replaceReplicas(GeneratedLog source) {
    replicas.forEach(ScriptedReplica::stop);
    replicas.clear();
    startReplicas();
    replicas.forEach(replica -> replica.finalizeBlocks(source));
  }

  private DepthBook openBook() {
    return new DepthBook(
        openQueries(READER), Depth.MAX_LEVEL_COUNT, listener -> openClient(READER, listener));
  }

  private void followLog(DepthBook book) {
    runUntil(
        () -> {
          book.poll(0);
          assertEqualToLog(book);
          return book.getStep() == log.getLastStep();
        });
  }

  private void assertEqualToLog(DepthBook book) {
    var steps = new StepBatch(1);
    while (expectedBook.getLastStep() < book.getStep()) {
      if (log.rows.get(rowIndex++) instanceof StepRow row) {
        steps.setCount(0);
        steps.add(
            row.firm(),
            row.type(),
            row.flags(),
            row.orderId(),
            row.price(),
            row.quantity(),
            row.targetId());
        expectedBook.applyAll(steps);
      }
    }
    assertThat(listLevels(book, Side.BUY))
        .isEqualTo(expectedBook.getDepth(OrderFlags.BUY, Integer.MAX_VALUE));
    assertThat(listLevels(book, Side.SELL))
        .isEqualTo(expectedBook.getDepth(OrderFlags.SELL, Integer.MAX_VALUE));
  }

  private static List<PriceLevel> listLevels(DepthBook book, Side side) {
    return book.getLevels(side).entrySet().stream()
        .map(level -> new PriceLevel(level.getKey(), level.getValue()))
        .toList();
  }
}
