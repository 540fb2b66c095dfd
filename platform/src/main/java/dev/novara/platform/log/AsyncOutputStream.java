package dev.novara.platform.log;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Buffers text, which a daemon thread writes to the target. While the buffer is full, it drops text
 * and counts the lines. No lock is held during a write to the target.
 */
final class AsyncOutputStream extends OutputStream {
  /** The dropped lines follow {@code text}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Batch(byte[] text, long droppedLineCount) {}

  private final PrintStream target;
  private final byte[] buffer;
  private int bufferedBytes;
  private long droppedLineCount;
  private boolean isDrained = true;

  private AsyncOutputStream(PrintStream target, int capacityBytes) {
    this.target = target;
    buffer = new byte[capacityBytes];
  }

  /** The writer thread inherits the CPU affinity of the caller, which must not be pinned. */
  static AsyncOutputStream startWriter(PrintStream target, int capacityBytes) {
    var stream = new AsyncOutputStream(target, capacityBytes);
    Thread.ofPlatform().name("log-writer").daemon().start(stream::writeBatches);
    return stream;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] source, int offset, int length) {
    if (droppedLineCount == 0 && length <= buffer.length - bufferedBytes) {
      System.arraycopy(source, offset, buffer, bufferedBytes, length);
      bufferedBytes += length;
    } else {
      for (int index = offset; index < offset + length; index++) {
        droppedLineCount += source[index] == '\n' ? 1 : 0;
      }
    }
    isDrained = false;
    notifyAll();
  }

  /** Returns when the target has all buffered text, or after {@code timeout}. */
  synchronized void waitUntilDrained(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    // A thread that fails because of an interrupt must still log that failure.
    boolean isInterrupted = false;
    while (!isDrained && deadlineNanos - System.nanoTime() > 0) {
      try {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      } catch (InterruptedException _) {
        isInterrupted = true;
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeBatches() {
    try {
      while (true) {
        Batch batch = takeBatch();
        target.writeBytes(batch.text);
        if (batch.droppedLineCount > 0) {
          target.println(
              "novara: dropped " + batch.droppedLineCount + " log lines: the log buffer was full");
        }
        target.flush();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized Batch takeBatch() throws InterruptedException {
    while (bufferedBytes == 0 && droppedLineCount == 0) {
      isDrained = true;
      notifyAll();
      wait();
    }
    var batch = new Batch(Arrays.copyOf(buffer, bufferedBytes), droppedLineCount);
    bufferedBytes = 0;
    droppedLineCount = 0;
    return batch;
  }
}
