package dev.novara.bench.command;

import static java.util.Objects.requireNonNullElse;

import dev.novara.bench.workload.Workload;
import dev.novara.bench.workload.Workload.Arrivals;
import dev.novara.bench.workload.Workload.Burst;
import dev.novara.bench.workload.Workload.FaultyLanes;
import dev.novara.bench.workload.Workload.Sweep;
import dev.novara.cluster.config.TomlFile;
import dev.novara.protocol.NovaraException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of a workload file. */
public record WorkloadFile(
    String name,
    long seed,
    int lanes,
    int firms,
    double firmZipf,
    @Nullable Long idGap,
    BookTable book,
    MixTable mix,
    @Nullable FaultyLanesTable faultyLanes,
    List<PhaseTable> phase) {

  record BookTable(
      int midPrice,
      int restingOrders,
      double priceSpreadTicks,
      double driftTicksPerS,
      int maxQuantity) {}

  record MixTable(
      double limit,
      double cancel,
      double replace,
      double ioc,
      double market,
      @Nullable Double unfillableFok,
      double sweepOrders,
      double cancelRecent) {}

  record FaultyLanesTable(
      @Nullable List<Integer> neverRead, @Nullable List<Integer> skewed, @Nullable Long skewUs) {
    private FaultyLanes toFaultyLanes() {
      return new FaultyLanes(
          requireNonNullElse(neverRead, List.of()),
          requireNonNullElse(skewed, List.of()),
          requireNonNullElse(skewUs, 0L));
    }
  }

  record PhaseTable(
      long durationMs,
      double rate,
      Arrivals arrivals,
      @Nullable List<Integer> burstLanes,
      @Nullable Long burstUs,
      @Nullable Double burstRate,
      @Nullable Long burstPeriodUs,
      @Nullable Integer sweepMakers,
      @Nullable Long sweepPeriodMs) {

    Workload.Phase toPhase() {
      return new Workload.Phase(durationMs, rate, arrivals, toBurst(), toSweep());
    }

    private Burst toBurst() {
      if (burstLanes == null && burstUs == null && burstRate == null && burstPeriodUs == null) {
        return Burst.NONE;
      }
      if (burstLanes == null || burstUs == null || burstRate == null || burstPeriodUs == null) {
        throw new NovaraException(
            "a phase with a burst needs all of burst_lanes, burst_us, burst_rate and burst_period_us");
      }
      return burstLanes.isEmpty()
          ? Burst.NONE
          : new Burst(burstLanes, burstUs, burstRate, burstPeriodUs);
    }

    private Sweep toSweep() {
      if (sweepMakers == null && sweepPeriodMs == null) {
        return Sweep.NONE;
      }
      if (sweepMakers == null || sweepPeriodMs == null) {
        throw new NovaraException(
            "a phase with a sweep needs both sweep_makers and sweep_period_ms");
      }
      return new Sweep(sweepMakers, sweepPeriodMs);
    }
  }

  public static Workload readWorkload(Path file) {
    WorkloadFile content = TomlFile.read(file, WorkloadFile.class);
    try {
      return content.toWorkload();
    } catch (NovaraException exception) {
      throw new NovaraException(file + ": " + exception.getMessage(), exception);
    }
  }

  private Workload toWorkload() {
    return new Workload(
        name,
        seed,
        lanes,
        firms,
        firmZipf,
        requireNonNullElse(idGap, 1L),
        new Workload.Book(
            book.midPrice,
            book.restingOrders,
            book.priceSpreadTicks,
            book.driftTicksPerS,
            book.maxQuantity),
        new Workload.Mix(
            mix.limit,
            mix.cancel,
            mix.replace,
            mix.ioc,
            mix.market,
            requireNonNullElse(mix.unfillableFok, 0.0),
            mix.sweepOrders,
            mix.cancelRecent),
        faultyLanes == null ? FaultyLanes.NONE : faultyLanes.toFaultyLanes(),
        phase.stream().map(PhaseTable::toPhase).toList());
  }
}
