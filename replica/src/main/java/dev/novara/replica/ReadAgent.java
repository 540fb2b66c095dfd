package dev.novara.replica;

import dev.novara.platform.thread.WakeUpSignal;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.Agent;

/** Runs disk reads for other processes in order, so that they delay no vote. */
final class ReadAgent implements Agent {
  private final Queue<BooleanSupplier> reads = new ConcurrentLinkedQueue<>();
  private final String roleName;
  private final WakeUpSignal signal;
  private final Runnable progressListener;

  ReadAgent(String roleName, WakeUpSignal signal, Runnable progressListener) {
    this.roleName = roleName;
    this.signal = signal;
    this.progressListener = progressListener;
  }

  /** Queues {@code read}, which is repeated until it returns true. */
  void submitRead(BooleanSupplier read) {
    reads.add(read);
    signal.signal();
  }

  @Override
  public int doWork() {
    BooleanSupplier read = reads.peek();
    if (read == null || !read.getAsBoolean()) {
      return 0;
    }
    reads.remove();
    progressListener.run();
    return 1;
  }

  @Override
  public String roleName() {
    return roleName;
  }
}
