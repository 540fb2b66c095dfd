package dev.novara.bench.fault;

import dev.novara.protocol.net.ForwardingNetwork;
import dev.novara.protocol.net.Network;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * A network that performs no I/O while it is partitioned. As with a cut link, neither end is told:
 * frames queue up, and are delivered afterwards unless an end has closed the connection.
 */
final class PartitionedNetwork extends ForwardingNetwork {
  private static final long MAX_WAIT_NANOS = 1_000_000;

  private final BooleanSupplier isPartitioned;

  PartitionedNetwork(Network delegate, BooleanSupplier isPartitioned) {
    super(delegate);
    this.isPartitioned = isPartitioned;
  }

  @Override
  public int poll(Handler handler, long timeoutNanos) {
    if (!isPartitioned.getAsBoolean()) {
      return super.poll(handler, timeoutNanos);
    }
    LockSupport.parkNanos(Math.min(timeoutNanos, MAX_WAIT_NANOS));
    return 0;
  }
}
