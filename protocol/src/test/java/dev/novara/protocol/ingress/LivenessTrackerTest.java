package dev.novara.protocol.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The thread is paused from time 0 for {@link #PAUSE_NANOS}. */
class LivenessTrackerTest {
  private static final int FIRM = 3;
  private static final long CHALLENGE = 77;
  private static final long INTERVAL_NANOS = 10_000_000;
  private static final long TIMEOUT_NANOS = 2 * INTERVAL_NANOS;
  private static final long PAUSE_NANOS = 10 * INTERVAL_NANOS;

  private final LivenessTracker tracker = new LivenessTracker(INTERVAL_NANOS, 0);

  @Test
  void aFirmThatBindsJustAfterAPauseIsNotSilent() {
    tracker.recordChallenge(FIRM, CHALLENGE, PAUSE_NANOS);
    tracker.recordBind(FIRM, CHALLENGE, PAUSE_NANOS + 1);

    assertThat(reportSilentNanos(PAUSE_NANOS + 2)).isZero();
  }

  @Test
  void aBindThatWaitedDuringThePauseProvesNoPoll() {
    tracker.recordChallenge(FIRM, CHALLENGE, 0);
    tracker.recordBind(FIRM, CHALLENGE, PAUSE_NANOS);

    assertThat(reportSilentNanos(PAUSE_NANOS)).isGreaterThan(PAUSE_NANOS - TIMEOUT_NANOS);
  }

  @Test
  void aBindBeforeThePauseProvesNoPoll() {
    tracker.recordChallenge(FIRM, CHALLENGE, 0);
    tracker.recordBind(FIRM, CHALLENGE, 0);

    assertThat(reportSilentNanos(PAUSE_NANOS)).isGreaterThan(PAUSE_NANOS - TIMEOUT_NANOS);
  }

  /** Reads a message of the firm, and returns the silence that a report then names. */
  private long reportSilentNanos(long nowNanos) {
    List<Long> silences = new ArrayList<>();
    tracker.markLive(FIRM, TIMEOUT_NANOS, nowNanos);
    tracker.reportPolls(nowNanos, (_, _, silentNanos) -> silences.add(silentNanos));
    return silences.getFirst();
  }
}
