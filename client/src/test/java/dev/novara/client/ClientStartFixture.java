package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.lane.SharedMemory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;

/** The consecutive clients of firm 0 on one state, and a listener that notes their outcomes. */
abstract class ClientStartFixture implements LaneListener {
  static final int SETTLE_TICKS = 60;
  static final int BOOT_ID_OFFSET = 400;

  /** Runs before each load from a control block or a lane. */
  Runnable loadListener = () -> {};

  final ScriptedVenue venue =
      new ScriptedVenue(
          64,
          new SharedMemory() {
            @Override
            public long getLong(long address) {
              loadListener.run();
              return super.getLong(address);
            }

            @Override
            public long getLongAcquire(long address) {
              loadListener.run();
              return super.getLongAcquire(address);
            }
          });
  final OrderRequest request = new OrderRequest();
  final List<String> lines = new ArrayList<>();
  final Map<Long, Set<String>> namesByResponse = new HashMap<>();
  final Map<Long, Set<String>> namesByEvent = new HashMap<>();
  MemorySegment state = venue.allocateState(createOptions());
  LaneClient client = openClient(createOptions());
  long lastId;

  @AfterEach
  void closeVenue() {
    venue.close();
  }

  @Override
  public void onResponse(Response response) {
    namesByResponse
        .computeIfAbsent(response.getSequence(), _ -> new HashSet<>())
        .add(response.getStatus() + " " + response.getClientOrderId());
  }

  @Override
  public void onEvent(OrderEvent event) {
    namesByEvent
        .computeIfAbsent(event.getSequence(), _ -> new HashSet<>())
        .add(event.getEpoch() + " " + event.getStep());
  }

  @Override
  public void onFinal(Response response) {
    lines.add("FINAL " + response.getStep());
  }

  @Override
  public void onRevoked(Response response) {
    lines.add("REVOKED " + response.getStep());
  }

  @Override
  public void onEventFinal(OrderEvent event) {
    lines.add("FILL at " + event.getStep());
  }

  @Override
  public void onEventRevoked(OrderEvent event) {
    lines.add("REVOKED FILL at " + event.getStep());
  }

  @Override
  public void onStepsRevoked(RevokedSteps steps) {}

  @Override
  public void onEventGap(long firstStep, long lastStep) {
    lines.add("GAP " + firstStep + "-" + lastStep);
  }

  @Override
  public void onReplayedStep(FeedStep step) {
    lines.add("REPLAYED " + step.getStep());
  }

  static void assertDivergence(ThrowingCallable action, long expectedStep) {
    assertThatThrownBy(action)
        .hasMessageContaining("the last common step is " + expectedStep)
        .isInstanceOfSatisfying(
            HistoryDivergedException.class,
            exception -> assertThat(exception.getLastCommonStep()).isEqualTo(expectedStep));
  }

  void assertRefusal(ResumePoint point, long expectedStep) {
    assertThatThrownBy(() -> resumeClient(point))
        .hasMessageContaining("resume from step " + (expectedStep + 1))
        .isInstanceOfSatisfying(
            HistoryDivergedException.class,
            exception -> assertThat(exception.getLastCommonStep()).isEqualTo(expectedStep));
  }

  static LaneClientOptions createOptions() {
    return new LaneClientOptions().setOpenCapacity(16);
  }

  ScriptedFeed createFeed() {
    return new ScriptedFeed(venue, 0, () -> 3);
  }

  LaneClient openClient(LaneClientOptions options) {
    return venue.openClient(0, 0, state, this, options);
  }

  void resumeClient(ResumePoint point) {
    client = openClient(createOptions().setFeed(createFeed()).setResumePoint(point));
    settle();
  }

  void loseState() {
    state = venue.allocateState(createOptions());
    lines.clear();
  }

  OrderRequest createOrder() {
    return request.setOrder(0, ++lastId, RequestType.LIMIT, Side.SELL, 100, 10);
  }

  void restOrder() {
    settle();
    assertThat(client.offer(createOrder())).isEqualTo(OfferResult.ENQUEUED);
    settle();
  }

  /** Leaves orders open at steps 2 and 4, and fills at steps 3 and 5. */
  ResumePoint leaveStepsOpen() {
    restOrder();
    for (int count = 0; count < 2; count++) {
      client.offer(createOrder());
      pollClient();
      sendOpenFill();
      pollClient();
    }
    lines.clear();
    return client.getResumePoint();
  }

  /** Makes a fill by firm 1 final, without a poll of the client. */
  void fillOrder() {
    sendFill();
    venue.finalizeAll();
  }

  void sendFill() {
    venue.finalizeAll();
    sendOpenFill();
  }

  void sendOpenFill() {
    runTicks();
    LaneClient taker =
        venue.openClient(0, 1, venue.allocateState(createOptions()), _ -> {}, createOptions());
    assertThat(taker.offer(request.setOrder(1, ++lastId, RequestType.MARKET, Side.BUY, 0, 1)))
        .isEqualTo(OfferResult.ENQUEUED);
    runTicks();
  }

  void runTicks() {
    venue.tick();
    venue.tick();
  }

  void pollClient() {
    for (int count = 0; count < SETTLE_TICKS / 5; count++) {
      runTicks();
      client.poll();
    }
  }

  void settle() {
    for (int count = 0; count < SETTLE_TICKS; count++) {
      venue.finalizeAll();
      venue.tick();
      client.poll();
    }
  }
}
