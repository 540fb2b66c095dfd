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
    tracker.recordChallenge(CHALLENGE, PAUSE_NANOS);
    tracker.recordBind(FIRM, CHALLENGE, PAUSE_NANOS + 1);

    assertThat(reportSilentNanos(PAUSE_NANOS + 2)).isZero();
  }

  @Test
  void aBindThatWaitedDuringThePauseProvesNoPoll() {
    tracker.recordChallenge(CHALLENGE, 0);
    tracker.recordBind(FIRM, CHALLENGE, PAUSE_NANOS);

    assertThat(reportSilentNanos(PAUSE_NANOS)).isGreaterThan(PAUSE_NANOS - TIMEOUT_NANOS);
  }

  @Test
  void aBindBeforeThePauseProvesNoPoll() {
    tracker.recordChallenge(CHALLENGE, 0);
    tracker.recordBind(FIRM, CHALLENGE, 0);

    assertThat(reportSilentNanos(PAUSE_NANOS)).isGreaterThan(PAUSE_NANOS - TIMEOUT_NANOS);
  }

  @Test
  void aChallengeForASecondClientKeepsTheFirstOneValid() {
    tracker.recordChallenge(CHALLENGE, PAUSE_NANOS);
    tracker.recordChallenge(CHALLENGE + 1, PAUSE_NANOS);
    tracker.recordBind(FIRM, CHALLENGE, PAUSE_NANOS + 1);

    assertThat(reportSilentNanos(PAUSE_NANOS + 2)).isZero();
  }

  @Test
  void aMessageOfThePauseCountsFromItsArrivalAndIsReportedAtOnce() {
    List<Long> silences = new ArrayList<>();

    for (int count = 0; count < 2; count++) {
      tracker.markLive(
          FIRM,
          TIMEOUT_NANOS,
          () -> INTERVAL_NANOS,
          PAUSE_NANOS,
          (_, _, silentNanos) -> silences.add(silentNanos));
    }

    assertThat(silences)
        .containsExactly(INTERVAL_NANOS - TIMEOUT_NANOS / IngressTiming.HEARTBEATS_PER_TIMEOUT);
  }

  @Test
  void olderInputOfAnotherConnectionDoesNotReplaceAPoll() {
    tracker.markLive(FIRM, TIMEOUT_NANOS, () -> 0, PAUSE_NANOS, (_, _, _) -> {});

    assertThat(reportSilentNanos(PAUSE_NANOS)).isZero();
  }

  @Test
  void inputOfThePauseThatIsReadLongAfterItCountsFromItsArrival() {
    List<Long> silences = new ArrayList<>();
    reportSilentNanos(0);
    long readNanos = PAUSE_NANOS + 5 * INTERVAL_NANOS;
    for (long nanos = PAUSE_NANOS; nanos < readNanos; nanos += INTERVAL_NANOS) {
      tracker.recordCycle(nanos);
    }

    for (int count = 0; count < 2; count++) {
      tracker.markLive(FIRM, TIMEOUT_NANOS, () -> PAUSE_NANOS, readNanos, (_, _, _) -> {});
    }
    tracker.reportPolls(readNanos, (_, _, nanos) -> silences.add(nanos));

    assertThat(silences)
        .containsExactly(PAUSE_NANOS - TIMEOUT_NANOS / IngressTiming.HEARTBEATS_PER_TIMEOUT);
  }

  @Test
  void measuresNoInputAgeWithoutAPause() {
    InputAge failingAge =
        () -> {
          throw new AssertionError("the age was measured");
        };
    tracker.markLive(FIRM, TIMEOUT_NANOS, failingAge, INTERVAL_NANOS, (_, _, _) -> {});

    assertThat(reportSilentNanos(INTERVAL_NANOS)).isZero();
  }

  @Test
  void repeatsAReportedPollUntilItsTimeoutHasPassed() {
    long endNanos = TIMEOUT_NANOS / IngressTiming.HEARTBEATS_PER_TIMEOUT;
    List<Long> silences = new ArrayList<>();
    reportSilentNanos(0);
    tracker.reportPolls(INTERVAL_NANOS, (_, _, _) -> {});

    tracker.repeatPolls(endNanos + TIMEOUT_NANOS, (_, _, nanos) -> silences.add(nanos));
    tracker.repeatPolls(endNanos + TIMEOUT_NANOS + 1, (_, _, nanos) -> silences.add(nanos));

    assertThat(silences).containsExactly(TIMEOUT_NANOS);
  }

  /** Reads a message of the firm, and returns the silence that a report then names. */
  private long reportSilentNanos(long nowNanos) {
    List<Long> silences = new ArrayList<>();
    tracker.markLive(FIRM, TIMEOUT_NANOS, InputAge.UNKNOWN, nowNanos, (_, _, _) -> {});
    tracker.reportPolls(nowNanos, (_, _, silentNanos) -> silences.add(silentNanos));
    return silences.getFirst();
  }
}
