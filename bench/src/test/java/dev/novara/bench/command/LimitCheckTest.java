package dev.novara.bench.command;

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
    Workload workload =
        WorkloadFile.readWorkload(
            JvmRole.getInstallationDirectory().resolve("workloads/open.toml"));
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
}
