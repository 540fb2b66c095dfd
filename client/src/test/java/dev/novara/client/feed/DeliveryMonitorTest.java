package dev.novara.client.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replays that are equally slow on every replica. The time unit is one timeout. */
final class DeliveryMonitorTest {
  private final DeliveryMonitor monitor = new DeliveryMonitor(1);
  private long completeStep;

  @Test
  void theStartOfAReplayIsNoSlowDelivery() {
    assertThat(listChangeTimes(9, 18)).isEmpty();
  }

  /** The first start expires at 11, and the second replay is too slow. The third one ends. */
  @Test
  void deliveryShortensNoLimitBeforeTheEndOfTheBacklog() {
    assertThat(listChangeTimes(15, 60)).containsExactly(11, 46);
  }

  @Test
  void theEndOfTheBacklogRestoresTheFirstLimit() {
    assertThat(listChangeTimes(15, 1)).containsExactly(11);
    assertThat(listChangeTimes(15, 1)).containsExactly(11);
  }

  /** Each replay starts after {@code startDuration}, and then delivers one step in each unit. */
  private List<Integer> listChangeTimes(int startDuration, int stepCount) {
    List<Integer> changeTimes = new ArrayList<>();
    long finalStep = completeStep + stepCount;
    int requestTime = 0;
    monitor.startRequest();
    for (int time = 1; completeStep < finalStep; time++) {
      if (time - requestTime > startDuration) {
        monitor.recordDelivery();
        completeStep++;
      }
      if (monitor.isStalled(1, completeStep == finalStep)
          || monitor.isSlow(1, completeStep, finalStep)) {
        changeTimes.add(time);
        requestTime = time;
        monitor.startRequest();
      }
    }
    return changeTimes;
  }
}
