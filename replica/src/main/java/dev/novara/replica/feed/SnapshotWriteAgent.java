package dev.novara.replica.feed;

import dev.novara.book.SnapshotEncoder;
import dev.novara.replica.storage.disk.DiskFullException;
import dev.novara.replica.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.lang.System.Logger.Level;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one copy of the book at a time, and writes it in paced chunks. It has its own thread, so
 * that the applier waits for neither the encoding nor the flushes.
 */
final class SnapshotWriteAgent implements Agent, AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(SnapshotWriteAgent.class.getName());

  private record Task(SnapshotEncoder encoder, SnapshotWriter writer, Runnable onDurable) {}

  private final long chunkIntervalNanos;
  private final NanoClock clock;

  /** The applier sets it, and this agent clears it. Each write transfers the mutable fields. */
  private volatile @Nullable Task task;

  private volatile boolean isCanceled;
  private boolean isEncoded;
  private long nextChunkNanos;

  SnapshotWriteAgent(long chunkIntervalNanos, NanoClock clock) {
    this.chunkIntervalNanos = chunkIntervalNanos;
    this.clock = clock;
  }

  boolean isIdle() {
    return task == null;
  }

  /**
   * Takes ownership of {@code encoder} and of its output, {@code writer}. The agent must be idle.
   * {@code onDurable} runs on the agent's thread.
   */
  void submitSnapshot(SnapshotEncoder encoder, SnapshotWriter writer, Runnable onDurable) {
    isCanceled = false;
    isEncoded = false;
    nextChunkNanos = clock.nanoTime();
    task = new Task(encoder, writer, onDurable);
  }

  /** Makes the next duty cycle discard an unfinished snapshot. */
  void cancelSnapshot() {
    isCanceled = true;
  }

  @Override
  public int doWork() throws IOException {
    Task current = task;
    if (current == null) {
      return 0;
    }
    try {
      if (!isCanceled) {
        return isEncoded ? writeChunkIfDue(current) : encodePart(current);
      }
    } catch (DiskFullException exception) {
      // A snapshot only shortens recovery, and the log needs the space more.
      LOGGER.log(Level.WARNING, "skipped a snapshot: " + exception.getMessage());
    }
    close();
    return 1;
  }

  @Override
  public String roleName() {
    return "snapshot-writer";
  }

  /** Discards an unfinished snapshot. Another thread may call it once the agent has stopped. */
  @Override
  public void close() {
    Task current = task;
    if (current != null) {
      current.encoder.close();
      current.writer.close();
      task = null;
    }
  }

  /** For a deep book, the paced writes take about as long as the encoding, so they overlap it. */
  private int encodePart(Task current) throws IOException {
    isEncoded = current.encoder.writePart();
    if (isEncoded) {
      current.encoder.close();
    } else if (current.writer.hasFullChunk() && isChunkDue()) {
      current.writer.writeFullChunk();
      nextChunkNanos = clock.nanoTime() + chunkIntervalNanos;
    }
    return 1;
  }

  private int writeChunkIfDue(Task current) {
    if (!isChunkDue()) {
      return 0;
    }
    boolean isDurable = current.writer.writeNextChunk();
    nextChunkNanos = clock.nanoTime() + chunkIntervalNanos;
    if (isDurable) {
      current.onDurable.run();
      close();
    }
    return 1;
  }

  private boolean isChunkDue() {
    return clock.nanoTime() - nextChunkNanos >= 0;
  }
}
