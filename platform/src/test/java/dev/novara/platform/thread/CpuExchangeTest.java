package dev.novara.platform.thread;

import static java.util.concurrent.CompletableFuture.runAsync;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NoOpIdleStrategy;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Three threads take turns under a manual clock, on simulated CPUs. */
class CpuExchangeTest {
  private static final int SAMPLE_NANOS = 2_000_000;

  private final List<ExecutorService> threads =
      Stream.generate(Executors::newSingleThreadExecutor).limit(3).toList();
  private final List<Integer> threadIds =
      threads.stream()
          .map(thread -> supplyAsync(CpuAffinity::getCurrentThreadId, thread).join())
          .toList();
  private final int[] cpuIndexes = {0, 1, 2};
  private final List<Integer> movingThreadIndexes = new ArrayList<>();
  private long[] probeNanos = {260, 260, 200};
  private long nowNanos;
  private long cpuNanos;
  private long stepCount;
  private int cpuTimePercent = 100;
  private int stepsPerSample = 20_000;
  private int forbiddenCpuIndex = -1;
  private int runningIndex;
  private final CpuExchange exchange =
      new CpuExchange(
          () -> stepCount,
          () -> nowNanos,
          () -> () -> cpuNanos,
          () -> probeNanos[cpuIndexes[runningIndex]],
          this::tryMoveThread);
  private final List<IdleStrategy> strategies =
      Stream.of(0, 1, 2)
          .map(index -> exchange.addThread(index, NoOpIdleStrategy.INSTANCE))
          .toList();

  @AfterEach
  void stopThreads() {
    threads.forEach(ExecutorService::close);
  }

  @Test
  void primaryFollowsTheFastestCpuAndTheUninvolvedThreadMovesIt() {
    exchange.start();
    runSamples(100);
    assertThat(cpuIndexes).containsExactly(2, 1, 0);
    assertThat(movingThreadIndexes).containsExactly(1, 1);

    probeNanos = new long[] {260, 200, 260};
    runSamples(100);
    assertThat(cpuIndexes).containsExactly(1, 2, 0);
    assertThat(movingThreadIndexes).containsExactly(1, 1, 2, 2);
  }

  @Test
  void primaryReturnsToItsOwnCpuAfterTheLoad() {
    exchange.start();
    runSamples(100);
    stepsPerSample = 0;
    runSamples(10);
    assertThat(cpuIndexes[0]).isEqualTo(2);

    runSamples(100);
    assertThat(cpuIndexes).containsExactly(0, 1, 2);
    assertThat(movingThreadIndexes).hasSize(4);
  }

  @Test
  void smallDifferenceMovesNoThread() {
    probeNanos = new long[] {210, 200, 200};
    assertNoThreadMoves();
  }

  @Test
  void oneInterruptedSampleMovesNoThread() {
    probeNanos = new long[] {200, 200, 200};
    assertNoThreadMoves();
    probeNanos[0] = 50_000;
    runSamples(1);
    probeNanos[0] = 200;
    assertNoThreadMoves();
  }

  @Test
  void cpuThatAnotherTaskSharesIsNotTaken() {
    cpuTimePercent = 50;
    assertNoThreadMoves();
  }

  @Test
  void lightLoadMovesNoThread() {
    stepsPerSample = 2000;
    assertNoThreadMoves();
  }

  @Test
  void noThreadMovesBeforeTheStart() {
    runSamples(100);
    assertThat(movingThreadIndexes).isEmpty();
  }

  @Test
  void failedMoveOfThePrimaryIsUndoneAndNotRepeated() {
    forbiddenCpuIndex = 2;
    exchange.start();
    runSamples(100);
    assertThat(cpuIndexes).containsExactly(0, 1, 2);
    assertThat(movingThreadIndexes).hasSize(3);
  }

  private void assertNoThreadMoves() {
    exchange.start();
    runSamples(100);
    assertThat(movingThreadIndexes).isEmpty();
  }

  private boolean tryMoveThread(int threadId, int cpuIndex) {
    movingThreadIndexes.add(runningIndex);
    int threadIndex = threadIds.indexOf(threadId);
    if (threadIndex == 0 && cpuIndex == forbiddenCpuIndex) {
      return false;
    }
    cpuIndexes[threadIndex] = cpuIndex;
    return true;
  }

  private void runSamples(int sampleCount) {
    for (int sample = 0; sample < sampleCount; sample++) {
      nowNanos += SAMPLE_NANOS;
      cpuNanos += SAMPLE_NANOS / 100L * cpuTimePercent;
      stepCount += stepsPerSample;
      for (runningIndex = 0; runningIndex < threads.size(); runningIndex++) {
        runAsync(this::runCycles, threads.get(runningIndex)).join();
      }
      runningIndex = 0;
    }
  }

  private void runCycles() {
    for (int cycle = 0; cycle < 64; cycle++) {
      strategies.get(runningIndex).idle(1);
    }
  }
}
