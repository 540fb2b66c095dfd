package dev.novara.client.recovery;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Passes the outcome of work on another thread to the trading thread. */
public final class Futures {
  private Futures() {}

  /** Waits for {@code future}, and throws the unchecked exception of its task as it is. */
  public static <T> T joinUnwrapped(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }
}
