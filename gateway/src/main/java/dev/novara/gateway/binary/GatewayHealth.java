package dev.novara.gateway.binary;

import dev.novara.platform.process.Counters;
import dev.novara.protocol.ingress.GatewayFault;
import java.time.Instant;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.status.AtomicCounter;

/** Reads the faults that the gateway's threads count, and adds that of its certificate. */
final class GatewayHealth {
  private final Map<GatewayFault, AtomicCounter> faultCounters = new EnumMap<>(GatewayFault.class);
  private final AtomicCounter ready;
  private final AtomicCounter certificateExpired;
  private final long expiryMillis;
  private final EpochClock clock;

  GatewayHealth(Counters counters, Instant certificateExpiry, EpochClock clock) {
    this.clock = clock;
    expiryMillis = certificateExpiry.toEpochMilli();
    EnumSet.complementOf(EnumSet.of(GatewayFault.NO_LINK))
        .forEach(fault -> faultCounters.put(fault, counters.getCounter(fault.getCounterName())));
    ready = counters.getCounter(Counters.READY);
    certificateExpired = counters.getCounter(GatewayFault.CERTIFICATE_EXPIRED.getCounterName());
    counters
        .getCounter("certificate_expiry_timestamp_seconds")
        .setRelease(certificateExpiry.getEpochSecond());
  }

  /** Returns the bits of the present faults. Any thread may call it. */
  long readFaultBits() {
    certificateExpired.setRelease(clock.time() > expiryMillis ? 1 : 0);
    long startBits = ready.get() == 0 ? GatewayFault.BEHIND.getBit() : 0;
    return startBits | GatewayFault.collectBits(this::hasFault);
  }

  private boolean hasFault(GatewayFault fault) {
    AtomicCounter counter = faultCounters.get(fault);
    return counter != null && counter.get() != 0;
  }
}
