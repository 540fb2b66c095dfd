package dev.novara.gateway.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.lane.LeaderLocation.RemotePosition;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class RemotePositionPollerTest {
  private Optional<RemotePosition> queryResult = Optional.empty();
  private final RemotePositionPoller poller =
      new RemotePositionPoller(() -> queryResult, Runnable::run, 0);
  private long nowNanos;

  @Test
  void theAwaitedStepDoesNotAdvanceWithTheVenue() {
    var first = new RemotePosition(2, 100);
    assertThat(completeQuery(first)).isEqualTo(first);
    assertThat(completeQuery(new RemotePosition(2, 200))).isEqualTo(first);
    assertThat(completeQuery(null)).isEqualTo(first);
  }

  @Test
  void aStepThatAnElectionDiscardsIsNoLongerAwaited() {
    completeQuery(new RemotePosition(2, 100));
    var elected = new RemotePosition(4, 90);
    assertThat(completeQuery(elected)).isEqualTo(elected);
  }

  @Test
  void aNewLaneClientNeedsANewQuery() {
    completeQuery(new RemotePosition(2, 100));
    poller.discardResults();
    assertThat(completeQuery(null)).isNull();
  }

  private RemotePosition completeQuery(RemotePosition result) {
    queryResult = Optional.ofNullable(result);
    nowNanos += RemotePositionPoller.QUERY_INTERVAL_NANOS;
    poller.pollPosition(nowNanos);
    return poller.pollPosition(nowNanos);
  }
}
