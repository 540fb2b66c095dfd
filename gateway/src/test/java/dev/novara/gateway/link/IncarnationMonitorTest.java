package dev.novara.gateway.link;

import static dev.novara.protocol.ingress.IngressMessages.DUE_CANCEL;
import static dev.novara.protocol.ingress.IngressMessages.DUE_CANCEL_REPORT;
import static dev.novara.protocol.ingress.IngressMessages.STATUS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.Incarnations;
import dev.novara.protocol.ingress.ScriptedLinks;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The live venue has been restored once, and its first epoch since then has the id 7. */
final class IncarnationMonitorTest {
  private static final int LIVE_EPOCH = Incarnations.getInitialPromise(1) + 2;

  private final ScriptedLinks links = new ScriptedLinks();
  private final ScriptedLinks.Sequencer live = links.new Sequencer();
  private final ScriptedLinks.Sequencer other = links.new Sequencer();
  private CompletableFuture<Long> answer =
      CompletableFuture.completedFuture(Incarnations.getId(LIVE_EPOCH, 7));
  private int queryCount;
  private long nowNanos;
  private final IncarnationMonitor monitor =
      new IncarnationMonitor(links.endpoint, this::startQuery, 0);

  @ParameterizedTest
  @CsvSource({"2, 9, true", "2, 0, true", "1, 9, true", "2, 9, false", "1, 9, false"})
  void sequencerOfARehearsedRestoreGetsNoBind(int generation, int id, boolean isLiveFirst) {
    if (isLiveFirst) {
      sendStatus(live, LIVE_EPOCH, 7);
      runQuery();
    }
    sendStatus(other, Incarnations.getInitialPromise(generation) + 5, id);
    if (!isLiveFirst) {
      runQuery();
    }
    sendStatus(live, LIVE_EPOCH, 7);
    assertThat(links.endpoint.getLeaderEpoch()).isEqualTo(LIVE_EPOCH);

    sendStatus(live, 0, 7);
    sendStatus(other, Incarnations.getInitialPromise(generation) + 6, id);
    runQuery();
    assertThat(links.endpoint.getLeaderEpoch()).isZero();
  }

  @Test
  void decisionToCancelOfARehearsedRestoreDoesNotReachTheLiveSequencer() {
    sendStatus(live, LIVE_EPOCH, 7);
    runQuery();

    other.sendMessage(DUE_CANCEL, Incarnations.getInitialPromise(2) + 1, 3);
    links.endpoint.bind(0, 1, 0, 0, links);
    links.endpoint.flush();

    assertThat(live.messages)
        .isNotEmpty()
        .noneMatch(message -> message.getFirst() == DUE_CANCEL_REPORT);
  }

  @Test
  void sequencerOfAForcedElectionLeadsOnceTheReplicasNameItsIncarnation() {
    sendStatus(live, LIVE_EPOCH, 7);
    runQuery();
    runQuery();
    assertThat(queryCount).isOne();
    int forcedEpoch = Incarnations.getInitialPromise(2) + 1;
    sendStatus(other, forcedEpoch, 9);
    answer = CompletableFuture.failedFuture(new IllegalStateException("no quorum"));
    runQuery();
    assertThat(links.endpoint.getLeaderEpoch()).isEqualTo(LIVE_EPOCH);

    answer = CompletableFuture.completedFuture(Incarnations.getId(forcedEpoch, 9));
    runQuery();
    sendStatus(other, forcedEpoch, 9);

    assertThat(links.endpoint.getLeaderEpoch()).isEqualTo(forcedEpoch);
  }

  private CompletableFuture<Long> startQuery() {
    queryCount++;
    return answer;
  }

  private void runQuery() {
    nowNanos += IncarnationMonitor.QUERY_INTERVAL_NANOS;
    monitor.pollQuery(nowNanos);
    monitor.pollQuery(nowNanos);
  }

  private static void sendStatus(ScriptedLinks.Sequencer sequencer, int epoch, int id) {
    sequencer.sendMessage(STATUS, (long) id << Integer.SIZE | epoch, 0);
  }
}
