package dev.novara.bench.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.bench.workload.Workload;
import dev.novara.cluster.launch.JvmRole;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.feed.ControlState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LimitCheckTest {
  @Test
  void refusesOnlyAWorkloadAboveAFirmsRateLimit() {
    Workload workload = readWorkload("open");
    var state =
        new ControlState(
            1,
            false,
            Map.of(VenueLimit.MAX_REQUEST_RATE, 1_000_000L),
            List.of(new ControlState.Firm(0, false, 0, Map.of())));

    assertThatThrownBy(() -> LimitCheck.checkState(state, workload))
        .hasMessageContainingAll("firm 0", "max_request_rate is 1000000");
    assertThatCode(() -> LimitCheck.checkState(state, workload.scaleRates(0.01)))
        .doesNotThrowAnyException();
  }

  @Test
  void aFreshClusterLacksOnlyABandThatWouldRejectOrders() {
    for (String name : List.of("open", "wide_prices", "deep_book")) {
      assertThat(LimitCheck.createUnreachedLimits(readWorkload(name)))
          .containsOnlyKeys(VenueLimit.values());
    }
    assertThat(LimitCheck.createUnreachedLimits(readWorkload("unfillable_fok")))
        .hasSize(VenueLimit.values().length - 1)
        .doesNotContainKey(VenueLimit.PRICE_BAND_BPS);
  }

  private static Workload readWorkload(String name) {
    return WorkloadFile.readWorkload(
        JvmRole.getInstallationDirectory().resolve("workloads/" + name + ".toml"));
  }
}
