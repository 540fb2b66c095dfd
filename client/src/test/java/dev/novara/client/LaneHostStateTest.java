package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.lane.SessionRecord;
import org.junit.jupiter.api.Test;

/** A client on a host whose responders do not run. */
final class LaneHostStateTest extends ClientStartFixture {
  @Test
  void eachOfferThatNoResponderAcceptsChangesTheSessionRecord() {
    settle();
    SessionRecord record = venue.getEventFiles().getSessionRecord(0);
    venue.clock.advance(ScriptedVenue.FINALITY_BOUND_NANOS);
    assertThat(client.offer(createOrder())).isEqualTo(OfferResult.CLOSED_INTERVAL);
    long firstWord = record.getSendAttemptWord();
    assertThat(firstWord).isNotZero();

    venue.clock.advance(1);
    var batch = new StepBatch(1);
    batch.add(0, OrderType.LIMIT, 0, 2, 100, 1, 0);
    assertThat(client.stageBatch(batch, venue.clock.nanoTime())).isZero();
    assertThat(record.getSendAttemptWord()).isNotIn(0L, firstWord);
  }

  @Test
  void eachHeartbeatWithAnUnansweredRequestChangesTheSessionRecord() {
    settle();
    SessionRecord record = venue.getEventFiles().getSessionRecord(0);
    assertThat(client.offer(createOrder())).isEqualTo(OfferResult.ENQUEUED);
    for (int count = 0; count < 2; count++) {
      long lastWord = record.getSendAttemptWord();
      venue.clock.advance(ScriptedVenue.FINALITY_BOUND_NANOS);
      client.poll();
      assertThat(record.getSendAttemptWord()).isNotEqualTo(lastWord);
    }
  }

  @Test
  void heartbeatsOfAnEarlierBootWithALongerUptimeDoNotConnectAClient() {
    venue.clock.advance(1000L * ScriptedVenue.FINALITY_BOUND_NANOS);
    settle();
    venue.clock.update(1_000_000_000);
    client = openClient(createOptions());
    client.poll();
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.DISCONNECTED);
  }
}
