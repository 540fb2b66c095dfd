package dev.novara.bench.workload;

import dev.novara.bench.workload.Workload.Arrivals;
import dev.novara.bench.workload.Workload.Burst;
import dev.novara.bench.workload.Workload.FaultyLanes;
import dev.novara.bench.workload.Workload.Phase;
import dev.novara.bench.workload.Workload.Sweep;
import java.util.List;

/** Workloads for tests, with the mix of the market open. */
public final class Workloads {
  public static final Workload.Mix OPEN_MIX =
      new Workload.Mix(0.48, 0.42, 0.07, 0.027, 0.003, 0, 2, 0.9);

  private Workloads() {}

  public static Workload createWorkload(
      int laneCount, int firmCount, int restingOrders, Phase... phases) {
    var book = new Workload.Book(100_000, restingOrders, 20, 0, 500);
    return new Workload(
        "test", 7, laneCount, firmCount, 1.1, 1, book, OPEN_MIX, FaultyLanes.NONE, List.of(phases));
  }

  public static Phase createPhase(long durationMillis, double rate) {
    return new Phase(durationMillis, rate, Arrivals.POISSON, Burst.NONE, Sweep.NONE);
  }
}
