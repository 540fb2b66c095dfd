package dev.novara.platform.thread;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;

/**
 * Keeps the first of three spinning threads, the <i>primary</i>, on the fastest of their CPUs while
 * it is loaded. Each thread measures its own CPU. If a secondary thread has a faster one, the other
 * secondary exchanges the two, so the primary makes no system call, and the thread that makes them
 * never waits for a CPU. See journal/cpu-exchange.md.
 */
public final class CpuExchange {
  public static final int THREAD_COUNT = 3;

  /** Reading the clock in every duty cycle would slow the primary. */
  private static final int CYCLES_PER_CLOCK_READ = 64;

  private static final long SAMPLE_INTERVAL_NANOS = 2_000_000;

  /** A sample's weight in its CPU's moving average is the reciprocal of this. */
  private static final int AVERAGE_LENGTH = 16;

  /** The primary is loaded if it completes a step in this time. Otherwise any core is enough. */
  private static final int LOADED_NANOS_PER_STEP = 500;

  /** An exchange stalls all three threads for about 250 us, so a small gain does not pay. */
  private static final int MAX_DURATION_PERCENT = 90;

  /** The least time between two exchanges, and the time over which CPU time is compared. */
  private static final long INTERVAL_NANOS = 25_000_000;

  /** This long after the load, the primary returns to its own CPU, which may have fewer stalls. */
  private static final long RETURN_DELAY_NANOS = 100_000_000;

  /** A thread that ran for less of an interval shares its CPU, which the probe cannot see. */
  private static final int MIN_CPU_TIME_PERCENT = 95;

  private static final int WARM_UP_COUNT = 20_000;
  private static final long SUSPENDED = Long.MAX_VALUE;

  /** Pins a thread to the CPU with {@code cpuIndex}, and returns false if that fails. */
  interface ThreadMover {
    boolean tryMoveThread(int threadId, int cpuIndex);
  }

  private final LongSupplier stepCount;
  private final NanoClock clock;
  private final Supplier<NanoClock> cpuClockFactory;
  private final LongSupplier probe;
  private final ThreadMover mover;
  private final Participant[] participants = new Participant[THREAD_COUNT];

  /** For each CPU, {@link #AVERAGE_LENGTH} times its average duration of the probe, or 0. */
  private final AtomicLongArray durationSums = new AtomicLongArray(THREAD_COUNT);

  /** Is {@link #SUSPENDED} during an exchange, and after a failed one. */
  private final AtomicLong nextExchangeNanos = new AtomicLong(Long.MIN_VALUE);

  private volatile boolean isStarted;
  private volatile boolean isLoaded;

  /**
   * @param cpus those to which the threads are pinned, the primary's first
   * @param stepCount returns the primary's count of steps, on the primary
   */
  public CpuExchange(List<Integer> cpus, LongSupplier stepCount) {
    this(
        stepCount,
        SystemNanoClock.INSTANCE,
        ThreadCpuClock::new,
        CoreProbe::measureNanos,
        createMover(cpus));
  }

  CpuExchange(
      LongSupplier stepCount,
      NanoClock clock,
      Supplier<NanoClock> cpuClockFactory,
      LongSupplier probe,
      ThreadMover mover) {
    this.stepCount = stepCount;
    this.clock = clock;
    this.cpuClockFactory = cpuClockFactory;
    this.probe = probe;
    this.mover = mover;
  }

  /**
   * Returns what the thread with {@code index} must use in place of its idle {@code strategy}. Call
   * it for each thread before {@link #start}.
   */
  public IdleStrategy addThread(int index, IdleStrategy strategy) {
    participants[index] = new Participant(index, strategy);
    return participants[index];
  }

  /** Has the measuring code compiled, which would otherwise stall the threads, and enables it. */
  public void start() {
    NanoClock cpuClock = cpuClockFactory.get();
    for (int index = 0; index < WARM_UP_COUNT; index++) {
      long unused = probe.getAsLong() + cpuClock.nanoTime();
    }
    isStarted = true;
  }

  private static ThreadMover createMover(List<Integer> cpus) {
    List<MemorySegment> masks =
        cpus.stream().map(cpu -> CpuAffinity.allocateMask(List.of(cpu))).toList();
    return (threadId, cpuIndex) -> CpuAffinity.trySetMask(threadId, masks.get(cpuIndex));
  }

  /** A sample counts as at most twice the average, because an interrupt can prolong it. */
  private void recordSample(int cpuIndex, long durationNanos) {
    long sum = durationSums.get(cpuIndex);
    long average = sum / AVERAGE_LENGTH;
    durationSums.setRelease(
        cpuIndex,
        average == 0
            ? AVERAGE_LENGTH * durationNanos
            : sum - average + Math.min(durationNanos, 2 * average));
  }

  private boolean hasFasterCpu(Participant secondary) {
    return secondary.hasExclusiveCpu
        && 100 * durationSums.get(secondary.cpuIndex)
            <= MAX_DURATION_PERCENT * durationSums.get(participants[0].cpuIndex);
  }

  private void exchangeCpus(Participant secondary, long nowNanos) {
    long dueNanos = nextExchangeNanos.get();
    if (nowNanos < dueNanos || !nextExchangeNanos.compareAndSet(dueNanos, SUSPENDED)) {
      return;
    }
    Participant primary = participants[0];
    int secondaryIndex = secondary.cpuIndex;
    if (!secondary.tryMove(primary.cpuIndex)) {
      return;
    }
    if (primary.tryMove(secondaryIndex)) {
      nextExchangeNanos.set(nowNanos + INTERVAL_NANOS);
    } else {
      boolean unused = secondary.tryMove(secondaryIndex);
    }
  }

  private final class Participant implements IdleStrategy {
    private final int index;
    private final IdleStrategy strategy;
    private final NanoClock cpuClock = cpuClockFactory.get();
    private volatile int threadId;
    private volatile int cpuIndex;
    private volatile boolean hasExclusiveCpu;
    private int cycleCount;
    private long sampleNanos;
    private long sampleStepCount;
    private long loadedNanos;
    private long intervalStartNanos;
    private long intervalStartCpuNanos;

    Participant(int index, IdleStrategy strategy) {
      this.strategy = strategy;
      this.index = index;
      cpuIndex = index;
    }

    @Override
    public void idle(int workCount) {
      if (cycleCount++ % CYCLES_PER_CLOCK_READ == 0) {
        update(clock.nanoTime());
      }
      strategy.idle(workCount);
    }

    @Override
    public void idle() {
      strategy.idle();
    }

    @Override
    public void reset() {
      strategy.reset();
    }

    private void update(long nowNanos) {
      if (threadId == 0) {
        threadId = CpuAffinity.getCurrentThreadId();
        sampleNanos = nowNanos;
      }
      long elapsedNanos = nowNanos - sampleNanos;
      if (elapsedNanos < SAMPLE_INTERVAL_NANOS) {
        return;
      }
      sampleNanos = nowNanos;
      if (index == 0) {
        long count = stepCount.getAsLong();
        isLoaded = isStarted && (count - sampleStepCount) * LOADED_NANOS_PER_STEP >= elapsedNanos;
        sampleStepCount = count;
      }
      if (isLoaded) {
        loadedNanos = nowNanos;
        recordSample(cpuIndex, probe.getAsLong());
      }
      if (index != 0 && isStarted) {
        placePrimary(participants[THREAD_COUNT - index], nowNanos);
      }
    }

    private void placePrimary(Participant secondary, long nowNanos) {
      checkCpuTime(nowNanos);
      if (isLoaded
          ? hasFasterCpu(secondary)
          : secondary.cpuIndex == 0 && nowNanos - loadedNanos >= RETURN_DELAY_NANOS) {
        exchangeCpus(secondary, nowNanos);
      }
    }

    private void checkCpuTime(long nowNanos) {
      long elapsedNanos = nowNanos - intervalStartNanos;
      if (elapsedNanos >= INTERVAL_NANOS) {
        long cpuNanos = cpuClock.nanoTime();
        hasExclusiveCpu =
            cpuNanos - intervalStartCpuNanos >= elapsedNanos / 100 * MIN_CPU_TIME_PERCENT;
        intervalStartNanos = nowNanos;
        intervalStartCpuNanos = cpuNanos;
      }
    }

    private boolean tryMove(int newCpuIndex) {
      boolean isMoved = mover.tryMoveThread(threadId, newCpuIndex);
      if (isMoved) {
        cpuIndex = newCpuIndex;
      }
      return isMoved;
    }
  }
}
