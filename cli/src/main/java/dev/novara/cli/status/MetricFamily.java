package dev.novara.cli.status;

import static java.util.Objects.requireNonNull;

import dev.novara.platform.process.DurationHistogram;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.ResourceBundle;
import org.jspecify.annotations.Nullable;

/** The samples of one counter name, as a Prometheus metric with help text and in base units. */
final class MetricFamily {
  static final String PROCESS_LABEL = "process";

  private static final String PREFIX = "novara_";
  private static final String COUNTER_SUFFIX = "_total";
  private static final String NANOS_SUFFIX = "_nanos";
  private static final ResourceBundle HELP =
      ResourceBundle.getBundle(MetricFamily.class.getPackageName() + ".metric-help");

  private final String counterName;
  private final boolean isMonotonic;
  private final Map<Labels, Long> samples = new LinkedHashMap<>();

  MetricFamily(String counterName) {
    this.counterName = counterName;
    isMonotonic = counterName.endsWith(COUNTER_SUFFIX);
  }

  /**
   * Samples with equal labels become one: the sum of counters and sessions, or the maximum of other
   * gauges.
   */
  void addSample(Labels labels, long value) {
    samples.merge(
        labels,
        value,
        isMonotonic || counterName.equals("ingress_sessions") ? Long::sum : Long::max);
  }

  MetricSnapshot createSnapshot() {
    if (counterName.endsWith(DurationHistogram.NAME_SUFFIX)) {
      return createHistogram();
    }
    String name = PREFIX + counterName.replaceFirst(COUNTER_SUFFIX + "$", "");
    boolean isTime = name.endsWith(NANOS_SUFFIX);
    MetricSnapshot.Builder<?> builder = isMonotonic ? createCounter(isTime) : createGauge(isTime);
    builder.name(name.replaceFirst(NANOS_SUFFIX + "$", "_" + Unit.SECONDS));
    builder.unit(isTime ? Unit.SECONDS : name.endsWith("_" + Unit.BYTES) ? Unit.BYTES : null);
    builder.help(findHelp());
    return builder.build();
  }

  /** A process of another release may have a counter that this one does not know. */
  private @Nullable String findHelp() {
    return HELP.containsKey(counterName) ? HELP.getString(counterName) : null;
  }

  /** A process that is still creating its counters has no sum yet, and is left out. */
  private HistogramSnapshot createHistogram() {
    var histogram =
        HistogramSnapshot.builder()
            .name(PREFIX + counterName.replace(DurationHistogram.NAME_SUFFIX, "_" + Unit.SECONDS))
            .unit(Unit.SECONDS)
            .help(findHelp());
    samples.forEach(
        (labels, value) -> {
          if (DurationHistogram.SUM.equals(labels.get(DurationHistogram.BUCKET_LABEL))) {
            String process = requireNonNull(labels.get(PROCESS_LABEL));
            histogram.dataPoint(
                HistogramDataPointSnapshot.builder()
                    .labels(Labels.of(PROCESS_LABEL, process))
                    .classicHistogramBuckets(collectBuckets(process))
                    .sum(value / 1e6)
                    .build());
          }
        });
    return histogram.build();
  }

  private ClassicHistogramBuckets collectBuckets(String process) {
    var buckets = ClassicHistogramBuckets.builder();
    samples.forEach(
        (labels, count) -> {
          String bound = requireNonNull(labels.get(DurationHistogram.BUCKET_LABEL));
          if (process.equals(labels.get(PROCESS_LABEL)) && !bound.equals(DurationHistogram.SUM)) {
            buckets.bucket(Double.parseDouble(bound) / 1e9, count);
          }
        });
    return buckets.build();
  }

  private CounterSnapshot.Builder createCounter(boolean isTime) {
    var counter = CounterSnapshot.builder();
    samples.forEach(
        (labels, value) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(convertValue(Math.max(0, value), isTime))
                    .build()));
    return counter;
  }

  private GaugeSnapshot.Builder createGauge(boolean isTime) {
    var gauge = GaugeSnapshot.builder();
    samples.forEach(
        (labels, value) ->
            gauge.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(labels)
                    .value(convertValue(value, isTime))
                    .build()));
    return gauge;
  }

  private static double convertValue(long value, boolean isTime) {
    return isTime ? Unit.nanosToSeconds(value) : (double) value;
  }
}
