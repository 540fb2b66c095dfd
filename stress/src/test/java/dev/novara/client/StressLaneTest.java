package dev.novara.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.novara.protocol.lane.SharedMemory;
import org.junit.jupiter.api.Test;

/** Forces the interleaving that {@link LaneStress.PlantedBug} races for. */
class StressLaneTest {
  @Test
  void guardBetweenTheLoadAndTheStoreOfANonAtomicCommitIsDetected() {
    assertEquals("busy, logged", runSample(false));
  }

  @Test
  void guardBeforeAnAtomicCommitIsNoViolation() {
    assertEquals("busy, not logged", runSample(true));
  }

  private static String runSample(boolean isAtomic) {
    var memory = new InterruptedMemory(isAtomic);
    StressLane lane = new StressLane.Pool(memory).acquireLane();
    lane.sendRequest();
    memory.interruption =
        () -> {
          lane.runGuard();
          lane.pollResponse();
        };
    lane.runSequencer();
    return lane.finishSample();
  }

  /** Runs {@code interruption} once, after the load of the next compare-and-exchange. */
  private static final class InterruptedMemory extends SharedMemory {
    private final boolean isAtomic;
    private Runnable interruption = () -> {};

    InterruptedMemory(boolean isAtomic) {
      this.isAtomic = isAtomic;
    }

    @Override
    public long compareAndExchange(long address, long expected, long value) {
      long found = getLongAcquire(address);
      Runnable pendingInterruption = interruption;
      interruption = () -> {};
      pendingInterruption.run();
      if (isAtomic) {
        return super.compareAndExchange(address, expected, value);
      }
      if (found == expected) {
        putLongRelease(address, value);
      }
      return found;
    }
  }
}
