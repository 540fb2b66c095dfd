package dev.novara.protocol.ingress;

import java.util.function.Predicate;

/**
 * Why a gateway cannot serve its firms. The gateway judges itself, and publishes each result as a
 * counter and on its links. A fault's index is its bit in those messages.
 */
public enum GatewayFault {
  /** Only a sequencer reports this one: some shard has no link to the gateway. */
  NO_LINK(0, "gateway_without_link"),
  BLOCKED(1, "fix_blocked_threads"),
  NO_FEED(2, "fix_lanes_without_feed"),
  BEHIND(3, "fix_lanes_behind"),
  CERTIFICATE_EXPIRED(4, "certificate_expired");

  private static final GatewayFault[] VALUES = values();

  public static final int COUNT = VALUES.length;

  private final int index;
  private final String counterName;

  GatewayFault(int index, String counterName) {
    this.index = index;
    this.counterName = counterName;
  }

  /** Returns the name of the counter that is not 0 during the fault. */
  public String getCounterName() {
    return counterName;
  }

  public int getIndex() {
    return index;
  }

  public long getBit() {
    return 1L << index;
  }

  public static long collectBits(Predicate<GatewayFault> isPresent) {
    long bits = 0;
    for (GatewayFault fault : VALUES) {
      bits |= isPresent.test(fault) ? fault.getBit() : 0;
    }
    return bits;
  }
}
