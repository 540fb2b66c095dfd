package dev.novara.platform.thread;

import static java.util.concurrent.CompletableFuture.runAsync;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NoOpIdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * The threads of two processes take turns under a manual clock, on simulated CPUs. Threads 0 to 2
 * belong to the active process, and each thread starts on the CPU with its own index.
 */
class CpuExchangeTest {
  private static final int SAMPLE_NANOS = 2_000_000;
  private static final int THREAD_COUNT = 6;

  private final List<ExecutorService> threads =
      Stream.generate(Executors::newSingleThreadExecutor).limit(THREAD_COUNT).toList();
  private final List<Integer> threadIds =
      threads.stream()
          .map(thread -> supplyAsync(CpuAffinity::getCurrentThreadId, thread).join())
          .toList();
  private final UnsafeBuffer sharedMemory = new UnsafeBuffer(ByteBuffer.allocateDirect(2048));
  private final int[] cpus = IntStream.range(0, THREAD_COUNT).toArray();
  private final IdleStrategy[] strategies = new IdleStrategy[THREAD_COUNT];
  private final boolean[] isPaused = new boolean[2];
  private final List<Integer> movingThreadIndexes = new ArrayList<>();
  private long[] probeNanos = {260, 260, 200, 260, 260, 260};
  private long nowNanos = 1_000_000_000;
  private long cpuNanos;
  private long stepCount;
  private long busyCount;
  private int busyPerSample;
  private int cpuTimePercent = 100;
  private int stepsPerSample = 20_000;
  private int forbiddenCpu = -1;
  private int activeProcessIndex;
  private int runningIndex;
  private final List<CpuExchange> exchanges = List.of(createProcess(0), createProcess(1));

  @AfterEach
  void stopThreads() {
    threads.forEach(ExecutorService::close);
  }

  @Test
  void primaryFollowsTheFastestCpuAndTheUninvolvedThreadMovesIt() {
    startAndRun();
    assertThat(cpus).containsExactly(2, 1, 0, 3, 4, 5);
    assertThat(movingThreadIndexes).containsExactly(1, 1);

    probeNanos = new long[] {260, 200, 260, 260, 260, 260};
    runSamples(100);
    assertThat(cpus).containsExactly(1, 2, 0, 3, 4, 5);
    assertThat(movingThreadIndexes).containsExactly(1, 1, 2, 2);
  }

  @Test
  void activePrimaryTakesTheFastestCpuOfAnotherProcessAndKeepsIt() {
    probeNanos = new long[] {300, 300, 300, 300, 200, 230};
    startAndRun();

    assertThat(cpus[0]).isEqualTo(4);
    assertThat(cpus[3]).isEqualTo(5);
    assertThat(cpus).doesNotHaveDuplicates();
    assertThat(movingThreadIndexes).doesNotContain(0, 3);
    movingThreadIndexes.clear();
    runSamples(100);
    assertThat(movingThreadIndexes).isEmpty();
  }

  @Test
  void newActivePrimaryTakesTheCpuOfTheFormerOne() {
    startAndRun();
    activeProcessIndex = 1;
    runSamples(100);

    assertThat(cpus[3]).isEqualTo(2);
    assertThat(cpus).doesNotHaveDuplicates();
  }

  @Test
  void cpuOfAPausedProcessIsNotTaken() {
    probeNanos = new long[] {200, 260, 260, 200, 260, 260};
    startAndRun();
    isPaused[1] = true;
    runSamples(3);
    probeNanos[0] = 260;

    assertNoThreadMoves();
  }

  @Test
  void restartedProcessGetsItsCpusBack() {
    probeNanos = new long[] {260, 260, 260, 200, 260, 260};
    startAndRun();
    assertThat(cpus[0]).isEqualTo(3);

    createProcess(1);
    runSamples(1);

    assertThat(cpus).containsExactly(0, 1, 2, 3, 4, 5);
  }

  @Test
  void primaryReturnsToItsOwnCpuAfterTheLoad() {
    startAndRun();
    stepsPerSample = 0;
    runSamples(10);
    assertThat(cpus[0]).isEqualTo(2);

    runSamples(100);
    assertThat(cpus).containsExactly(0, 1, 2, 3, 4, 5);
    assertThat(movingThreadIndexes).hasSize(4);
  }

  @Test
  void runningThreadsNeverKeepSharingACpuThroughPausesRestartsAndTakeovers() {
    var random = new SplittableRandom(1);
    exchanges.forEach(CpuExchange::start);
    for (int phase = 0; phase < 150; phase++) {
      probeNanos = random.longs(THREAD_COUNT, 200, 400).toArray();
      activeProcessIndex = random.nextInt(2);
      stepsPerSample = random.nextInt(8) == 0 ? 0 : 20_000;
      isPaused[random.nextInt(2)] = random.nextInt(3) == 0;
      if (random.nextInt(10) == 0) {
        createProcess(random.nextInt(2)).start();
      }
      runSamples(random.nextInt(1, 30));
      // With the clock stopped, the threads only follow the last assignment.
      runThreads();
      runThreads();

      assertThat(IntStream.range(0, THREAD_COUNT).filter(this::isRunning).map(i -> cpus[i]))
          .as("the CPUs after phase %d", phase)
          .doesNotHaveDuplicates();
    }
    assertThat(movingThreadIndexes).hasSizeGreaterThan(100);
  }

  @Test
  void coreThatIsFreeHalfOfTheTimeIsPreferredToOneWithASpinningNeighbor() {
    probeNanos = new long[] {280, 400, 400, 400, 400, 400};
    exchanges.forEach(CpuExchange::start);
    for (int sample = 0; sample < 100; sample++) {
      probeNanos[1] = sample % 2 == 0 ? 200 : 400;
      runSamples(1);
    }

    assertThat(cpus[0]).isEqualTo(1);
  }

  @Test
  void smallDifferenceMovesNoThread() {
    probeNanos = new long[] {210, 200, 200, 200, 200, 200};
    assertNoThreadMoves();
  }

  @Test
  void oneInterruptedSampleMovesNoThread() {
    Arrays.fill(probeNanos, 200);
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
    busyPerSample = 100;
    assertNoThreadMoves();
  }

  @Test
  void sheddingAtALowRateOfStepsTakesTheFastestCpuOfAStandby() {
    probeNanos = new long[] {300, 300, 300, 300, 200, 300};
    stepsPerSample = 2000;
    busyPerSample = 2000;
    startAndRun();
    assertThat(cpus[0]).isEqualTo(4);

    busyPerSample = 0;
    runSamples(100);
    assertThat(cpus).containsExactly(0, 1, 2, 3, 4, 5);
  }

  @Test
  void noThreadMovesBeforeTheStart() {
    runSamples(100);
    assertThat(movingThreadIndexes).isEmpty();
  }

  @Test
  void failedMoveOfThePrimaryIsUndoneAndNotRepeated() {
    forbiddenCpu = 2;
    startAndRun();
    assertThat(cpus).containsExactly(0, 1, 2, 3, 4, 5);
    assertThat(movingThreadIndexes).hasSize(3);
  }

  @Test
  void primaryThatMayNotUseAnotherProcesssCpuTakesTheNextFastest() {
    probeNanos = new long[] {300, 300, 230, 200, 300, 300};
    forbiddenCpu = 3;
    startAndRun();
    assertThat(cpus).containsExactly(2, 1, 0, 3, 4, 5);
  }

  private CpuExchange createProcess(int processIndex) {
    List<Integer> indexes =
        IntStream.range(3 * processIndex, 3 * processIndex + 3).boxed().toList();
    var host =
        new CpuExchange.Host(
            () -> nowNanos,
            () -> () -> cpuNanos,
            () -> probeNanos[cpus[runningIndex]],
            () -> this::tryMoveThread);
    var exchange =
        new CpuExchange(
            sharedMemory,
            processIndex,
            indexes,
            () -> stepCount,
            () -> activeProcessIndex == processIndex ? busyCount : 0,
            () -> activeProcessIndex == processIndex,
            host);
    for (int index : indexes) {
      cpus[index] = index;
      strategies[index] = exchange.addThread(index % 3, NoOpIdleStrategy.INSTANCE);
    }
    return exchange;
  }

  private void startAndRun() {
    exchanges.forEach(CpuExchange::start);
    runSamples(100);
  }

  private void assertNoThreadMoves() {
    startAndRun();
    assertThat(movingThreadIndexes).isEmpty();
  }

  private boolean tryMoveThread(int threadId, int cpu) {
    movingThreadIndexes.add(runningIndex);
    int threadIndex = threadIds.indexOf(threadId);
    assertThat(threadIndex / 3).as("the moved thread's process").isEqualTo(runningIndex / 3);
    if (threadIndex == 0 && cpu == forbiddenCpu) {
      return false;
    }
    cpus[threadIndex] = cpu;
    return true;
  }

  private boolean isRunning(int threadIndex) {
    return !isPaused[threadIndex / 3];
  }

  private void runSamples(int sampleCount) {
    for (int sample = 0; sample < sampleCount; sample++) {
      nowNanos += SAMPLE_NANOS;
      cpuNanos += SAMPLE_NANOS / 100L * cpuTimePercent;
      stepCount += stepsPerSample;
      busyCount += busyPerSample;
      runThreads();
    }
  }

  private void runThreads() {
    for (runningIndex = 0; runningIndex < THREAD_COUNT; runningIndex++) {
      if (isRunning(runningIndex)) {
        runAsync(this::runCycles, threads.get(runningIndex)).join();
      }
    }
    runningIndex = 0;
  }

  private void runCycles() {
    for (int cycle = 0; cycle < 64; cycle++) {
      strategies[runningIndex].idle(1);
    }
  }
}
