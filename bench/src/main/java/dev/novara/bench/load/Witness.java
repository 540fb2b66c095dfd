package dev.novara.bench.load;

import org.agrona.concurrent.Agent;

/**
 * Spins on the clock, and records the start and the end of each interval in which it did not run.
 * Each witness has its own process and CPU, so that only the host can stall two of them together.
 */
public final class Witness implements Agent {
  private static final long MIN_GAP_NANOS = 400;

  /** A gap includes one ordinary iteration of the loop, so this much is cut from each end. */
  private static final long ITERATION_NANOS = 50;

  private static final int READS_PER_CALL = 1_000;

  private final RecordingRing ring;
  private long previousNanos = System.nanoTime();

  public Witness(RecordingRing ring) {
    this.ring = ring;
  }

  @Override
  public int doWork() {
    for (int index = 0; index < READS_PER_CALL; index++) {
      long nowNanos = System.nanoTime();
      if (nowNanos - previousNanos >= MIN_GAP_NANOS) {
        ring.reserveWords(2);
        ring.putWord(previousNanos + ITERATION_NANOS);
        ring.putWord(nowNanos - ITERATION_NANOS);
        ring.commitWrites();
        // The time that recording takes is not a stall.
        nowNanos = System.nanoTime();
      }
      previousNanos = nowNanos;
    }
    return 1;
  }

  @Override
  public String roleName() {
    return "witness";
  }
}
