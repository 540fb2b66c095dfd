package dev.novara.platform.thread;

import static dev.novara.platform.thread.RealTimePriority.INTERVAL_NANOS;
import static dev.novara.platform.thread.SchedulingAttributes.CURRENT_THREAD;
import static dev.novara.platform.thread.SchedulingAttributes.SCHED_FIFO;
import static dev.novara.platform.thread.SchedulingAttributes.SCHED_IDLE;
import static dev.novara.platform.thread.SchedulingAttributes.SCHED_OTHER;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RealTimePriorityTest {
  private final int expectedPolicy = RealTimePriority.isPermitted() ? SCHED_FIFO : SCHED_OTHER;
  private long nowNanos;
  private long cpuNanos;
  private final RealTimePriority priority = new RealTimePriority(() -> nowNanos);

  @Test
  void aThreadHasTheNormalPolicyWhileItUsesOverThreeQuartersOfACpu() throws Exception {
    List<Integer> policies =
        callOnNewThread(
            () -> {
              priority.applyToCurrentThread(() -> cpuNanos);
              List<Integer> observed = new ArrayList<>();
              for (int cpuPercent : new int[] {75, 76, 100, 10}) {
                nowNanos += INTERVAL_NANOS;
                cpuNanos += INTERVAL_NANOS * cpuPercent / 100;
                callOnNewThread(priority::doWork);
                observed.add(readPolicy(CURRENT_THREAD));
              }
              return observed;
            });

    assertThat(policies).containsExactly(expectedPolicy, SCHED_OTHER, SCHED_OTHER, expectedPolicy);
  }

  /** A thread does not preempt another of the same real-time priority. */
  @Test
  void theLimiterHasAHigherPriorityThanTheThreadsThatItLimits() throws Exception {
    List<Integer> priorities = new ArrayList<>();
    for (Runnable setUp :
        List.<Runnable>of(priority::applyToCurrentThread, priority::applyToLimiterThread)) {
      priorities.add(
          callOnNewThread(
              () -> {
                setUp.run();
                return readRealTimePriority();
              }));
    }

    assertThat(priorities).isEqualTo(expectedPolicy == SCHED_FIFO ? List.of(1, 2) : List.of(0, 0));
  }

  @Test
  void aThreadThatARealTimeThreadStartsHasTheNormalPolicy() throws Exception {
    int policy =
        callOnNewThread(
            () -> {
              priority.applyToCurrentThread(() -> cpuNanos);
              return callOnNewThread(() -> readPolicy(CURRENT_THREAD));
            });

    assertThat(policy).isEqualTo(SCHED_OTHER);
  }

  @Test
  void anotherThreadReadsAThreadsCpuTime() throws Exception {
    var ownClock = new ThreadCpuClock();
    var foreignClock = new ThreadCpuClock(CpuAffinity.getCurrentThreadId());
    long startNanos = ownClock.nanoTime();

    assertThat(callOnNewThread(foreignClock::nanoTime)).isBetween(startNanos, ownClock.nanoTime());
  }

  @Test
  @Timeout(120)
  void aSpinnerHasTheIdlePolicyOnItsCpuAndExitsAfterTheClose() throws Exception {
    int cpu = CpuAffinity.getAllowedCpus().getLast();
    try (var _ = new IdleSpinners(List.of(cpu))) {
      while (findSpinners().isEmpty()) {
        Thread.sleep(1);
      }
      Path task = findSpinners().getFirst();
      while (readPolicy(Long.parseLong(task.getFileName().toString())) != SCHED_IDLE) {
        Thread.sleep(1);
      }
      System.gc();

      assertThat(Files.readAllLines(task.resolve("status"))).contains("Cpus_allowed_list:\t" + cpu);
    }
    while (!findSpinners().isEmpty()) {
      Thread.sleep(1);
    }
  }

  private static List<Path> findSpinners() throws IOException {
    try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
      return tasks
          .filter(task -> ThreadPriority.readName(task).startsWith(IdleSpinners.THREAD_NAME))
          .toList();
    }
  }

  /** Returns field 40 of proc_pid_stat(5). Field 3 follows the thread's name. */
  private static int readRealTimePriority() throws IOException {
    String text = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(text.substring(text.lastIndexOf(')') + 2).split(" ", -1)[40 - 3]);
  }

  private static int readPolicy(long threadId) {
    var attributes = new SchedulingAttributes();
    assertThat(attributes.readFromThread(threadId)).isTrue();
    return attributes.getPolicy();
  }

  private static <T> T callOnNewThread(Callable<T> callable) throws Exception {
    var task = new FutureTask<>(callable);
    Thread.ofPlatform().start(task);
    return task.get();
  }
}
