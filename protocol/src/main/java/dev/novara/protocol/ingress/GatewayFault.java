package dev.novara.protocol.ingress;

import java.util.function.Predicate;

/**
 * Why a gateway cannot serve its firms. The gateway judges itself, and publishes each result as a
 * counter and on its links. The ordinal is the fault's bit in those messages.
 */
public enum GatewayFault {
  /** Only a sequencer reports this one: some shard has no link to the gateway. */
  NO_LINK("gateway_without_link"),
  BLOCKED("fix_blocked_threads"),
  NO_FEED("fix_lanes_without_feed"),
  BEHIND("fix_lanes_behind"),
  CERTIFICATE_EXPIRED("certificate_expired");

  private static final GatewayFault[] VALUES = values();

  public static final int COUNT = VALUES.length;

  private final String counterName;

  GatewayFault(String counterName) {
    this.counterName = counterName;
  }

  /** Returns the name of the counter that is not 0 during the fault. */
  public String getCounterName() {
    return counterName;
  }

  public long getBit() {
    return 1L << ordinal();
  }

  public static long collectBits(Predicate<GatewayFault> isPresent) {
    long bits = 0;
    for (GatewayFault fault : VALUES) {
      bits |= isPresent.test(fault) ? fault.getBit() : 0;
    }
    return bits;
  }
}
