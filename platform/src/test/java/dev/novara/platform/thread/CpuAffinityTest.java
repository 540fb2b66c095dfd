package dev.novara.platform.thread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.runtime.IdleMode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.agrona.concurrent.Agent;
import org.junit.jupiter.api.Test;

class CpuAffinityTest {
  @Test
  void oneThreadMovesAnother() {
    List<Integer> cpus = List.of(CpuAffinity.getAllowedCpus().getLast());
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      int threadId = CompletableFuture.supplyAsync(CpuAffinity::getCurrentThreadId, thread).join();

      assertThat(CpuAffinity.trySetMask(threadId, CpuAffinity.allocateMask(cpus))).isTrue();

      assertThat(CompletableFuture.supplyAsync(CpuAffinity::getAllowedCpus, thread).join())
          .isEqualTo(cpus);
    }
  }

  @Test
  void anAgentRunsOnItsCpuAndIsClosed() {
    List<Integer> allowedCpus = CpuAffinity.getAllowedCpus();
    var agentCpus = new CompletableFuture<List<Integer>>();
    var agent =
        new Agent() {
          @Override
          public int doWork() {
            return 0;
          }

          @Override
          public void onClose() {
            agentCpus.complete(CpuAffinity.getAllowedCpus());
          }

          @Override
          public String roleName() {
            return "test-agent";
          }
        };

    try (var threads = new AgentThreads()) {
      threads.start(agent, IdleMode.SLEEP.createIdleStrategy(), allowedCpus.getLast());
    }

    assertThat(agentCpus).isCompletedWithValue(List.of(allowedCpus.getLast()));
    assertThat(CpuAffinity.getAllowedCpus()).isEqualTo(allowedCpus);
  }

  @Test
  void refusesACpuThatDoesNotExist() {
    assertThatThrownBy(() -> CpuAffinity.pinCurrentThread(1023))
        .hasMessageStartingWith("cannot run on CPUs [1023]");
  }

  @Test
  void parsesAndFormatsCpuLists() {
    assertThat(CpuList.parse("8, 0-2,3")).containsExactly(0, 1, 2, 3, 8);
    assertThat(CpuList.format(List.of(8, 0, 1, 2, 10, 11))).isEqualTo("0-2,8,10-11");
    assertThatThrownBy(() -> CpuList.parse("3-1")).hasMessageContaining("expected a CPU list");
  }
}
