package dev.novara.protocol.feed;

import dev.novara.protocol.VenueLimit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * What the control steps up to the final {@code step} have set. A map of limits omits those that
 * are not set, and has {@link VenueLimit#NONE} for one that is turned off.
 *
 * @param firms the existing firms that the client may see, by ascending number
 */
public record ControlState(
    long step, boolean isHalted, Map<VenueLimit, Long> limits, List<Firm> firms) {
  private static final List<VenueLimit> VENUE_LIMITS = List.of(VenueLimit.values());
  private static final List<VenueLimit> FIRM_LIMITS =
      VENUE_LIMITS.stream().filter(VenueLimit::isPerFirm).toList();
  private static final int FIXED_BYTES = 12 + VENUE_LIMITS.size() * Long.BYTES;
  private static final int FIRM_BYTES = 12 + FIRM_LIMITS.size() * Long.BYTES;

  /**
   * One firm.
   *
   * @param disconnectTimeoutNanos is 0 unless it is registered for cancel on disconnect
   * @param limits its own values, which take precedence over the venue's
   */
  public record Firm(
      int firm, boolean isSuspended, long disconnectTimeoutNanos, Map<VenueLimit, Long> limits) {}

  public static ControlState decode(byte[] bytes) {
    return FeedMessages.decodeFully(
        "control state",
        bytes,
        buffer ->
            new ControlState(
                buffer.getLong(),
                buffer.getInt() != 0,
                getLimits(buffer, VENUE_LIMITS),
                getFirms(buffer)));
  }

  public byte[] encode() {
    byte[] bytes = new byte[FIXED_BYTES + firms.size() * FIRM_BYTES];
    ByteBuffer buffer = FeedMessages.wrapBytes(bytes).putLong(step).putInt(isHalted ? 1 : 0);
    putLimits(buffer, VENUE_LIMITS, limits);
    for (Firm firm : firms) {
      buffer.putShort((short) firm.firm).putShort((short) (firm.isSuspended ? 1 : 0));
      putLimits(buffer.putLong(firm.disconnectTimeoutNanos), FIRM_LIMITS, firm.limits);
    }
    return bytes;
  }

  private static List<Firm> getFirms(ByteBuffer buffer) {
    List<Firm> firms = new ArrayList<>();
    while (buffer.hasRemaining()) {
      firms.add(
          new Firm(
              buffer.getChar(),
              buffer.getShort() != 0,
              buffer.getLong(),
              getLimits(buffer, FIRM_LIMITS)));
    }
    return firms;
  }

  private static Map<VenueLimit, Long> getLimits(ByteBuffer buffer, List<VenueLimit> keys) {
    Map<VenueLimit, Long> values = new EnumMap<>(VenueLimit.class);
    keys.forEach(key -> values.put(key, buffer.getLong()));
    values.values().removeIf(value -> value == VenueLimit.UNSET);
    return values;
  }

  private static void putLimits(
      ByteBuffer buffer, List<VenueLimit> keys, Map<VenueLimit, Long> values) {
    keys.forEach(key -> buffer.putLong(values.getOrDefault(key, VenueLimit.UNSET)));
  }
}
