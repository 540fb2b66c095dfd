package dev.novara.sequencer.round;

import dev.novara.book.VenueControls;
import dev.novara.protocol.Limits;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Tells the round thread which firms' clients ask for a cancel on disconnect that the log does not
 * have. The replication thread writes it.
 */
public final class RegistrationGate {
  private final AtomicLongArray requestedNanos = new AtomicLongArray(Limits.MAX_FIRMS);

  /** {@code timeoutNanos} is not positive if the lane's client asks for no timeout. */
  public void setRequestedTimeout(int firm, long timeoutNanos) {
    // A store in each scan would cost the round thread a cache miss.
    if (requestedNanos.getPlain(firm) != timeoutNanos) {
      requestedNanos.setRelease(firm, timeoutNanos);
    }
  }

  public boolean isRegistrationMissing(int firm, VenueControls controls) {
    long timeoutNanos = requestedNanos.getAcquire(firm);
    return timeoutNanos > 0 && timeoutNanos != controls.getDisconnectTimeoutNanos(firm);
  }
}
