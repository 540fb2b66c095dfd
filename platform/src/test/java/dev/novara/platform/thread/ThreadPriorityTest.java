package dev.novara.platform.thread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ThreadPriorityTest {
  private static final int NICE_FIELD_INDEX = 16;

  @Test
  void lowersOnlyTheNamedThread() throws Exception {
    int initialNiceValue = readOwnNiceValue();
    var task =
        new FutureTask<>(
            () -> {
              ThreadPriority.BACKGROUND.applyToThreads(Pattern.compile("priority-test"));
              return readOwnNiceValue();
            });

    Thread.ofPlatform().name("priority-test").start(task);

    assertThat(task.get()).isGreaterThanOrEqualTo(10);
    assertThat(readOwnNiceValue()).isEqualTo(initialNiceValue);
  }

  @Test
  void urgentThreadGetsTheShortestSlice() throws Exception {
    Path statistics = Path.of("/proc/thread-self/sched");
    assumeTrue(Files.exists(statistics), "the kernel reports no scheduler statistics");
    String[] version = System.getProperty("os.version").split("\\D+", 3);
    assumeTrue(
        Integer.parseInt(version[0]) * 100 + Integer.parseInt(version[1]) >= 612,
        "the kernel is older than 6.12");
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      executor.submit(ThreadPriority.URGENT::applyToCurrentThread).get();
      assertThat(executor.submit(() -> Files.readString(statistics)).get())
          .containsPattern("se\\.slice +: +100000\n");
    }
  }

  private static int readOwnNiceValue() throws IOException {
    String text = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(
        text.substring(text.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
  }
}
