package dev.novara.client.trading;

import dev.novara.client.recovery.Futures;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** Writes checkpoints on another thread, so that the trading thread never waits for the disk. */
public final class CheckpointWriter {
  private static final long INTERVAL_NANOS = 1_000_000_000;

  private final Path file;
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  private long lastWriteNanos = System.nanoTime();

  public CheckpointWriter(Path file) {
    this.file = file;
  }

  public boolean isDue() {
    return System.nanoTime() - lastWriteNanos >= INTERVAL_NANOS && lastWrite.isDone();
  }

  /** Starts a write, and throws the failure of the previous one if it had one. */
  public void startWrite(Checkpoint checkpoint) {
    lastWriteNanos = System.nanoTime();
    finishWrite();
    lastWrite = CompletableFuture.runAsync(() -> checkpoint.write(file));
  }

  /** Waits for the last write, and throws its failure once. */
  public void finishWrite() {
    CompletableFuture<Void> write = lastWrite;
    lastWrite = CompletableFuture.completedFuture(null);
    Futures.joinUnwrapped(write);
  }
}
