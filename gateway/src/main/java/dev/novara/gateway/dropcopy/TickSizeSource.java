package dev.novara.gateway.dropcopy;

import dev.novara.gateway.orders.TickSizes;
import java.util.concurrent.CompletableFuture;

/** Supplies the tick sizes that the FIX sessions have recorded. Any thread may call it. */
public interface TickSizeSource {
  /** The result includes the log through {@code minStep}. With -1 it does not wait for the log. */
  CompletableFuture<TickSizes> findTickSizes(int firm, long minStep);
}
