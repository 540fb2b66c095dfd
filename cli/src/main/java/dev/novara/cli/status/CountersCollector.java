package dev.novara.cli.status;

import dev.novara.cluster.config.Member;
import dev.novara.cluster.config.Members;
import dev.novara.protocol.ClusterConfig;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Reads the counters files of this host's processes at each scrape. A series for each lane, firm or
 * shard would tell any reader who sent a step, so by default each such family becomes one series:
 * the sum of counters, or the maximum of gauges.
 */
public final class CountersCollector implements MultiCollector {
  private static final Set<String> PARTICIPANT_LABELS = Set.of("lane", "firm", "shard");

  /** No firm changes it, and an alert needs each shard's value. */
  private static final String SHARD_LINK_COUNTER = "ingress_gateways";

  private final Supplier<ClusterConfig> configSupplier;
  private final boolean exposesLanes;
  private final LocalMemberCache memberCache;

  public CountersCollector(Supplier<ClusterConfig> configSupplier, boolean exposesLanes) {
    this.exposesLanes = exposesLanes;
    this.configSupplier = configSupplier;
    memberCache =
        new LocalMemberCache(
            () -> Members.listCurrent(configSupplier.get()),
            member -> ProcessObservation.isLocal(configSupplier.get(), member),
            task -> Thread.ofPlatform().name("host-lookup").daemon().start(task));
  }

  @Override
  public MetricSnapshots collect() {
    ClusterConfig config = configSupplier.get();
    Map<String, MetricFamily> familiesByName = new TreeMap<>();
    List<Member> localMembers = memberCache.getLocalMembers();
    for (Member member : Members.listCurrent(config)) {
      ProcessObservation process = ProcessObservation.read(config, member, localMembers::contains);
      if (process.state() == ProcessState.REMOTE) {
        continue;
      }
      // A paused process's counters would show it as active or synced for as long as it is paused.
      boolean isUp = process.state() == ProcessState.RUNNING;
      Map<String, Long> counters = new LinkedHashMap<>(isUp ? process.counters() : Map.of());
      counters.put("process_up", isUp ? 1L : 0L);
      counters.forEach(
          (text, value) -> {
            LabelledName name = LabelledName.parse(text);
            Labels.Builder labels =
                Labels.builder().label(MetricFamily.PROCESS_LABEL, member.getName());
            selectLabels(name, exposesLanes).forEach(labels::label);
            familiesByName
                .computeIfAbsent(name.name(), MetricFamily::new)
                .addSample(labels.build(), value);
          });
    }
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    familiesByName.values().forEach(family -> snapshots.metricSnapshot(family.createSnapshot()));
    return snapshots.build();
  }

  static Map<String, String> selectLabels(LabelledName name, boolean exposesLanes) {
    Map<String, String> labels = new LinkedHashMap<>(name.labels());
    if (!exposesLanes && !name.name().equals(SHARD_LINK_COUNTER)) {
      labels.keySet().removeAll(PARTICIPANT_LABELS);
    }
    return labels;
  }
}
