package dev.novara.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LiveOrdersTest {
  private static final int ORDER_COUNT = 12;
  private static final int TRIAL_COUNT = 60_000;

  @Test
  void aUniformClaimReachesOrdersThatWereAddedAfterTheLastClaim() {
    var random = new SplittableRandom(1);
    var orders = new LiveOrders(ORDER_COUNT);
    int[] claimCounts = new int[ORDER_COUNT];
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      orders.clearOrders();
      int index = LiveOrders.NOT_FOUND;
      for (int id = 1; id <= ORDER_COUNT; id++) {
        orders.addOrder(id, 0, 1, 0);
        index = orders.claimTarget(false, random, id, id);
      }
      claimCounts[index]++;
    }

    for (int claimCount : claimCounts) {
      assertThat(claimCount).isCloseTo(TRIAL_COUNT / ORDER_COUNT, withinPercentage(5));
    }
  }
}
