package dev.novara.gateway.link;

import dev.novara.protocol.block.GatewayRecords;
import dev.novara.protocol.ingress.UnbindCause;

/**
 * One bind of a firm by the gateway itself. The log gets a prefix of its records, after its own
 * fence step and at or before that of the firm's next binding. Its requests are applied in their
 * order.
 */
public interface FirmBinding {
  int MAX_RECORD_BYTES = GatewayRecords.MAX_RECORD_BYTES;
  long NO_DEADLINE = Long.MAX_VALUE;

  /** Returns whether it is bound, and can take one more record and request. */
  boolean hasCapacity();

  /**
   * Needs {@link #hasCapacity}. The caller must not modify {@code record} afterwards. An empty one
   * is not logged.
   */
  void sendRecord(byte[] record);

  /**
   * As {@link #sendRecord}, with a request whose step will follow the record.
   *
   * @param header see {@code IngressMessages.packRequestHeader}
   * @param deadlineNanos the time from which the request gets BUSY, or {@link #NO_DEADLINE}
   */
  void sendRequest(
      byte[] record, long header, long id, long targetId, long priceQuantity, long deadlineNanos);

  /**
   * Lets another client bind the firm. It is needed after {@code onUnbound} too. No callback
   * follows.
   */
  void close();

  /** Is called only while the link or its endpoint is polled. */
  interface Listener {
    /** {@code fenceStep} is final. */
    void onBound(int epoch, long fenceStep);

    /** Ends the binding. */
    void onUnbound(UnbindCause cause);

    /** Gives each request's provisional result, in order. {@code resultCode} is 0 for BUSY. */
    void onResponse(long id, int resultCode, long step, long detail);
  }
}
