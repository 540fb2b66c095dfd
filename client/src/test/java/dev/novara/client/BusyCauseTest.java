package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.lane.SheddingCause;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class BusyCauseTest implements LaneListener {
  private static final int BOUND_TICKS =
      ScriptedVenue.FINALITY_BOUND_NANOS / ScriptedVenue.TICK_NANOS;

  private final ScriptedVenue venue = new ScriptedVenue(64);
  private final LaneClientOptions options = new LaneClientOptions().setOpenCapacity(1024);
  private final MemorySegment state = venue.allocateState(options);
  private final List<BusyCause> causes = new ArrayList<>();
  private LaneClient client = venue.openClient(0, 0, state, this, options);
  private long lastId;

  @AfterEach
  void closeVenue() {
    venue.close();
  }

  @Test
  void appliedRequestHasNoCauseAndAnExpiredSlackIsADeadline() {
    send(createOrder());
    send(createOrder().setSlackNanos(1));
    assertThat(causes).containsExactly(BusyCause.NONE, BusyCause.DEADLINE);
  }

  @Test
  void closedGateIsFinality() {
    venue.closeGate();
    send(createOrder());
    assertThat(causes).containsExactly(BusyCause.FINALITY);
  }

  @Test
  void stoppedSequencerIsADeadlineUntilItsHeartbeatIsOld() {
    venue.setSequencerStopped(true);
    send(createOrder());
    runTicks(2 * BOUND_TICKS);
    send(createOrder());
    assertThat(causes).containsExactly(BusyCause.DEADLINE, BusyCause.NO_SEQUENCER);
  }

  @Test
  void hostWithOnlyAStandbyHasNoSequencer() {
    client = venue.openClient(1, 0, state, this, options);
    send(createOrder());
    assertThat(causes).containsExactly(BusyCause.NO_SEQUENCER);
  }

  @Test
  void requestOfAnEarlierClientHasAnUnknownCause() {
    client.offer(createOrder().setSlackNanos(1));
    client = venue.openClient(0, 0, state, this, options);
    runTicks(20);
    assertThat(causes).containsExactly(BusyCause.UNKNOWN);
  }

  @Test
  void overloadCountsOnlyForRequestsThatTheRoundCanHaveSeen() {
    venue.setSequencerStopped(true);
    venue.getControl().writeHints(venue.clock.nanoTime(), SheddingCause.OVERLOAD);
    send(createOrder());
    send(createOrder());
    assertThat(causes).containsExactly(BusyCause.OVERLOAD, BusyCause.DEADLINE);
  }

  @Override
  public void onResponse(Response response) {
    causes.add(response.getBusyCause());
  }

  @Override
  public void onBusyResponses(BusyResponses responses) {
    responses.deliverEach(this);
    assertThat(responses.getCause()).isEqualTo(causes.getLast());
  }

  private OrderRequest createOrder() {
    return new OrderRequest().setOrder(0, ++lastId, RequestType.IOC, Side.SELL, 100, 1);
  }

  private void send(OrderRequest request) {
    assertThat(client.offer(request)).isEqualTo(OfferResult.ENQUEUED);
    runTicks(20);
  }

  private void runTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      venue.tick();
      client.poll();
    }
  }
}
