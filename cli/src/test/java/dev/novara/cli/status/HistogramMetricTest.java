package dev.novara.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.platform.process.Counters;
import dev.novara.platform.process.DurationHistogram;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistogramMetricTest {
  @Test
  void durationsUpToTheDeadlineAreInItsBucketAndServedInSeconds(@TempDir Path directory) {
    Path path = directory.resolve("counters");
    var histogram = new DurationHistogram(Counters.create(path), "finality", 10_000_000);
    histogram.recordDurations(10_000_000, 3);
    histogram.recordDurations(10_000_001, 2);
    histogram.recordDurations(5_000_000_000L, 1);
    var family = new MetricFamily("finality_nanos_histogram");
    Counters.read(path)
        .values()
        .forEach(
            (name, value) ->
                family.addSample(
                    Labels.of(
                        "process",
                        "sequencer0",
                        "bucket",
                        LabelledName.parse(name).labels().get("bucket")),
                    value));

    var snapshot = (HistogramSnapshot) family.createSnapshot();

    assertThat(snapshot.getMetadata().getName()).isEqualTo("novara_finality_seconds");
    var point = snapshot.getDataPoints().getFirst();
    assertThat(point.getSum()).isEqualTo(5.05);
    assertThat(
            point.getClassicBuckets().stream()
                .filter(bucket -> bucket.getCount() > 0)
                .collect(
                    Collectors.toMap(
                        ClassicHistogramBucket::getUpperBound, ClassicHistogramBucket::getCount)))
        .isEqualTo(Map.of(0.01, 3L, 0.015, 2L, Double.POSITIVE_INFINITY, 1L));
  }
}
