package dev.novara.protocol.net;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.agrona.concurrent.NanoClock;

/**
 * Repeats the lookup of host names, so that a peer is found after its name first failed to resolve
 * or has moved. A lookup can block for seconds, so it runs on a thread of its own, and its result
 * serves a later connection attempt. One thread uses an instance.
 */
final class HostResolver {
  static final long LOOKUP_INTERVAL_NANOS = 1_000_000_000;

  private static final class Lookup {
    volatile InetSocketAddress address;
    volatile boolean isRunning;
    long startNanos;

    Lookup(InetSocketAddress address, long startNanos) {
      this.address = address;
      this.startNanos = startNanos;
    }
  }

  private final NanoClock clock;
  private final UnaryOperator<InetSocketAddress> nameService;
  private final Map<InetSocketAddress, Lookup> lookups = new HashMap<>();

  HostResolver(NanoClock clock) {
    this(clock, address -> new InetSocketAddress(address.getHostString(), address.getPort()));
  }

  /** {@code nameService} blocks, and returns an unresolved address if its lookup fails. */
  HostResolver(NanoClock clock, UnaryOperator<InetSocketAddress> nameService) {
    this.clock = clock;
    this.nameService = nameService;
  }

  /** Returns the latest successful resolution of {@code address}, or else {@code address}. */
  InetSocketAddress getLatestAddress(InetSocketAddress address) {
    if (!address.isUnresolved()
        && address.getHostString().equals(address.getAddress().getHostAddress())) {
      return address;
    }
    long nowNanos = clock.nanoTime();
    Lookup lookup = lookups.computeIfAbsent(address, _ -> new Lookup(address, nowNanos));
    if (!lookup.isRunning && nowNanos - lookup.startNanos >= LOOKUP_INTERVAL_NANOS) {
      lookup.isRunning = true;
      lookup.startNanos = nowNanos;
      Thread.ofPlatform().name("host-lookup").daemon().start(() -> runLookup(address, lookup));
    }
    return lookup.address;
  }

  private void runLookup(InetSocketAddress address, Lookup lookup) {
    InetSocketAddress result = nameService.apply(address);
    if (!result.isUnresolved()) {
      lookup.address = result;
    }
    lookup.isRunning = false;
  }
}
