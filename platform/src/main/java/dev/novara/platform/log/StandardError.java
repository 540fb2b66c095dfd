package dev.novara.platform.log;

import java.io.PrintStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Decouples a server from the reader of its standard error. */
public final class StandardError {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);

  private static volatile @Nullable AsyncOutputStream stream;

  private StandardError() {}

  /**
   * Replaces {@link System#err} by a stream that never blocks. Call it once, before the first log
   * message, because the console handler of {@code java.util.logging} keeps the stream it finds.
   */
  public static void installAsyncStream() {
    AsyncOutputStream asyncStream = AsyncOutputStream.startWriter(System.err, BUFFER_BYTES);
    stream = asyncStream;
    System.setErr(new PrintStream(asyncStream, false, System.err.charset()));
    // The JVM can exit directly after an exception in the main thread or in a shutdown hook.
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          System.err.print("Exception in thread \"" + thread.getName() + "\" ");
          failure.printStackTrace(System.err);
          drainBeforeExit();
        });
  }

  /** Waits for the buffered text to be written, for at most {@link #DRAIN_TIMEOUT}. */
  public static void drainBeforeExit() {
    AsyncOutputStream asyncStream = stream;
    if (asyncStream != null) {
      asyncStream.waitUntilDrained(DRAIN_TIMEOUT);
    }
  }
}
