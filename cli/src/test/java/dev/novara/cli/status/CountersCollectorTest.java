package dev.novara.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

final class CountersCollectorTest {
  @Test
  void onlyTheLinksOfAShardHaveItsLabelByDefault() {
    assertThat(selectLabels("ingress_requests_total{shard=\"1\"}", false)).isEmpty();
    assertThat(selectLabels("ingress_sessions{shard=\"1\"}", false)).isEmpty();
    assertThat(selectLabels("ingress_gateways{shard=\"1\"}", false)).containsOnlyKeys("shard");
    assertThat(selectLabels("ingress_requests_total{shard=\"1\"}", true)).containsOnlyKeys("shard");
  }

  private static Map<String, String> selectLabels(String counterName, boolean exposesLanes) {
    return CountersCollector.selectLabels(LabelledName.parse(counterName), exposesLanes);
  }
}
