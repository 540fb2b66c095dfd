package dev.novara.protocol.runtime;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;

/** Asserts that code allocates nothing on the calling thread. */
public final class AllocationAssertions {
  static final int CONSECUTIVE_PASS_COUNT = 20;
  private static final int MAX_PASS_COUNT = 200;

  private AllocationAssertions() {}

  /**
   * Runs {@code pass} until 20 consecutive calls have allocated 0 bytes in all. Class loading,
   * linking and the compiler's interning of strings allocate on this thread, but each only once, so
   * they can only postpone such a series.
   */
  public static void assertSteadyStateAllocatesNothing(Runnable pass) {
    assertSteadyStateAllocatesNothing(() -> {}, pass);
  }

  /** {@code setUp} runs before each pass, and may allocate. */
  public static void assertSteadyStateAllocatesNothing(Runnable setUp, Runnable pass) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long[] allocatedBytes = new long[MAX_PASS_COUNT];
    int consecutiveCount = 0;
    for (int index = 0; index < MAX_PASS_COUNT; index++) {
      setUp.run();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      pass.run();
      allocatedBytes[index] = threads.getCurrentThreadAllocatedBytes() - startBytes;
      consecutiveCount = allocatedBytes[index] == 0 ? consecutiveCount + 1 : 0;
      if (consecutiveCount == CONSECUTIVE_PASS_COUNT) {
        return;
      }
    }
    throw new AssertionError(
        "no %d consecutive passes allocated nothing; bytes of each pass: %s"
            .formatted(CONSECUTIVE_PASS_COUNT, Arrays.toString(allocatedBytes)));
  }
}
