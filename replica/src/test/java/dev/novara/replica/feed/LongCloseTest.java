package dev.novara.replica.feed;

import static dev.novara.protocol.feed.FeedFilter.OWN_LANE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.net.Principal;
import dev.novara.replica.feed.GeneratedLog.EventRow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A close whose events exceed the rings many times. Firm {@code n} is on lane {@code n}. */
class LongCloseTest extends FeedFixture {
  private static final int FIRM_COUNT = 3;
  private static final int ORDERS_PER_FIRM = 3000;

  @BeforeEach
  void stopOtherReplicas() {
    replicas.subList(1, replicas.size()).forEach(ScriptedReplica::stop);
  }

  @Test
  void oneReplayServesAllLanes() {
    ScriptedReplica replica = replicas.getFirst();
    replica.stop();
    // A lane skips up to half a replay's ring in a cycle, but reads only a quarter of the live one.
    replica.settings =
        new FeedSettings(
            SNAPSHOT_INTERVAL_STEPS,
            60_000_000_000L,
            100_000,
            256,
            3,
            1024,
            1,
            20_000_000,
            2_000_000);
    replica.start();
    long closeStep = addClose(ORDERS_PER_FIRM);
    applyLog();
    replica.isReplayBlocked = true;
    List<RecordingSubscriber> lanes =
        IntStream.range(0, FIRM_COUNT).mapToObj(lane -> subscribeLane(lane, closeStep)).toList();
    runUntil(() -> lanes.stream().allMatch(lane -> lane.finalStep == closeStep));
    replica.isReplayBlocked = false;

    lanes.forEach(this::runUntilComplete);

    assertThat(replica.getCounter(FeedAgents.REPLAYS_COUNTER)).as("replay count").isEqualTo(1);
    for (int lane = 0; lane < FIRM_COUNT; lane++) {
      assertThat(listCanceledIds(lanes.get(lane), lane))
          .doesNotHaveDuplicates()
          .hasSize(ORDERS_PER_FIRM);
    }
  }

  /** Passing the events before its position takes longer than the shortest time slice. */
  @Test
  void aSubscriberThatIsPreemptedInsideTheStepCompletesIt() {
    int orderCount = 20_000;
    long closeStep = addClose(orderCount);
    applyLog();
    RecordingSubscriber lane = subscribeLane(FIRM_COUNT - 1, closeStep);
    RecordingSubscriber rival = subscribe(Principal.OPERATOR, 1, OWN_LANE);

    runUntil(
        () -> {
          if (rival.progressStep > 500) {
            rival.progressStep = 0;
            rival.finalStep = 0;
            rival.rows.clear();
            rival.client.subscribe(1, OWN_LANE);
          }
          return lane.progressStep == closeStep;
        });

    assertThat(listCanceledIds(lane, FIRM_COUNT - 1)).doesNotHaveDuplicates().hasSize(orderCount);
  }

  @Test
  void aLaneSeesProgressDuringTheEventsOfOtherLanes() {
    long closeStep = addClose(ORDERS_PER_FIRM);
    applyLog();
    RecordingSubscriber lane = subscribeLane(FIRM_COUNT - 1, closeStep);

    runUntil(lane.client::isInLongStep);

    assertThat(listCanceledIds(lane, FIRM_COUNT - 1)).isEmpty();
    runUntilComplete(lane);
    assertThat(lane.client.isInLongStep()).isFalse();
  }

  @Test
  void theApplierPublishesEachEventBeforeItIsOverwritten() {
    addClose(ORDERS_PER_FIRM);
    applyLog();
    List<Long> unpublishedCounts = new ArrayList<>();
    try (var ring =
            new FeedRecordRing(4096) {
              @Override
              void publish(long lastCompleteStep) {
                unpublishedCounts.add(getWritePosition() - getEndPosition());
                super.publish(lastCompleteStep);
              }
            };
        var follower = new BookFollower(GeneratedLog.VENUE, replicas.getFirst().directory, ring)) {
      follower.restoreBook(0);
      ring.restart(1);
      while (follower.readBlock()) {
        follower.recordBlock();
      }

      assertThat(ring.getCompleteStep()).isEqualTo(log.getLastStep());
      assertThat(unpublishedCounts).allMatch(count -> count < ring.getRetainedCount());
    }
  }

  @Test
  void theApplierRecordsACloseWithoutASubscriber() {
    addDayOrders(ORDERS_PER_FIRM);
    applyLog();
    // The records of a block with this many steps are deferred.
    for (int index = 1; index <= 5; index++) {
      log.addStep(FIRM_COUNT, OrderType.LIMIT, 0, index, 100, 1, 0);
    }
    long closeStep = log.addControlStep(ControlKind.CLOSE, 0, 0);
    applyLog();

    FeedRecordRing ring = replicas.getFirst().feed.getApplier().getRing();
    assertThat(ring.findPosition(closeStep, FIRM_COUNT * ORDERS_PER_FIRM, 0))
        .isNotEqualTo(FeedRecordRing.NOT_FOUND);
  }

  private long addClose(int ordersPerFirm) {
    addDayOrders(ordersPerFirm);
    return log.addControlStep(ControlKind.CLOSE, 0, 0);
  }

  private void addDayOrders(int ordersPerFirm) {
    for (int firm = 0; firm < FIRM_COUNT; firm++) {
      for (int id = 1; id <= ordersPerFirm; id++) {
        log.addStep(firm, OrderType.LIMIT, OrderFlags.DAY, id, 100, 1, 0);
      }
    }
    log.sealBlock();
  }

  private RecordingSubscriber subscribeLane(int lane, long fromStep) {
    return subscribe(Principal.ofLane(lane), fromStep, OWN_LANE);
  }

  private static List<Long> listCanceledIds(RecordingSubscriber subscriber, int firm) {
    return subscriber.rows.stream()
        .filter(row -> row instanceof EventRow event && event.makerFirm() == firm)
        .map(row -> ((EventRow) row).makerId())
        .toList();
  }
}
