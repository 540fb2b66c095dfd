package dev.novara.gateway;

import static dev.novara.gateway.SessionWatchdog.MAX_STALLED_CHECK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SessionWatchdogTest {
  private final List<String> actions = new ArrayList<>();
  private long cycleCount;
  private final SessionWatchdog watchdog =
      new SessionWatchdog(
          List.of(
              new SessionWatchdog.WatchedThread(
                  () -> cycleCount, () -> actions.add("suspend"), () -> actions.add("resume"))));

  @Test
  void eachStallOfTheWholeTimeoutSuspendsTheThreadOnce() {
    for (int count = 0; count < 2; count++) {
      runChecksAfterCycle(MAX_STALLED_CHECK_COUNT);
      runChecksAfterCycle(MAX_STALLED_CHECK_COUNT);
      assertThat(actions).isEmpty();
      runChecksAfterCycle(3 * MAX_STALLED_CHECK_COUNT);
      assertThat(actions).containsExactly("suspend");
      runChecksAfterCycle(1);
      assertThat(actions).containsExactly("suspend", "resume");
      actions.clear();
    }
  }

  private void runChecksAfterCycle(int checkCount) {
    cycleCount++;
    for (int count = 0; count < checkCount; count++) {
      watchdog.doWork();
    }
  }
}
