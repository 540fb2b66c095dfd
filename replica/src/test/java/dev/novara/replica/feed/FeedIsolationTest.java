package dev.novara.replica.feed;

import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELF_TRADE_PREVENTION;
import static dev.novara.protocol.OrderFlags.SELL;
import static dev.novara.protocol.feed.FeedFilter.ALL;
import static dev.novara.protocol.feed.FeedFilter.OWN_LANE;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.book.PriceLevel;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.feed.GeneratedLog.EventRow;
import dev.novara.replica.feed.GeneratedLog.StepRow;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a firm's key shows of other firms. Firms 0, 3 and 6 share a lane. */
class FeedIsolationTest extends FeedFixture {
  private static final Principal FIRM = Principal.ofFirm(3);

  @Test
  void firmSeesNoOtherFirmOfItsLane() {
    log.addRandomBlocks(40);
    applyLog();
    for (boolean isOwnOnly : new boolean[] {false, true}) {
      RecordingSubscriber subscriber = subscribe(FIRM, 1, isOwnOnly ? OWN_LANE : ALL);
      runUntilComplete(subscriber);
      assertThat(subscriber.rows).isEqualTo(log.getVisibleRows(firm -> firm == 3, 1, isOwnOnly));
    }
  }

  @Test
  void firmQueriesOnlyItsOwnOrdersAndCertificates() {
    log.addRestingOrders(3, 1);
    log.addRestingOrders(6, 1);
    applyLog();
    FeedQueries queries = openQueries(FIRM);

    assertThat(queries.getOpenOrders(3, 0, 0).orders()).hasSize(1);
    assertThat(queries.getCertificate(1, keys).statement().firm()).isEqualTo(3);
    assertThatThrownBy(() -> queries.getOpenOrders(6, 0, 0)).hasMessageContaining("other firms");
    assertThat(queries.getFirms(0)).containsExactly(3);
    assertThatThrownBy(() -> queries.getCertificate(2, keys)).hasMessageContaining("other firms");
  }

  @Test
  void rejectedOrUnfilledRequestOfAnotherFirmIsOnlyAStepNumber() {
    log.addRestingOrders(0, 200);
    log.addStep(0, OrderType.LIMIT, BUY, 200, 400, 7, 0);
    log.addStep(0, OrderType.POST_ONLY, BUY, 201, 500, 7, 0);
    log.addStep(0, OrderType.IOC, BUY, 202, 499, 7, 0);
    log.addStep(0, OrderType.MARKET, SELL, 203, 0, 7, 0);
    log.addStep(0, OrderType.REPLACE, 0, 204, 501, 7, 999);
    log.addStep(6, OrderType.MASS_CANCEL, 0, 1, 0, 0, 0);
    // A long order that ends without a trade.
    log.addStep(0, OrderType.FOK, BUY | SELF_TRADE_PREVENTION, 205, 500, 7, 0);
    log.sealBlock();
    assertThat(((EventRow) log.rows.getLast()).kind()).isEqualTo(EventBatch.COMPLETE);
    applyLog();

    RecordingSubscriber subscriber = subscribe(FIRM, 201, ALL);
    runUntilComplete(subscriber);

    assertThat(subscriber.rows)
        .isEqualTo(
            LongStream.rangeClosed(201, 207).mapToObj(FeedIsolationTest::createBlankRow).toList());
  }

  @Test
  void controlStepIsPublicOnlyIfItConcernsAllFirms() {
    log.addControlStep(ControlKind.HALT, 0, 0);
    log.addControlStep(ControlKind.SUSPEND_FIRM, 3, 0);
    log.addControlStep(ControlKind.REVOKE_LANE_KEY, 0, 1);
    log.addControlStep(ControlKind.SUSPEND_FIRM, 0, 0);
    applyLog();
    RecordingSubscriber all = subscribe(Principal.ofFirm(0), 1, ALL);
    RecordingSubscriber own = subscribe(Principal.ofFirm(0), 1, OWN_LANE);
    List.of(all, own).forEach(this::runUntilComplete);

    assertThat(all.rows)
        .containsExactly(log.rows.get(0), createBlankRow(2), createBlankRow(3), log.rows.get(3));
    assertThat(own.rows).containsExactly(log.rows.get(3));
  }

  @Test
  void completionOfACloseIsShownWithItsStepAndNamesNoFirm() {
    log.addControlStep(ControlKind.CLOSE, 0, 0);
    applyLog();
    var completion =
        new EventRow(1, 2, EventBatch.COMPLETE, FeedRecord.HIDDEN_FIRM, 0, 0, 0, 0, 0, 0);

    // Firm 65535 would belong to lane 0.
    for (Principal key :
        List.of(Principal.ofFirm(0), FIRM, Principal.ofLane(0), Principal.ofLane(1))) {
      RecordingSubscriber all = subscribe(key, 1, ALL);
      RecordingSubscriber own = subscribe(key, 1, OWN_LANE);
      List.of(all, own).forEach(this::runUntilComplete);

      assertThat(all.rows).containsExactly(log.rows.getFirst(), completion);
      assertThat(own.rows).isEmpty();
    }
  }

  @Test
  void levelChangesGiveTheBookUnderEveryKey() {
    List<RecordingSubscriber> subscribers =
        List.of(
            subscribe(FIRM, 1, ALL),
            subscribe(Principal.ofLane(2), 1, ALL),
            subscribe(Principal.OPERATOR, 1, ALL));
    for (int round = 0; round < 20; round++) {
      log.addRandomBlocks(3);
      assertLevelsEqualBook(subscribers);
    }
    log.addStep(5, OrderType.LIMIT, SELL, 1_000_000, 800, 5, 0);
    log.addStep(5, OrderType.REPLACE, OrderFlags.KEEP_QUANTITY, 1_000_001, 801, 9, 1_000_000);
    log.addControlStep(ControlKind.CANCEL_ALL, 6, 0);
    assertLevelsEqualBook(subscribers);
    // A limit and a replace that sweep, and then rest as long orders.
    log.addRestingOrders(1, 100);
    log.addStep(2, OrderType.LIMIT, BUY, 1_000_000, 600, 1_000_000, 0);
    log.sealBlock();
    assertLevelsEqualBook(subscribers);
    log.addStep(2, OrderType.CANCEL, 0, 1_000_001, 0, 0, 1_000_000);
    for (int id = 1_000_002; id < 1_000_100; id++) {
      log.addStep(2, OrderType.LIMIT, BUY, id, 400, 1, 0);
    }
    log.addStep(4, OrderType.LIMIT, SELL, 1_000_000, 700, 5, 0);
    log.addStep(4, OrderType.REPLACE, 0, 1_000_001, 399, 500, 1_000_000);
    log.sealBlock();
    assertThat(((EventRow) log.rows.getLast()).kind()).isEqualTo(EventBatch.COMPLETE);
    assertLevelsEqualBook(subscribers);
  }

  private static StepRow createBlankRow(long step) {
    return new StepRow(step, 2, FeedRecord.HIDDEN_FIRM, 0, 0, 0, 0, 0, 0, 0, 0, 0);
  }

  private void assertLevelsEqualBook(List<RecordingSubscriber> subscribers) {
    applyLog();
    for (RecordingSubscriber subscriber : subscribers) {
      runUntilComplete(subscriber);
      for (int side : new int[] {BUY, SELL}) {
        assertThat(subscriber.levelsBySide.get(side))
            .isEqualTo(
                log.book.getDepth(side, 1000).stream()
                    .collect(toMap(PriceLevel::price, PriceLevel::quantity)));
      }
    }
  }
}
