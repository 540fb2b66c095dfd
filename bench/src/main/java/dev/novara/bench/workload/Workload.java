package dev.novara.bench.workload;

import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A validated workload. Error messages name the keys of the workload file.
 *
 * @param firmZipf the Zipf exponent of traffic over firms; firm 0 is the busiest
 * @param idGap the mean difference between consecutive client order ids of a firm
 * @param laneLimit the firms of the lanes from this index on send nothing
 */
public record Workload(
    String name,
    long seed,
    int laneCount,
    int firmCount,
    double firmZipf,
    long idGap,
    Book book,
    Mix mix,
    FaultyLanes faultyLanes,
    List<Phase> phases,
    int laneLimit) {

  public static final long MAX_RATE = 1_000_000_000;
  public static final long MAX_DURATION_MILLIS = 3_600_000;
  private static final int MAX_PHASES = 100;
  private static final long MAX_ID_GAP = 1_000_000_000;

  /** The book capacity that is left free above the resting orders. */
  private static final int SPARE_BOOK_CAPACITY = 250_000;

  public Workload {
    checkRange("lanes", laneCount, 1, laneCount == firmCount ? Limits.MAX_FIRMS : Limits.MAX_LANES);
    checkRange("firms", firmCount, 1, Limits.MAX_FIRMS);
    checkRange("firm_zipf", firmZipf, 0, 10);
    checkRange("id_gap", idGap, 1, MAX_ID_GAP);
    checkRange("the count of [[phase]] tables", phases.size(), 1, MAX_PHASES);
    checkRange(
        "the sum of phase.duration_ms",
        phases.stream().mapToLong(Phase::durationMillis).sum(),
        1,
        MAX_DURATION_MILLIS);
    // A lane whose index is not below firmCount has no firm, and cannot send.
    int lastLane = Math.min(laneLimit, firmCount) - 1;
    for (Phase phase : phases) {
      checkLanes("phase.burst_lanes", phase.burst().lanes(), lastLane);
    }
    checkLanes("faulty_lanes.never_read", faultyLanes.neverReading(), lastLane);
    checkLanes("faulty_lanes.skewed", faultyLanes.skewed(), lastLane);
  }

  /** Creates a workload in which all firms send. */
  public Workload(
      String name,
      long seed,
      int laneCount,
      int firmCount,
      double firmZipf,
      long idGap,
      Book book,
      Mix mix,
      FaultyLanes faultyLanes,
      List<Phase> phases) {
    this(
        name,
        seed,
        laneCount,
        firmCount,
        firmZipf,
        idGap,
        book,
        mix,
        faultyLanes,
        phases,
        laneCount);
  }

  /** The shape of the book. */
  public record Book(
      int midPrice,
      int restingOrders,
      double priceSpreadTicks,
      double driftTicksPerSecond,
      int maxQuantity) {
    public Book {
      checkRange("book.mid_price", midPrice, 2, Integer.MAX_VALUE - 1);
      checkRange(
          "book.resting_orders", restingOrders, 0, Limits.MAX_BOOK_CAPACITY - SPARE_BOOK_CAPACITY);
      checkRange("book.price_spread_ticks", priceSpreadTicks, 1, Integer.MAX_VALUE);
      checkRange(
          "book.drift_ticks_per_s", driftTicksPerSecond, -Integer.MAX_VALUE, Integer.MAX_VALUE);
      checkRange("book.max_quantity", maxQuantity, 1, Integer.MAX_VALUE);
    }
  }

  /** The shares of the request types, and the parameters of aggressive orders and cancels. */
  public record Mix(
      double limit,
      double cancel,
      double replace,
      double ioc,
      double market,
      double unfillableFok,
      double sweepOrders,
      double cancelRecent) {
    private static final double SUM_TOLERANCE = 1e-6;

    public Mix {
      checkRange("mix.limit", limit, 0, 1);
      checkRange("mix.cancel", cancel, 0, 1);
      checkRange("mix.replace", replace, 0, 1);
      checkRange("mix.ioc", ioc, 0, 1);
      checkRange("mix.market", market, 0, 1);
      checkRange("mix.unfillable_fok", unfillableFok, 0, 1);
      checkRange("mix.sweep_orders", sweepOrders, 0, Limits.MAX_BOOK_CAPACITY);
      checkRange("mix.cancel_recent", cancelRecent, 0, 1);
      double sum = limit + cancel + replace + ioc + market + unfillableFok;
      if (Math.abs(sum - 1) > SUM_TOLERANCE) {
        throw new NovaraException("the shares in [mix] must sum to 1, but sum to " + (float) sum);
      }
    }
  }

  /**
   * Lanes whose clients misbehave during the phases.
   *
   * @param neverReading these lanes do not poll
   * @param skewed these lanes add and subtract {@code skewMicros} on alternate batches' timestamps
   */
  public record FaultyLanes(List<Integer> neverReading, List<Integer> skewed, long skewMicros) {
    public static final FaultyLanes NONE = new FaultyLanes(List.of(), List.of(), 0);

    public FaultyLanes {
      checkRange("faulty_lanes.skew_us", skewMicros, skewed.isEmpty() ? 0 : 1, 1_000_000);
    }
  }

  /** The distribution of the time between two requests of a lane. */
  public enum Arrivals {
    POISSON,
    UNIFORM
  }

  /** An interval with a constant {@code rate}, in requests per second over all lanes. */
  public record Phase(
      long durationMillis, double rate, Arrivals arrivals, Burst burst, Sweep sweep) {
    public Phase {
      checkRange("phase.duration_ms", durationMillis, 1, MAX_DURATION_MILLIS);
      checkRange("phase.rate", rate, 0, MAX_RATE);
    }

    public long getDurationNanos() {
      return durationMillis * 1_000_000;
    }

    /** Returns the mean requests per second over all lanes, bursts included. */
    public double getMeanRate() {
      return rate + burst.getMeanLaneRate() * burst.lanes().size();
    }
  }

  /** Extra requests on each of {@code lanes}, at the start of every period. */
  public record Burst(List<Integer> lanes, long durationMicros, double rate, long periodMicros) {
    public static final Burst NONE = new Burst(List.of(), 0, 0, 1);

    public Burst {
      if (!lanes.isEmpty()) {
        checkRange("phase.burst_period_us", periodMicros, 1, MAX_DURATION_MILLIS * 1_000);
        checkRange("phase.burst_us", durationMicros, 1, periodMicros);
        checkRange("phase.burst_rate", rate, 0, MAX_RATE);
      }
    }

    public double getMeanLaneRate() {
      return rate * durationMicros / periodMicros;
    }
  }

  /** One market order on lane 0 in every period, sized to consume {@code makerCount} orders. */
  public record Sweep(int makerCount, long periodMillis) {
    public static final Sweep NONE = new Sweep(0, 1);

    public Sweep {
      checkRange("phase.sweep_makers", makerCount, 0, Limits.MAX_BOOK_CAPACITY);
      checkRange("phase.sweep_period_ms", periodMillis, 1, MAX_DURATION_MILLIS);
    }
  }

  /** Returns this workload with every rate, burst rates included, multiplied by {@code factor}. */
  public Workload scaleRates(double factor) {
    return replacePhases(phases.stream().map(phase -> scaleRates(phase, factor)).toList());
  }

  /**
   * Returns this workload with a lane for each firm, which the generator and the history check
   * treat as that firm's session. A lane's bursts and faults go to its first firm.
   */
  public Workload splitByFirm() {
    return new Workload(
        name, seed, firmCount, firmCount, firmZipf, idGap, book, mix, faultyLanes, phases);
  }

  private Workload replacePhases(List<Phase> newPhases) {
    return new Workload(
        name,
        seed,
        laneCount,
        firmCount,
        firmZipf,
        idGap,
        book,
        mix,
        faultyLanes,
        newPhases,
        laneLimit);
  }

  /** Returns this workload with the same total rates on the lanes below {@code limit}. */
  public Workload limitLanes(int limit) {
    List<Phase> newPhases = phases.stream().map(phase -> limitLanes(phase, limit)).toList();
    return new Workload(
        name,
        seed,
        laneCount,
        firmCount,
        firmZipf,
        idGap,
        book,
        mix,
        faultyLanes,
        newPhases,
        limit);
  }

  private static Phase limitLanes(Phase phase, int limit) {
    Burst burst = phase.burst();
    List<Integer> lanes = burst.lanes().stream().filter(lane -> lane < limit).toList();
    double factor = lanes.isEmpty() ? 1 : (double) burst.lanes().size() / lanes.size();
    return new Phase(
        phase.durationMillis(),
        phase.rate(),
        phase.arrivals(),
        new Burst(lanes, burst.durationMicros(), burst.rate() * factor, burst.periodMicros()),
        phase.sweep());
  }

  /** Returns the settings of a venue that holds this workload. */
  public VenueSettings createVenueSettings() {
    long capacity = book.restingOrders() * 5L / 4 + SPARE_BOOK_CAPACITY;
    return new VenueSettings(
        laneCount, firmCount, (int) Math.min(capacity, Limits.MAX_BOOK_CAPACITY));
  }

  /** Returns the count of lanes that have a firm which sends. */
  public int getActiveLaneCount() {
    return Math.min(laneLimit, firmCount);
  }

  public long getDurationNanos() {
    return phases.stream().mapToLong(Phase::getDurationNanos).sum();
  }

  /** Returns each firm's share of the traffic. */
  public double[] computeFirmShares() {
    double[] weights =
        IntStream.range(0, firmCount)
            .mapToDouble(firm -> firm % laneCount < laneLimit ? Math.pow(firm + 1, -firmZipf) : 0)
            .toArray();
    double total = Arrays.stream(weights).sum();
    return Arrays.stream(weights).map(weight -> weight / total).toArray();
  }

  /** Returns each active lane's share of the traffic, without bursts. */
  public double[] computeLaneShares() {
    double[] firmShares = computeFirmShares();
    double[] laneShares = new double[getActiveLaneCount()];
    for (int firm = 0; firm < firmCount; firm++) {
      if (firm % laneCount < laneLimit) {
        laneShares[firm % laneCount] += firmShares[firm];
      }
    }
    return laneShares;
  }

  private static Phase scaleRates(Phase phase, double factor) {
    Burst burst = phase.burst();
    return new Phase(
        phase.durationMillis(),
        phase.rate() * factor,
        phase.arrivals(),
        new Burst(
            burst.lanes(), burst.durationMicros(), burst.rate() * factor, burst.periodMicros()),
        phase.sweep());
  }

  private static void checkLanes(String key, List<Integer> lanes, int lastLane) {
    lanes.forEach(lane -> checkRange("each of " + key, lane, 0, lastLane));
    if (lanes.stream().distinct().count() != lanes.size()) {
      throw new NovaraException(key + " must not repeat a lane, but is " + lanes);
    }
  }

  private static void checkRange(String key, Number value, long minimum, long maximum) {
    if (!(value.doubleValue() >= (double) minimum && value.doubleValue() <= (double) maximum)) {
      throw new NovaraException(
          key + " must be from " + minimum + " to " + maximum + ", but is " + value);
    }
  }
}
