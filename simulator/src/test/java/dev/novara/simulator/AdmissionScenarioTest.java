package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AdmissionScenarioTest {
  @ParameterizedTest
  @CsvSource({"true,false", "false,true", "true,true"})
  void admissionClosesWhileAThreadAfterTheRoundStalls(
      boolean isEncoderStalled, boolean isReplicationStalled) {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      SequencerService active = scenario.getActive();
      scenario.getStandby().disable();
      scenario.runMillis(20);

      active.setThreadsStalled(isEncoderStalled, isReplicationStalled);
      scenario.cluster.runFor(Profile.FINALITY_BOUND_NANOS * 3 / 2);
      long appliedStep = active.getAppliedStep();
      scenario.runMillis(20);
      assertThat(active.getAppliedStep()).isEqualTo(appliedStep);

      active.setThreadsStalled(false, false);
      scenario.cluster.sequencers.forEach(Service::enable);
      scenario.checkPromises();
    }
  }
}
