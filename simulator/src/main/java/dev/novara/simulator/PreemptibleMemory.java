package dev.novara.simulator;

import static dev.novara.simulator.SimulatedProcess.READ_WEIGHT;
import static dev.novara.simulator.SimulatedProcess.WRITE_WEIGHT;

import dev.novara.protocol.lane.SharedMemory;
import java.util.function.LongSupplier;

/** Lets the scheduler suspend or kill a process before any of its shared-memory accesses. */
final class PreemptibleMemory extends SharedMemory {
  private final SimulatedProcess process;
  private final LongSupplier releaseNanos;

  /** {@code releaseNanos} is the duration of each release store. */
  PreemptibleMemory(SimulatedProcess process, LongSupplier releaseNanos) {
    this.releaseNanos = releaseNanos;
    this.process = process;
  }

  @Override
  public long getLong(long address) {
    process.reachPreemptionPoint(READ_WEIGHT);
    return super.getLong(address);
  }

  @Override
  public long getLongAcquire(long address) {
    process.reachPreemptionPoint(READ_WEIGHT);
    return super.getLongAcquire(address);
  }

  @Override
  public void putLong(long address, long value) {
    process.reachPreemptionPoint(WRITE_WEIGHT);
    super.putLong(address, value);
  }

  @Override
  public void putLongRelease(long address, long value) {
    process.reachPreemptionPoint(WRITE_WEIGHT);
    if (releaseNanos.getAsLong() > 0) {
      process.block(releaseNanos.getAsLong());
    }
    super.putLongRelease(address, value);
  }

  @Override
  public long compareAndExchange(long address, long expected, long value) {
    process.reachPreemptionPoint(WRITE_WEIGHT);
    return super.compareAndExchange(address, expected, value);
  }
}
