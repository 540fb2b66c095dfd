package dev.novara.cluster.command;

import dev.novara.protocol.feed.FeedStep;
import org.jspecify.annotations.Nullable;

/**
 * Learns the Account and ClOrdID of FIX orders from a run of the log, which may start anywhere. The
 * gateway's module provides it through {@link java.util.ServiceLoader}.
 */
public interface OrderLabels {
  /** The Account is empty if the order has none. */
  record Label(String account, String clOrdId) {
    /** That of an order that no FIX session has entered. */
    public static final Label NONE = new Label("", "");
  }

  /** Takes the firm's next gateway record. */
  void addRecord(int firm, byte[] record);

  /** Takes the next step. Those of firms that have no gateway records so far can be left out. */
  void addStep(FeedStep step);

  /**
   * Returns the present label of the open order that the book knows as {@code bookOrderId}, or null
   * if it depends on steps before the run.
   *
   * @param hasAllRecords whether the run starts before the firm's first gateway record
   */
  @Nullable Label findLabel(int firm, long bookOrderId, boolean hasAllRecords);
}
