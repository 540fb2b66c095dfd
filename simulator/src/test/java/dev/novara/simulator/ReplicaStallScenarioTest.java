package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A majority of the replicas stalls for more than an election timeout, and every process lives. */
final class ReplicaStallScenarioTest {
  @ParameterizedTest
  @CsvSource({"3,4", "3,10", "3,40", "5,4", "5,10", "5,40", "4,10"})
  void stallOfTheReplicasRevokesNothing(int replicaCount, int stallMillis) {
    try (var scenario = new Scenario(1, Scenario.ONE_HOST)) {
      List<ReplicaService> stalled = scenario.cluster.replicas.subList(0, replicaCount);
      for (int count = 0; count < 20; count++) {
        stalled.forEach(replica -> replica.setPaused(true));
        scenario.runMillis(stallMillis);
        stalled.forEach(replica -> replica.setPaused(false));
        scenario.waitForFinalResults();
      }
      scenario.checkPromises();

      assertThat(scenario.countRevokedResults()).isZero();
    }
  }
}
