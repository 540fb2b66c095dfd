package dev.novara.bench.command;

import dev.novara.bench.workload.Workload;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.feed.ControlState;
import java.util.EnumMap;
import java.util.Map;

/** Makes sure that a cluster's controls match the workload instead of rejecting it. */
final class LimitCheck {
  /** No order of a workload trades further from the mid, in mean passive distances. */
  private static final int MAX_TRADE_DISTANCE = 16;

  private LimitCheck() {}

  /** Returns limits that the venue must check, and that no request of {@code workload} reaches. */
  static Map<VenueLimit, Long> createUnreachedLimits(Workload workload) {
    Map<VenueLimit, Long> limits = new EnumMap<>(VenueLimit.class);
    for (VenueLimit limit : VenueLimit.values()) {
      limits.put(limit, limit.getMaxValue());
    }
    // The venue takes the highest rate for none.
    limits.put(VenueLimit.MAX_REQUEST_RATE, Workload.MAX_RATE);
    limits.put(VenueLimit.MIN_PRICE, 1L);
    limits.put(VenueLimit.BOOK_RESERVE_PERCENT, 1L);
    Workload.Book book = workload.book();
    double maxDistance =
        Math.abs(book.driftTicksPerSecond()) * (double) workload.getDurationNanos() / 1e9
            + MAX_TRADE_DISTANCE * book.priceSpreadTicks();
    // Even the widest band ends at twice the first trade's price, and would reject these orders.
    if (workload.mix().unfillableFok() > 0 || 3 * maxDistance > book.midPrice()) {
      limits.remove(VenueLimit.PRICE_BAND_BPS);
    }
    return limits;
  }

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
