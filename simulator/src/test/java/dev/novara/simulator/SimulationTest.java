package dev.novara.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  @Test
  void seedsKeepEveryPromiseAndExerciseEveryFault() {
    Simulation.Report report = Simulation.runSeeds(1, 200, 1, _ -> {});

    assertThat(report.violations()).isEmpty();
    assertThat(Fault.values()).allMatch(fault -> report.coverage().getCount(fault) > 0);
    // The first two are rare, and have scripted tests. The third needs higher seeds, and
    // NetworkSimulationTest checks the last.
    assertThat(
            EnumSet.complementOf(
                EnumSet.of(
                    Coverage.Event.DAMAGED_LOGS,
                    Coverage.Event.SNAPSHOT_INSTALLS,
                    Coverage.Event.ZEROED_SEGMENTS,
                    Coverage.Event.FINAL_GATEWAY_RECORDS)))
        .allMatch(event -> report.coverage().getCount(event) > 0);
  }

  @Test
  void seedsWithZeroedFilesKeepEveryPromise() {
    Simulation.Report report =
        Simulation.runSeeds(Simulation.FIRST_ZEROED_FILES_SEED, 30, 1, _ -> {});

    assertThat(report.violations()).isEmpty();
    assertThat(report.coverage().getCount(Coverage.Event.ZEROED_SEGMENTS)).isPositive();
  }

  @Test
  void replicaUnderRepairSendsNoRecordOfAnUnannouncedEpoch() {
    assertThat(Simulation.runSeeds(4417, 1, 1, _ -> {}).violations()).isEmpty();
  }

  @Test
  void checkerReadsAnAdoptedBlockThatOnlyAnArchiveHolds() {
    assertThat(Simulation.runSeeds(15600, 1, 1, _ -> {}).violations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void seedRepeatsItsTraceExactly(long seed) {
    assertThat(traceSeed(seed)).isEqualTo(traceSeed(seed)).isNotEqualTo(traceSeed(-seed));
  }

  private static List<String> traceSeed(long seed) {
    var lines = new ArrayList<String>();
    Coverage coverage = Simulation.runSeed(seed, lines::add);
    for (Coverage.Event event : Coverage.Event.values()) {
      lines.add(event + " " + coverage.getCount(event));
    }
    return lines;
  }
}
