package dev.novara.replica.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.List;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The replica has written its whole backlog into a slow link's buffers, with one FINALITY. */
final class SlowLinkTest {
  private static final long TIMEOUT_NANOS = 1000;

  private final ScriptedNetwork network = new ScriptedNetwork(Principal.ofReplica(0));
  private final CachedNanoClock clock = new CachedNanoClock();
  private final FeedClient client =
      new FeedClient(
          network,
          clock,
          List.of(InetSocketAddress.createUnresolved("replica0", 1)),
          0,
          TIMEOUT_NANOS,
          new FeedListener() {});

  @Test
  void leavesAReplicaWhoseRecordsArriveSlowlyWithoutAHeartbeat() {
    client.subscribe(1, FeedFilter.OWN_LANE);
    client.poll(0);
    sendMessage(FeedMessages.FINALITY, FeedMessages.FINALITY_BYTES, 1000);

    for (int step = 1; step <= 21; step++) {
      clock.advance(TIMEOUT_NANOS / 2);
      sendMessage(FeedMessages.RECORDS, FeedMessages.RECORDS_OFFSET, step);
    }

    assertThat(client.getLastFailure()).isEqualTo("replica0: the records arrive too slowly");
  }

  @Test
  void isNotCurrentWhileABacklogOfHeartbeatsArrivesInSmallReads() {
    client.subscribe(1, FeedFilter.OWN_LANE);
    client.poll(0);

    for (int step = 1; step <= 30; step++) {
      clock.advance(TIMEOUT_NANOS / 10);
      sendMessage(FeedMessages.FINALITY, FeedMessages.FINALITY_BYTES, step);
      sendMessage(FeedMessages.RECORDS, FeedMessages.RECORDS_OFFSET, step);
      assertThat(client.isCurrent()).as("at step %d", step).isEqualTo(step < 10);
    }

    assertThat(client.getLastFailure()).isEmpty();
  }

  private void sendMessage(int type, int length, long step) {
    int requestId =
        network.outbound.stream()
            .map(bytes -> FeedRequest.decode(new UnsafeBuffer(bytes), 0, bytes.length))
            .filter(request -> request.type() == FeedRequest.SUBSCRIBE)
            .toList()
            .getLast()
            .requestId();
    var message = new UnsafeBuffer(new byte[length]);
    FeedMessages.putHeader(message, type, 1, requestId);
    message.putLong(FeedMessages.STEP_OFFSET, step, LITTLE_ENDIAN);
    network.inbound.add(message.byteArray());
    client.poll(0);
  }
}
