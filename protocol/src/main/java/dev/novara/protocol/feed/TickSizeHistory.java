package dev.novara.protocol.feed;

import dev.novara.protocol.TickSizeCodes;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The venue's tick sizes through {@code step}, and which of one firm's orders have each.
 *
 * @param entries by ascending step
 */
public record TickSizeHistory(long step, List<Entry> entries) {
  private static final int ENTRY_BYTES = 3 * Long.BYTES;

  /**
   * A change of the tick size, or a reset of the firm's ids if {@code sizeCode} is 0.
   *
   * @param sizeCode see {@link TickSizeCodes}
   * @param lastOrderId the firm's last applied id if it had resting orders at the change, or else 0
   */
  public record Entry(long step, long sizeCode, long lastOrderId) {}

  public static TickSizeHistory decode(byte[] bytes) {
    return FeedMessages.decodeFully(
        "tick size history",
        bytes,
        buffer -> {
          long step = buffer.getLong();
          List<Entry> entries = new ArrayList<>();
          while (buffer.hasRemaining()) {
            entries.add(new Entry(buffer.getLong(), buffer.getLong(), buffer.getLong()));
          }
          return new TickSizeHistory(step, entries);
        });
  }

  public byte[] encode() {
    byte[] bytes = new byte[Long.BYTES + entries.size() * ENTRY_BYTES];
    ByteBuffer buffer = FeedMessages.wrapBytes(bytes).putLong(step);
    for (Entry entry : entries) {
      buffer.putLong(entry.step).putLong(entry.sizeCode).putLong(entry.lastOrderId);
    }
    return bytes;
  }

  /**
   * Returns the size at the step that entered the order that has {@code orderId} in {@code
   * eventStep}, or null if the log had none then. A firm's ids increase until they are reset.
   */
  public @Nullable BigDecimal findOrderSize(long eventStep, long orderId) {
    boolean followsReset = false;
    for (Entry entry : entries.reversed()) {
      if (entry.step >= eventStep) {
        continue;
      }
      if (entry.sizeCode == 0) {
        followsReset = true;
      } else if (followsReset || orderId > entry.lastOrderId) {
        return TickSizeCodes.decodeSize(entry.sizeCode);
      }
    }
    return null;
  }

  /** Returns whether {@link #findOrderSize} knows every order from {@code eventStep} on. */
  public boolean hasAllSizesFrom(long eventStep) {
    return findOrderSize(eventStep, 1) != null;
  }

  public @Nullable BigDecimal findFirstSize() {
    return entries.isEmpty() ? null : TickSizeCodes.decodeSize(entries.getFirst().sizeCode);
  }
}
