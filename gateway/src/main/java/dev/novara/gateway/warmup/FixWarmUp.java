package dev.novara.gateway.warmup;

import dev.novara.gateway.cache.CacheDirectory;
import dev.novara.gateway.cache.LaneCache;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.owner.SessionAgent;
import dev.novara.gateway.owner.SessionContext;
import dev.novara.platform.process.Counters;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.agrona.IoUtil;
import org.agrona.concurrent.HighResolutionClock;
import org.agrona.concurrent.NanoClock;

/**
 * Runs FIX sessions through a session thread and a cache of their own. Nothing of them reaches a
 * socket, the venue or the gateway's cache.
 */
final class FixWarmUp {
  private static final int LANE_COUNT = 2;
  private static final int BURSTS_PER_SESSION = 16;
  private static final long FINALITY_BOUND_NANOS = 10_000_000;
  private static final int MAX_CYCLE_COUNT = 1000;
  private static final long CYCLE_NANOS = 500_000;

  private final ScratchVenue venue = new ScratchVenue();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Counters counters = Counters.createInMemory();
  private final SessionAgent agent;
  private final List<ScratchFirm> firms;

  /** It counts cycles, so that no timeout passes while the thread is preempted. */
  private long nowNanos;

  private FixWarmUp(CacheDirectory cache, int firmCount) {
    NanoClock clock = () -> nowNanos;
    var context =
        new SessionContext(
            venue,
            venue.log,
            new Instrument(ScratchFirm.SYMBOL, "", BigDecimal.ONE),
            FINALITY_BOUND_NANOS,
            clock,
            HighResolutionClock::epochMicros,
            random::nextLong,
            counters);
    List<LaneCache> lanes =
        IntStream.range(0, LANE_COUNT)
            .mapToObj(
                lane -> new LaneCache(lane, LANE_COUNT, cache.openTable(0, lane), Runnable::run))
            .toList();
    agent = new SessionAgent(context, lanes, LANE_COUNT, false);
    firms =
        IntStream.range(0, firmCount)
            .mapToObj(firm -> new ScratchFirm(firm, agent, clock))
            .toList();
  }

  /**
   * Runs {@code roundCount} sessions of each firm, and returns the count of their messages. It
   * deletes {@code directory} before and after.
   */
  static long runSessions(Path directory, int firmCount, int roundCount) throws IOException {
    IoUtil.delete(directory.toFile(), true);
    try (var cache = new CacheDirectory(directory)) {
      var warmUp = new FixWarmUp(cache, firmCount);
      for (int index = 0; index < roundCount; index++) {
        warmUp.runRound();
      }
      return warmUp.counters.getCounter("fix_received_messages_total").get();
    } finally {
      IoUtil.delete(directory.toFile(), true);
    }
  }

  private void runRound() throws IOException {
    for (ScratchFirm firm : firms) {
      firm.logOn();
    }
    for (int burst = 0; burst < BURSTS_PER_SESSION; burst++) {
      for (ScratchFirm firm : firms) {
        // Most bursts are short, and some exceed a firm's share of a cycle.
        for (int count = random.nextInt(random.nextInt(16) == 0 ? 64 : 3); count > 0; count--) {
          firm.sendRequests();
        }
      }
      runUntil(() -> firms.stream().allMatch(ScratchFirm::pollReports));
    }
    firms.forEach(ScratchFirm::disconnect);
    runUntil(() -> !venue.hasBindings());
  }

  private void runUntil(BooleanSupplier condition) {
    for (int count = 0; !condition.getAsBoolean(); count++) {
      if (count == MAX_CYCLE_COUNT) {
        throw new IllegalStateException("the sessions need over " + MAX_CYCLE_COUNT + " cycles");
      }
      nowNanos += CYCLE_NANOS;
      agent.doWork();
    }
  }
}
