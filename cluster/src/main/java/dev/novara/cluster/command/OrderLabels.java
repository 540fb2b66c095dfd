package dev.novara.cluster.command;

import org.jspecify.annotations.Nullable;

/**
 * Learns the Account and ClOrdID of FIX orders from a run of gateway records. The gateway's module
 * provides it through {@link java.util.ServiceLoader}.
 */
public interface OrderLabels {
  /** The Account is empty if the order has none. */
  record Label(String account, String clOrdId) {}

  /** Takes the firm's next record. The run may start anywhere. */
  void addRecord(int firm, byte[] record);

  /** Returns the label of the open order that the book knows as {@code bookOrderId}, or null. */
  @Nullable Label findLabel(int firm, long bookOrderId);
}
