package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When the work after a commit is done, and what it loads, on one long queue of old asks. */
final class MaintenanceTest {
  private static final int ORDER_COUNT = 40_000;
  private static final int PRICE = 100;
  private static final int MAKER_FIRM = 0;
  private static final int TAKER_FIRM = 1;

  private final BookDriver driver = new BookDriver(2 * ORDER_COUNT);
  private final OrderBook book = driver.book;

  @BeforeEach
  void createQueue() {
    var steps = new StepBatch(ORDER_COUNT);
    for (int id = 1; id <= ORDER_COUNT; id++) {
      steps.add(MAKER_FIRM, OrderType.LIMIT, SELL, id, PRICE, 1, 0);
    }
    book.applyAll(steps);
  }

  @AfterEach
  void closeBook() {
    driver.close();
  }

  @Test
  void onePauseOfASteadyLoadDoesNotPostponeTheMaintenance() {
    countCancelsUntilMaintenance();
    book.commit();
    assertThat(countCancelsUntilMaintenance()).isLessThanOrEqualTo(8);
    assertThat(countCancelsUntilMaintenance()).isLessThanOrEqualTo(8);
  }

  @Test
  void quietSpellPostponesTheMaintenanceToTheEndOfABurst() {
    book.commit();
    book.commit();
    assertThat(countCancelsUntilMaintenance()).isGreaterThan(100);
  }

  @Test
  void cursorStaysAFewOrdersAheadOfTakersThatAreOftenRolledBack() {
    for (int count = 0; count < 1000; count++) {
      createTaker().applyTo(book);
      book.rollback();
      takeOrder();
    }
    assertThat(getLeadCount()).isBetween(8L, 20L);
  }

  @Test
  void cursorReturnsAfterCancelsHaveOvertakenIt() {
    for (int count = 0; count < 100; count++) {
      takeOrder();
    }
    for (int count = 0; count < 100; count++) {
      driver.applyCancel(MAKER_FIRM, getBestId());
    }
    for (int count = 0; count < 100; count++) {
      takeOrder();
    }
    assertThat(getLeadCount()).isBetween(8L, 20L);
  }

  private Step createTaker() {
    return driver.createStep(TAKER_FIRM, OrderType.IOC, BUY, PRICE, 2);
  }

  /** Fills two orders, after as many sweeps as a sequencer makes for them. */
  private void takeOrder() {
    for (int count = 0; count < 4; count++) {
      book.prefetchMakers();
    }
    driver.applyStep(createTaker());
  }

  private long getLeadCount() {
    book.prefetchMakers();
    return book.getSearch().getId(book.getMaintenance().getMakers(SELL).getLeadOrder())
        - getBestId();
  }

  private long getBestId() {
    return book.getSearch().getId(book.getSearch().findBestOrder(SELL));
  }

  /** Cancels old orders in batches of one, up to the first whose commit maintains the book. */
  private int countCancelsUntilMaintenance() {
    for (int count = 1; ; count++) {
      Step.createCancel(MAKER_FIRM, book.getLastOrderId(MAKER_FIRM) + 1, getBestId()).applyTo(book);
      boolean isDue = book.isMaintenanceDue();
      book.commit();
      if (isDue) {
        return count;
      }
    }
  }
}
