package dev.novara.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.cli.status.ClusterStatus.Health;
import dev.novara.protocol.NovaraException;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HealthCollectorTest {
  private Optional<Health> health = Optional.of(Health.UNAVAILABLE);

  @Test
  void servesTheLastResultUnlessItsReadHasFailed() {
    var collector =
        new HealthCollector(() -> health.orElseThrow(() -> new NovaraException("no operator.key")));
    assertThat(collector.collect()).isEmpty();

    collector.updateHealth();
    var gauge = (GaugeSnapshot) collector.collect().get(0);
    assertThat(gauge.getMetadata().getPrometheusName()).isEqualTo("novara_health");
    assertThat(gauge.getDataPoints().getFirst().getValue()).isEqualTo(3);

    health = Optional.empty();
    collector.updateHealth();
    assertThat(collector.collect()).isEmpty();
  }
}
