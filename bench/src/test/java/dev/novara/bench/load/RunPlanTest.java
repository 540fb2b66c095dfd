package dev.novara.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.bench.load.RunPlan.ThreadPlan;
import dev.novara.bench.workload.Workload;
import dev.novara.bench.workload.Workloads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.runtime.IdleMode;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.junit.jupiter.api.Test;

class RunPlanTest {
  private static final List<Integer> CPUS = IntStream.range(16, 28).boxed().toList();

  private final Workload workload =
      Workloads.createWorkload(49, 300, 0, Workloads.createPhase(1000, 8e7));

  @Test
  void theBusiestLaneHasAThreadOfItsOwnInTheFirstProcess() {
    RunPlan plan = RunPlan.create(workload, IdleMode.SPIN, 0, CPUS, 2);

    assertThat(plan.threads().getFirst()).isEqualTo(new ThreadPlan(0, 16, List.of(0)));
    assertThat(plan.threads())
        .flatExtracting(ThreadPlan::lanes)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 49).boxed().toList());
    assertThat(plan.threads()).extracting(ThreadPlan::cpu).isEqualTo(CPUS);
    assertThat(plan.countProcesses()).isEqualTo(2);
  }

  @Test
  void processesBeyondTheCpusShareThemButNotThatOfTheBusiestLane() {
    RunPlan plan = RunPlan.create(workload, IdleMode.SPIN, 0, CPUS, 64);

    assertThat(plan.countProcesses()).isEqualTo(49);
    assertThat(plan.threads()).extracting(ThreadPlan::cpu).hasSameElementsAs(CPUS);
    assertThat(plan.createIdleStrategy(plan.threads().getFirst()))
        .isInstanceOf(BusySpinIdleStrategy.class);
    assertThat(plan.createIdleStrategy(plan.threads().getLast()))
        .isInstanceOf(RoundRobinIdleStrategy.class);
  }

  @Test
  void eachProcessSpinsOnItsOwnCpuIfThereAreEnough() {
    List<Integer> cpus = IntStream.range(28, 77).boxed().toList();
    RunPlan plan = RunPlan.create(workload, IdleMode.SPIN, 0, cpus, 49);

    assertThat(plan.countProcesses()).isEqualTo(49);
    assertThat(plan.threads()).extracting(ThreadPlan::cpu).isEqualTo(cpus);
    assertThat(plan.threads()).noneMatch(plan::isSharingCpu);
  }

  @Test
  void unpinnedProcessesSleep() {
    RunPlan plan = RunPlan.create(workload, IdleMode.SLEEP, 0, List.of(CpuAffinity.UNPINNED), 3);

    assertThat(plan.threads())
        .hasSize(3)
        .extracting(plan::createIdleStrategy)
        .hasOnlyElementsOfType(SleepingIdleStrategy.class);
  }
}
