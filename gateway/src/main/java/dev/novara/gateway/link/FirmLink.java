package dev.novara.gateway.link;

import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.InputAge;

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
   * @param timeoutNanos the timeout of cancel on disconnect, or 0 to end the firm's registration.
   *     If {@code mode} keeps the registration, it is the logged one as far as the caller knows.
   */
  FirmBinding bind(
      int firm, long clientId, long timeoutNanos, BindMode mode, FirmBinding.Listener listener);

  /**
   * Keeps a registration with {@code timeoutNanos} alive for a tenth of that time from now. After a
   * pause of the gateway, any thread can subtract {@code inputAge} from that.
   */
  void markLive(int firm, long timeoutNanos, InputAge inputAge);
}
