package dev.novara.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.Unit;
import org.junit.jupiter.api.Test;

class MetricFamilyTest {
  @Test
  void aCounterOfNanosecondsIsSummedInSeconds() {
    var counter = (CounterSnapshot) createSnapshot("flush_nanos_total");

    assertThat(counter.getMetadata().getName()).isEqualTo("novara_flush_seconds");
    assertThat(counter.getMetadata().getUnit()).isEqualTo(Unit.SECONDS);
    assertThat(counter.getMetadata().getHelp()).isEqualTo("Time spent in flushes of the log.");
    assertThat(counter.getDataPoints().getFirst().getValue()).isEqualTo(2.0);
  }

  @Test
  void anUnknownGaugeKeepsItsNameAndItsGreatestValue() {
    var gauge = (GaugeSnapshot) createSnapshot("unknown_steps");

    assertThat(gauge.getMetadata().getName()).isEqualTo("novara_unknown_steps");
    assertThat(gauge.getDataPoints().getFirst().getValue()).isEqualTo(1.5e9);
  }

  private static MetricSnapshot createSnapshot(String counterName) {
    var family = new MetricFamily(counterName);
    family.addSample(Labels.EMPTY, 1_500_000_000);
    family.addSample(Labels.EMPTY, 500_000_000);
    return family.createSnapshot();
  }
}
