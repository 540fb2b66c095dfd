package dev.novara.simulator;

import static dev.novara.simulator.SimulatedProcess.WRITE_WEIGHT;

import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.ForwardingDisk;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Makes flushes take time, and lets a process be suspended or killed before any disk change. */
final class PreemptibleDisk extends ForwardingDisk {
  private final SimulatedProcess process;
  private final LongSupplier flushNanos;
  private final Runnable flushListener;
  private final BooleanSupplier isHung;
  private final Coverage coverage;

  PreemptibleDisk(
      Disk delegate,
      SimulatedProcess process,
      LongSupplier flushNanos,
      Runnable flushListener,
      BooleanSupplier isHung,
      Coverage coverage) {
    super(delegate);
    this.process = process;
    this.flushNanos = flushNanos;
    this.flushListener = flushListener;
    this.isHung = isHung;
    this.coverage = coverage;
  }

  @Override
  protected void beforeWrite(String name) {
    process.reachPreemptionPoint(WRITE_WEIGHT);
    blockWhileHung();
  }

  @Override
  protected void beforeFlush(String name) {
    process.block(flushNanos.getAsLong());
    blockWhileHung();
    flushListener.run();
  }

  @Override
  public void rename(String sourceName, String targetName) {
    process.reachPreemptionPoint(WRITE_WEIGHT);
    super.rename(sourceName, targetName);
    if (sourceName.startsWith("zeros") && targetName.endsWith(".segment")) {
      coverage.increment(Coverage.Event.ZEROED_SEGMENTS);
    }
  }

  @Override
  public void delete(String name) {
    process.reachPreemptionPoint(WRITE_WEIGHT);
    super.delete(name);
  }

  @Override
  public void addToArchive(String name, String archivedName) {
    process.reachPreemptionPoint(WRITE_WEIGHT);
    super.addToArchive(name, archivedName);
  }

  @Override
  public void syncDirectory() {
    process.block(flushNanos.getAsLong());
    blockWhileHung();
    super.syncDirectory();
  }

  private void blockWhileHung() {
    while (isHung.getAsBoolean() && process.isCurrent()) {
      process.block(SimulatedProcess.SLEEPING_NANOS);
    }
  }
}
