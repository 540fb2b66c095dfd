package dev.novara.gateway.link;

/** Lets a gateway trade as a firm, and write that firm's gateway records. One thread uses it. */
public interface FirmLink {
  /** Calls the listeners without blocking, and returns a work count. */
  int poll();

  /** Returns whether a bind of {@code firm} would reach an active sequencer. */
  boolean hasSequencer(int firm);

  /**
   * Starts a binding, and answers the sequencer's challenge. A later poll calls {@code onBound} or
   * {@code onUnbound}.
   *
   * @param timeoutNanos the timeout of cancel on disconnect, or 0 to end the firm's registration
   */
  FirmBinding bind(int firm, long clientId, long timeoutNanos, FirmBinding.Listener listener);

  /** Reports the firm as live for a tenth of {@code timeoutNanos} from now. */
  void markLive(int firm, long timeoutNanos);
}
