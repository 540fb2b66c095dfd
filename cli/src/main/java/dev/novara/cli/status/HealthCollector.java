package dev.novara.cli.status;

import dev.novara.protocol.NovaraException;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.lang.System.Logger.Level;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the exit code of {@code status}, so that the alerts agree with that command. */
final class HealthCollector implements MultiCollector {
  private final Supplier<ClusterStatus.Health> healthReader;
  private volatile ClusterStatus.@Nullable Health health;
  private @Nullable String failure;

  HealthCollector(Supplier<ClusterStatus.Health> healthReader) {
    this.healthReader = healthReader;
  }

  /** Blocks like {@code status}, so no scrape calls it. After a failure, no value is served. */
  void updateHealth() {
    ClusterStatus.Health newHealth = null;
    try {
      newHealth = healthReader.get();
      failure = null;
    } catch (NovaraException exception) {
      if (!Objects.equals(failure, exception.getMessage())) {
        failure = exception.getMessage();
        System.getLogger(HealthCollector.class.getName())
            .log(Level.INFO, "not serving novara_health: " + failure);
      }
    } finally {
      health = newHealth;
    }
  }

  @Override
  public MetricSnapshots collect() {
    ClusterStatus.Health current = health;
    if (current == null) {
      return MetricSnapshots.of();
    }
    var family = new MetricFamily("health");
    family.addSample(Labels.of(MetricFamily.PROCESS_LABEL, "metrics"), current.getExitCode());
    return MetricSnapshots.of(family.createSnapshot());
  }
}
