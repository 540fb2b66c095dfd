package dev.novara.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.consensus.catchup.LogFollower;
import dev.novara.consensus.log.SequencerLog;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Limits;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockHash;
import dev.novara.protocol.block.LogPosition;
import java.net.InetSocketAddress;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A standby gets one prompt response in each election timeout. */
final class FollowerLagTest {
  private static final long TIMEOUT_NANOS = 1_000_000_000;
  private static final EpochHistory HISTORY = EpochHistory.EMPTY.withEpoch(1, 1, 1);

  @ParameterizedTest
  @CsvSource({
    "falls behind, 1000, 100, 70, true",
    "catches up, 1000, 100, 130, false",
    "is current, 10, 100, 99, false"
  })
  void asksTheNextReplicaOnlyWhileItFallsBehind(
      String name, long initialLag, long finalRate, long fetchRate, boolean expectsNextSource) {
    var settings =
        new ConsensusSettings(
            new VenueSettings(1, 1, 1),
            Collections.nCopies(
                Limits.REPLICA_COUNT, InetSocketAddress.createUnresolved("replica", 1)),
            2,
            TIMEOUT_NANOS,
            0,
            TIMEOUT_NANOS,
            0,
            1,
            32 << 10);
    ReplicaSession[] sessions = {
      new ReplicaSession(settings, 0, null, 0), new ReplicaSession(settings, 1, null, 0)
    };
    var log = new SequencerLog(settings.tailBytes(), null);
    var follower =
        new LogFollower(
            settings, sessions, 0, log, new MessageWriter(settings), EventLog.DISABLED, 0);

    for (int count = 1; count <= 2; count++) {
      long finalStep = initialLag + count * finalRate;
      long lastStep = count * fetchRate;
      log.advanceFinalPosition(HISTORY, finalStep, finalStep);
      log.getTail()
          .restartAfter(new LogPosition(lastStep, lastStep, 1, BlockHash.ZERO, 0), HISTORY);
      follower.onFetchEnded(1, count * TIMEOUT_NANOS);
    }

    assertThat(follower.getSource().getReplicaIndex())
        .as(name)
        .isEqualTo(expectsNextSource ? 1 : 0);
  }
}
