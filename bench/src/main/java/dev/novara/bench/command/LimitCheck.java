package dev.novara.bench.command;

import dev.novara.bench.workload.Workload;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.feed.ControlState;

/** Refuses a cluster whose controls would reject the workload instead of matching it. */
final class LimitCheck {
  private LimitCheck() {}

  static void checkCluster(ClusterConfig config, Workload workload) {
    try (FeedQueries queries = ReplicaProbe.createQueries(config)) {
      checkState(queries.getControlState(0), workload);
    }
  }

  static void checkState(ControlState state, Workload workload) {
    if (state.isHalted()) {
      throw new NovaraException("trading is halted; run 'novara resume' first");
    }
    double totalRate =
        workload.phases().stream().mapToDouble(Workload.Phase::getMeanRate).max().orElse(0);
    double[] shares = workload.computeFirmShares();
    long defaultLimit = state.limits().getOrDefault(VenueLimit.MAX_REQUEST_RATE, VenueLimit.NONE);
    for (ControlState.Firm firm : state.firms()) {
      long limit = firm.limits().getOrDefault(VenueLimit.MAX_REQUEST_RATE, defaultLimit);
      double rate = firm.firm() < shares.length ? totalRate * shares[firm.firm()] : 0;
      if (limit != VenueLimit.NONE && rate > limit) {
        throw new NovaraException(
            "firm %d would send %.0f requests/s, but its max_request_rate is %d; run 'novara set-limits --max-request-rate none', or create the cluster with --no-limits"
                .formatted(firm.firm(), rate, limit));
      }
    }
  }
}
